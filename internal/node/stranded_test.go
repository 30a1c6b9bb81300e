//go:build unix

package node_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
)

func (s *steered) eastsLeader() *machine {
	status, err := s.client("west").Status(s.t.Context())
	require.NoError(s.t, err)
	require.Len(s.t, status.Sites[0].Leaders, 1)
	return s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.config.Self().Name == status.Sites[0].Leaders[0] })]
}

func TestALeaderThatCannotReachTheTwinStepsAsideAndStatusSaysSo(t *testing.T) {
	withSteered(t, 1, func(t *testing.T, s *steered) {
		ctx, admin := t.Context(), s.client("east")
		s.setPolicy(time.Hour, 7)
		leader := s.eastsLeader()
		split([]*machine{leader}, s.site(1))
		id := s.save("east", "db")
		time.Sleep(time.Minute)
		found, err := admin.Describe(ctx, id)
		require.NoError(t, err)
		require.NotZero(t, found.LockedUntil)
		require.NotSame(t, leader, s.eastsLeader())
		status, err := s.client("west").Status(ctx)
		require.NoError(t, err)
		require.False(t, status.Healthy)
		require.Contains(t, strings.Join(status.Problems, "\n"), leader.config.Self().Name+": It cannot reach the other site")

		join([]*machine{leader}, s.site(1))
		s.healthy()
	})
}

func TestALeaderStaysWhileItsWholeSiteIsCutOff(t *testing.T) {
	withSteered(t, 1, func(t *testing.T, s *steered) {
		leader := s.eastsLeader()
		split(s.site(0), s.site(1))
		time.Sleep(time.Minute)
		join(s.site(0), s.site(1))
		time.Sleep(time.Minute)
		require.Same(t, leader, s.eastsLeader())
	})
}

func TestTwoNodesThatAreCutOffFailNoChange(t *testing.T) {
	for _, from := range []string{"their cell", "the twin"} {
		t.Run("from "+from, func(t *testing.T) {
			withSteered(t, 1, func(t *testing.T, s *steered) {
				var ids []client.BackupID
				for i := range 24 {
					ids = append(ids, s.save(siteNames[i%2], fmt.Sprint("db-", i)))
				}
				east := s.site(0)
				if from == "the twin" {
					split(east[1:3], s.site(1))
				} else {
					split(east[1:3], slices.Concat(east[:1], east[3:]))
				}
				time.Sleep(20 * time.Second)
				var holding sync.WaitGroup
				for _, id := range ids {
					officer := s.client("")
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

func TestCleanupEndsThoughAFollowerIsCutFromItsLeader(t *testing.T) {
	withSteered(t, 1, func(t *testing.T, s *steered) {
		id, leader := s.save("east", "db"), s.eastsLeader()
		follower := s.site(0)[(slices.Index(s.site(0), leader)+1)%len(s.site(0))]
		split([]*machine{leader}, []*machine{follower})
		time.Sleep(8 * time.Second)
		_, err := s.client("west").Erase(t.Context(), id)
		require.NoError(t, err)
		for _, asked := range s.site(0) {
			network := &narrowNetwork{Network: &s.network}
			network.only.Store(&asked.config.Self().Address)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			_, err = s.clientOn("east", network).GC(ctx)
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
	withSteered(t, 1, func(t *testing.T, s *steered) {
		id, leader := s.save("east", "db"), s.eastsLeader()
		follower := s.site(0)[(slices.Index(s.site(0), leader)+1)%len(s.site(0))]
		network := &narrowNetwork{Network: &s.network}
		network.only.Store(&follower.config.Self().Address)
		var once sync.Once
		s.steer(func(h *heldCall) error {
			if h.from != follower || h.method != "twin.clock" {
				return h.send()
			}
			once.Do(func() {
				network.only.Store(nil)
				split([]*machine{leader}, []*machine{follower})
				time.AfterFunc(lasts, func() { join([]*machine{leader}, []*machine{follower}) })
			})
			return vault.Errorf(vault.Unavailable, "lost")
		})
		_, err := s.clientOn("east", network).Hold(t.Context(), id, "inquest", "the coroner")
		require.NoError(t, err)
		require.Nil(t, network.only.Load(), "the follower drove the first try")
	})
}
