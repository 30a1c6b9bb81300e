//go:build unix

package stalls_test

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func eastsLeader(s *nodetest.Steered) *nodetest.Machine {
	status, err := s.Client("west").Status(s.T.Context())
	require.NoError(s.T, err)
	require.Len(s.T, status.Sites[0].Leaders, 1)
	return s.Machines[slices.IndexFunc(s.Machines, func(m *nodetest.Machine) bool { return m.Config.Self().Name == status.Sites[0].Leaders[0] })]
}

func TestALeaderThatCannotReachTheTwinStepsAsideAndStatusSaysSo(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, admin := t.Context(), s.Client("east")
		s.SetPolicy(time.Hour, 7)
		leader := eastsLeader(s)
		nodetest.Split([]*nodetest.Machine{leader}, s.Site(1))
		id := s.Save("east", "db")
		time.Sleep(time.Minute)
		found, err := admin.Describe(ctx, id)
		require.NoError(t, err)
		require.NotZero(t, found.LockedUntil)
		require.NotSame(t, leader, eastsLeader(s))
		status, err := s.Client("west").Status(ctx)
		require.NoError(t, err)
		require.False(t, status.Healthy)
		require.Contains(t, strings.Join(status.Problems, "\n"), leader.Config.Self().Name+": It cannot reach the other site")

		nodetest.Join([]*nodetest.Machine{leader}, s.Site(1))
		s.Healthy()
	})
}

func TestStatusSaysThatBackupsWorkThoughItAsksANodeThatIsCutOff(t *testing.T) {
	for _, from := range []string{"its cell", "the twin"} {
		t.Run("from "+from, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				for _, lonely := range s.Site(0) {
					others := s.Site(1)
					if from == "its cell" {
						others = slices.DeleteFunc(slices.Clone(s.Site(0)), func(m *nodetest.Machine) bool { return m == lonely })
					}
					nodetest.Split([]*nodetest.Machine{lonely}, others)
					for range 3 { // the first shows the node that it is cut off
						_, err := s.Client("").Status(t.Context())
						require.NoError(t, err)
						time.Sleep(5 * time.Second)
					}
					for range 4 {
						status, err := s.Client("").Status(t.Context())
						require.NoError(t, err)
						require.True(t, status.Writable, "%s: %v", lonely.Config.Self().Name, status.Problems)
					}
					nodetest.Join([]*nodetest.Machine{lonely}, others)
					s.Healthy()
				}
			})
		})
	}
}

// requireOnlyOneDown asks east alone, by a client that reaches only one node until it has called that.
func requireOnlyOneDown(s *nodetest.Steered, first *nodetest.Machine, thenAll bool) {
	network := &nodetest.NarrowNetwork{Network: &s.Network}
	network.Only.Store(&first.Config.Self().Address)
	s.Steer(func(h *nodetest.HeldCall) error {
		if thenAll && h.From == first && h.Method == "status.cell" {
			network.Only.Store(nil)
		}
		return h.Send()
	})
	status, err := s.ClientOn("east", network).Status(s.T.Context())
	require.NoError(s.T, err)
	require.True(s.T, status.Writable, "%v", status.Problems)
	require.GreaterOrEqual(s.T, status.Sites[0].NodesUp+status.Sites[1].NodesUp, len(s.Machines)-1)
}

func TestStatusAtOneSiteIsNotTheViewOfANodeThatIsCutOff(t *testing.T) {
	for _, from := range []string{"its cell", "the twin", "both"} {
		t.Run("from "+from, func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteered(t, 1, func(_ *testing.T, s *nodetest.Steered) {
				lonely := s.Site(0)[:1]
				if from != "the twin" {
					nodetest.Split(lonely, s.Site(0)[1:])
				}
				if from != "its cell" {
					nodetest.Split(lonely, s.Site(1))
				}
				time.Sleep(nodetest.SettleTime)
				s.Save("east", "db")
				requireOnlyOneDown(s, lonely[0], from == "both")
			})
		})
	}
}

func TestALeaderStaysWhileItsWholeSiteIsCutOff(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		leader := eastsLeader(s)
		nodetest.Split(s.Site(0), s.Site(1))
		time.Sleep(time.Minute)
		nodetest.Join(s.Site(0), s.Site(1))
		time.Sleep(time.Minute)
		require.Same(t, leader, eastsLeader(s))
	})
}

func TestTwoNodesThatAreCutOffFailNoChange(t *testing.T) {
	for _, from := range []string{"their cell", "the twin"} {
		t.Run("from "+from, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				var ids []client.BackupID
				for i := range 24 {
					ids = append(ids, s.Save(nodetest.SiteNames[i%2], fmt.Sprint("db-", i)))
				}
				east := s.Site(0)
				if from == "the twin" {
					nodetest.Split(east[1:3], s.Site(1))
				} else {
					nodetest.Split(east[1:3], slices.Concat(east[:1], east[3:]))
				}
				time.Sleep(20 * time.Second)
				var holding sync.WaitGroup
				for _, id := range ids {
					officer := s.Client("")
					holding.Go(func() {
						_, err := officer.Hold(t.Context(), id, "inquest", "the coroner")
						assert.NoError(t, err)
					})
				}
				holding.Wait()
			})
		})
	}
}

// between reports whether a call is from one of two machines to the other. Losing such calls leaves them no detour.
func between(h *nodetest.HeldCall, one, other *nodetest.Machine) bool {
	return h.From == one && h.Node == other.Config.ID || h.From == other && h.Node == one.Config.ID
}

