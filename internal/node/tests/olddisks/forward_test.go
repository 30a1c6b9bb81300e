package olddisks_test

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/node/rebuild"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// Both sites go back to images of whole machines and serve. Then one gets its own disks again, and the other keeps running.
func TestR16_ARunningSiteLearnsWhatItsTwinsNewerDisksHave(t *testing.T) {
	changes := map[string]func(s *nodetest.Steered, id client.BackupID) (holdsAt func(site string)){
		"backup": func(s *nodetest.Steered, _ client.BackupID) func(string) {
			later := s.Save("east", "later")
			return func(site string) { require.NoError(s.T, s.ReadAt(site, later)) }
		},
		"erasure": func(s *nodetest.Steered, id client.BackupID) func(string) {
			_, err := s.Client("").Erase(s.T.Context(), id)
			require.NoError(s.T, err)
			return func(site string) { require.ErrorIs(s.T, s.ReadAt(site, id), client.NotFound) }
		},
		"hold": func(s *nodetest.Steered, id client.BackupID) func(string) {
			_, err := s.Client("").Hold(s.T.Context(), id, "court", "an order")
			require.NoError(s.T, err)
			return func(site string) {
				listing, err := s.Client(site).Describe(s.T.Context(), id)
				require.NoError(s.T, err)
				require.Len(s.T, listing.Holds, 1)
			}
		},
	}
	for name, forward := range map[string]int{"backup": 0, "erasure": 1, "hold": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteered(t, 1, func(_ *testing.T, s *nodetest.Steered) {
				id := s.Save("east", "records")
				old := s.CopyDisks(s.Machines)
				holdsAt := changes[name](s, id)
				own := s.CopyDisks(s.Site(forward))
				s.PutBack(s.Machines, old)
				s.Boot(s.Machines)
				s.Healthy()
				s.PutBack(s.Site(forward), own)
				s.Boot(s.Site(forward))
				time.Sleep(10 * time.Second)
				s.Healthy()
				s.Halt(s.Site(forward))
				holdsAt(nodetest.SiteNames[1-forward])
			})
		})
	}
}

// splitIntoRivals has half of east's large cell return on disks whose roster makes them its voters.
// Those that vote now go on, out of their reach and of west's.
func splitIntoRivals(c *nodetest.Cluster, random *rand.Rand) (returning, running []*nodetest.Machine) {
	ctx, east := c.T.Context(), c.Site(0)
	require.NoError(c.T, c.Client("").WaitHealthy(ctx, nodetest.Patience))
	images := c.TakeImages()
	for i := range 5 { // each gives its vote up to a learner
		c.CutPower(east[i:i+1], 100, random)
		time.Sleep(5 * time.Second)
	}
	returning, running = slices.Concat(east[:5], east[12:]), east[5:12]
	c.CutPower(east[12:], 100, random)
	time.Sleep(5 * time.Second)
	for _, m := range returning {
		m.Disk = images[m]
	}
	c.Prepare(returning)
	nodetest.Split(returning, running)
	c.Run(returning)
	nodetest.Split(running, c.Site(1))
	time.Sleep(30 * time.Second)
	return returning, running
}

// within returns a client of east that cannot reach one half of it.
func within(c *nodetest.Cluster, half, other []*nodetest.Machine) *client.Client {
	host := &nodetest.Machine{Config: half[0].Config, Process: &nodetest.Process{Network: &c.Network}}
	nodetest.Split([]*nodetest.Machine{host}, other)
	return c.ClientOn("east", host.Process)
}

func TestR16_ALifeEndsOnceAnotherOfItsCellHasGoneOnWithoutIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, random := nodetest.NewClusterOf(t, nodetest.Shape{SpareNodes: 6}), rand.New(rand.NewPCG(1, 1))
		defer c.Close()
		ctx := t.Context()
		returning, running := splitIntoRivals(c, random)
		saved, err := within(c, returning, running).Backup(ctx, nodetest.Text("rota"), client.BackupOptions{Source: "ward"})
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		cutOff := within(c, running, returning)
		_, err = cutOff.Describe(ctx, saved.ID)
		require.ErrorIs(t, err, client.Unavailable)
		require.ErrorIs(t, cutOff.WriteTar(ctx, io.Discard, saved.ID, client.ReadOptions{}, nil), client.Unavailable)

		c.CutPower(returning, 100, random)
		nodetest.Join(running, c.Site(1))
		time.Sleep(time.Minute)
		_, err = c.Client("east").Describe(ctx, saved.ID)
		require.NoError(t, err)
	})
}

func TestR16_ARivalLifeThatIsCutOffHidesNoLaterProtection(t *testing.T) {
	for name, protect := range map[string]func(context.Context, *client.Client, client.BackupID) error{
		"lock": func(ctx context.Context, c *client.Client, id client.BackupID) error {
			_, err := c.Lock(ctx, id, client.Span{Years: 7})
			return err
		},
		"hold": func(ctx context.Context, c *client.Client, id client.BackupID) error {
			_, err := c.Hold(ctx, id, "court", "an order")
			return err
		},
		"hold on the source": func(ctx context.Context, c *client.Client, _ client.BackupID) error {
			_, err := c.HoldSources(ctx, "ward", "court", "an order")
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := nodetest.NewClusterOf(t, nodetest.Shape{SpareNodes: 6})
				defer c.Close()
				require.NoError(t, c.Client("").WaitHealthy(t.Context(), nodetest.Patience))
				saved, err := c.Client("east").Backup(t.Context(), nodetest.Text("rota"), client.BackupOptions{Source: "ward"})
				require.NoError(t, err)
				returning, running := splitIntoRivals(c, rand.New(rand.NewPCG(1, 1)))
				cutOff := within(c, running, returning)
				for range 3 { // so that its own trail is the longer
					_ = cutOff.WriteTar(t.Context(), io.Discard, saved.ID, client.ReadOptions{}, nil) // it is recorded even if the key is at the other half
				}
				_, err = cutOff.Describe(t.Context(), saved.ID)
				require.NoError(t, err)
				require.NoError(t, protect(t.Context(), within(c, returning, running), saved.ID))
				_, err = cutOff.Describe(t.Context(), saved.ID)
				require.ErrorIs(t, err, client.Unavailable)
			})
		})
	}
}

// The life that made the change dies, and west restarts. Of east only the other life is left, which has never restarted.
func TestR16_ARivalLifeDoesNotPassForCurrentBesideARestartedTwin(t *testing.T) {
	for _, change := range []string{"lock", "backup"} {
		t.Run(change, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c, random := nodetest.NewClusterOf(t, nodetest.Shape{SpareNodes: 6}), rand.New(rand.NewPCG(1, 1))
				defer c.Close()
				ctx, west := t.Context(), c.Site(1)
				require.NoError(t, c.Client("").WaitHealthy(ctx, nodetest.Patience))
				saved, err := c.Client("east").Backup(ctx, nodetest.Text("rota"), client.BackupOptions{Source: "ward"})
				require.NoError(t, err)
				returning, running := splitIntoRivals(c, random)
				if current := within(c, returning, running); change == "lock" {
					_, err = current.Lock(ctx, saved.ID, client.Span{Years: 7})
				} else {
					_, err = current.Backup(ctx, nodetest.Text("rota"), client.BackupOptions{Source: "lab"})
				}
				require.NoError(t, err)
				c.CutPower(slices.Concat(returning, west), 100, random)
				c.Prepare(west)
				nodetest.Split(running, west)
				c.Run(west)
				time.Sleep(nodetest.SettleTime)
				_, err = c.Client("east").Describe(ctx, saved.ID)
				require.ErrorIs(t, err, client.Unavailable)
				for _, site := range []string{"west", "", "", "", ""} {
					listing, err := c.Client(site).Describe(ctx, saved.ID)
					if change == "lock" {
						require.NoError(t, err)
						require.False(t, listing.LockedUntil.IsZero())
					} else if site == "west" { // counts alone do not say which of the two is right
						require.ErrorIs(t, err, client.Unavailable)
					}
				}
			})
		})
	}
}

// The link fails just after a lock is acknowledged, and then with another in doubt.
func TestR16_ASiteThatIsOnlyCutOffListsWhatTheOtherHasLocked(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, ids := t.Context(), []client.BackupID{s.Save("east", "ward"), s.Save("west", "lab")}
		for _, id := range ids {
			_, err := s.Client("").Lock(ctx, id, client.Span{Years: 7})
			require.NoError(t, err)
		}
		s.Steer(func(h *nodetest.HeldCall) error {
			sent, _ := h.Request.(*catalog.Command)
			err := h.Send()
			if !slices.ContainsFunc(sent.GetBatch().GetCommands(), func(c *catalog.Command) bool { return c.GetDecide() != nil }) {
				return err
			}
			nodetest.Split(s.Site(0), s.Site(1))
			return h.Until(nil)
		})
		_, err := s.Client("east").Lock(ctx, ids[0], client.Span{Years: 8})
		require.ErrorIs(t, err, client.Unknown)
		for at := range nodetest.SiteNames {
			require.Len(t, s.ListedAt(at), len(ids))
		}
	})
}

// Only the catalog's cell has a record to catch up on. The other holds some of the chunks.
func TestR16_ABackupThatReturnsGetsItsChunksInEveryCell(t *testing.T) {
	nodetest.WithSteered(t, 2, func(t *testing.T, s *nodetest.Steered) {
		west, old := s.Site(1), s.CopyDisks(s.Machines)
		night := &nodetest.Nightly{Steered: s, Folder: nodetest.Archive{FileBytes: 600 << 10}}
		night.Spread("ward")
		id, err := s.Client("").Resolve(t.Context(), client.Latest, "ward")
		require.NoError(t, err)
		own := s.CopyDisks(west)
		s.PutBack(s.Machines, old)
		s.Boot(s.Machines)
		s.Healthy()
		s.PutBack(west, own)
		s.BootAndSettle(west)
		s.Healthy()
		s.Halt(west)
		require.NoError(t, s.ReadAt("east", id))
	})
}

func TestR16_ACellStartsAgainOnlyOnceForARecordThatItFailsToAdopt(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, old := s.Site(0), s.CopyDisks(s.Machines)
		id := s.Save("east", "later")
		own := s.CopyDisks(east)
		s.PutBack(s.Machines, old)
		s.Boot(s.Machines)
		s.Healthy()
		var tries atomic.Int32
		s.Steer(func(h *nodetest.HeldCall) error {
			if request, ok := h.Request.(*rebuild.CopyRequest); ok && h.FromSite(1) {
				tries.Add(1)
				request.Ids = nil
			}
			return h.Send()
		})
		s.PutBack(east, own)
		s.BootAndSettle(east)
		atFirst := tries.Load()
		require.Positive(t, atFirst)
		require.ErrorContains(t, s.Client("").WaitHealthy(t.Context(), nodetest.Patience), id.String())
		require.Equal(t, atFirst, tries.Load())
		s.Save("west", "meanwhile")
	})
}