func TestCleanupEndsThoughAFollowerIsCutFromItsLeader(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id, leader := s.Save("east", "db"), eastsLeader(s)
		follower := s.Site(0)[(slices.Index(s.Site(0), leader)+1)%len(s.Site(0))]
		nodetest.Split([]*nodetest.Machine{leader}, []*nodetest.Machine{follower})
		s.Steer(func(h *nodetest.HeldCall) error {
			if between(h, leader, follower) {
				return vault.Errorf(vault.Unavailable, "lost")
			}
			return h.Send()
		})
		time.Sleep(8 * time.Second)
		_, err := s.Client("west").Erase(t.Context(), id)
		require.NoError(t, err)
		for _, asked := range s.Site(0) {
			network := &nodetest.NarrowNetwork{Network: &s.Network}
			network.Only.Store(&asked.Config.Self().Address)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			_, err = s.ClientOn("east", network).GC(ctx)
			require.NoError(t, ctx.Err(), "it neither finished nor failed")
			cancel()
			require.Contains(t, []client.Kind{0, client.Unavailable}, client.KindOf(err))
		}
	})
}

func TestANodeThatLosesItsCellMidwayRefusesNothingForIt(t *testing.T) {
	for _, lasts := range []time.Duration{time.Second, 5 * time.Second, 12 * time.Second} {
		t.Run(lasts.String(), func(t *testing.T) { loseTheCellMidway(t, lasts) })
	}
}

// loseTheCellMidway has the follower that drives a hold fail to read its cell's clocks, and cuts it from its leader for a time.
func loseTheCellMidway(t *testing.T, lasts time.Duration) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id, leader := s.Save("east", "db"), eastsLeader(s)
		follower := s.Site(0)[(slices.Index(s.Site(0), leader)+1)%len(s.Site(0))]
		network := &nodetest.NarrowNetwork{Network: &s.Network}
		network.Only.Store(&follower.Config.Self().Address)
		var once sync.Once
		var parted atomic.Bool
		s.Steer(func(h *nodetest.HeldCall) error {
			if parted.Load() && between(h, leader, follower) {
				return vault.Errorf(vault.Unavailable, "lost")
			}
			if h.From != follower || h.Method != "twin.clock" {
				return h.Send()
			}
			once.Do(func() {
				network.Only.Store(nil)
				nodetest.Split([]*nodetest.Machine{leader}, []*nodetest.Machine{follower})
				parted.Store(true)
				time.AfterFunc(lasts, func() {
					nodetest.Join([]*nodetest.Machine{leader}, []*nodetest.Machine{follower})
					parted.Store(false)
				})
			})
			return vault.Errorf(vault.Unavailable, "lost")
		})
		_, err := s.ClientOn("east", network).Hold(t.Context(), id, "inquest", "the coroner")
		require.NoError(t, err)
		require.Nil(t, network.Only.Load(), "the follower drove the first try")
	})
}

func TestNodesThatCannotReachACell0StopNoErasureAndNoExpiry(t *testing.T) {
	nodetest.WithTwoCells(t, func(t *testing.T, c nodetest.TwoCells) {
		ctx, east := t.Context(), c.Second[:len(c.Second)/2]
		erased := c.Save("east", c.Source)
		brief, err := c.Client("east").Backup(ctx, nodetest.Text("chart"), client.BackupOptions{Source: c.Source, Keep: client.Span{Duration: 30 * time.Second}})
		require.NoError(t, err)
		status, err := c.Admin.Status(ctx)
		require.NoError(t, err)
		spared := slices.IndexFunc(east, func(m *nodetest.Machine) bool { return !slices.Contains(status.Sites[0].Leaders, m.Config.Self().Name) })
		cut := slices.Delete(slices.Clone(east), spared, spared+1)
		nodetest.Split(cut, c.First)

		network := &nodetest.NarrowNetwork{Network: &c.Network}
		network.Only.Store(&cut[len(cut)-1].Config.Self().Address)
		_, err = c.ClientOn("east", network).Erase(ctx, erased)
		require.NoError(t, err)
		c.Await("the other has expired", func() (gone bool) {
			c.View(east[0], func(r rsm.Reader) { gone = catalog.WasRemoved(r, brief.ID) })
			return gone
		})
	})
}

// The first two nodes of the twin that some of east's would call are cut from their cell.
func TestNodesThatAreCutOffKeepNobodyFromTheirCell(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id, west := s.Save("east", "db"), s.Site(1)
		issued, err := s.Client("west").Issue(t.Context(), []client.Grant{{Name: "db", Roles: client.RoleSource, Recovery: time.Hour}})
		require.NoError(t, err)
		nodetest.Split(west[1:3], slices.Concat(west[:1], west[3:]))
		time.Sleep(20 * time.Second)
		network := &nodetest.NarrowNetwork{Network: &s.Network}
		network.Only.Store(&s.Site(0)[1].Config.Self().Address)
		holder, err := client.New(issued[0], client.Options{Site: "east", Cache: client.NoCache{}, Network: network})
		require.NoError(t, err)
		defer holder.Close()
		require.NoError(t, holder.WriteTar(t.Context(), io.Discard, id, client.ReadOptions{}, nil))
		s.Halt(s.Site(0))
		require.Equal(t, 1, s.Recorded("west", "restore"), "its entry was copied")
	})
}
