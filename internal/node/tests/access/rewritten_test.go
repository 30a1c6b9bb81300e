package access_test

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/cell"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/stores/peers"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const forgedName = "somebody else"

// forger stands for an edit of one site's disks. Once its copy of the first site's trail has two entries, it
// changes the last, writes the result as the entry of the number that this then has, and mends the chain.
type forger func(store rsm.Writer, last *catalog.Event, hash []byte)

func rename(_ rsm.Writer, last *catalog.Event, _ []byte) { last.By = forgedName }

func (forger) NewPeers(config peers.Config) node.Peers { return peers.New(config) }

func (forger) Assembled(*clock.Wall, *keys.Service) {}

func (edit forger) OpenCell(config cell.Config) (node.Cell, error) {
	key := func(n uint64) []byte { return binary.BigEndian.AppendUint64([]byte{byte(rsm.Catalog), 'a', 0}, n) }
	config.Machines[rsm.Catalog] = func(store rsm.Writer, at *rsm.Entry, raw []byte) ([]byte, error) {
		result, err := catalog.Apply(store, at, raw)
		event := new(catalog.Event)
		if length, end := catalog.TrailEnd(store, 0); length == 2 && event.UnmarshalVT(store.Get(key(2))) == nil {
			edit(store, event, end)
			entry, _ := event.MarshalVT()
			hash := sha256.Sum256(entry)
			store.Set(key(event.Number), entry)
			store.Set(key(0), append(binary.BigEndian.AppendUint64(nil, event.Number), hash[:]...))
		}
		return result, err
	}
	return cell.Open(config)
}

// withForged runs a test once some machines have rewritten their copies of the first site's trail.
func withForged(t *testing.T, edit forger, choose func(*nodetest.Cluster) []*nodetest.Machine, test func(*testing.T, *nodetest.Cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c, ctx := nodetest.NewCluster(t), t.Context()
		defer c.Close()
		admin, forgers := c.Client(""), choose(c)
		require.NoError(t, admin.WaitHealthy(ctx, nodetest.Patience))
		c.CutPower(forgers, 100, rand.New(rand.NewPCG(1, 1)))
		c.Prepare(forgers)
		for _, m := range forgers {
			life, stop := context.WithCancel(context.Background())
			p := m.Process
			p.Stop = stop
			host := node.Host{FS: m.Disk, Network: p, Logger: slog.New(slog.DiscardHandler), Rig: edit}
			go func() { p.Ended <- node.RunOn(life, m.Config, host) }()
		}
		require.NoError(t, admin.WaitHealthy(ctx, nodetest.Patience))

		saved, err := c.Client(nodetest.SiteNames[0]).Backup(ctx, nodetest.Noise(1, 9<<10), client.BackupOptions{Source: "records"})
		require.NoError(t, err)
		_, err = admin.Hold(ctx, saved.ID, "case", "a lawsuit")
		require.NoError(t, err)
		_, err = admin.Release(ctx, saved.ID, "case", "settled")
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		test(t, c)
	})
}

// locks.md: "audit verify: Checks every entry's hash at both sites, and that the copies agree. Exits 1 on an edit or a gap."
func TestARewriteAtOneSiteOutlastsNoRestartUnnoticed(t *testing.T) {
	withForged(t, rename, func(c *nodetest.Cluster) []*nodetest.Machine { return c.Site(1) }, func(t *testing.T, c *nodetest.Cluster) {
		ctx := t.Context()
		_, err := c.Client("").VerifyAudit(ctx, nil)
		require.ErrorIs(t, err, client.Damaged, "the rewrite shows at first")

		// The site that nobody has touched restarts, and loses nothing.
		c.CutPower(c.Site(0), 100, rand.New(rand.NewPCG(1, 1)))
		c.Start(c.Site(0))
		admin := c.Client("")
		require.NoError(t, admin.WaitHealthy(ctx, nodetest.Patience))
		ends, err := admin.VerifyAudit(ctx, nil)
		require.ErrorIs(t, err, client.Damaged)
		require.ErrorContains(t, err, "rewritten")
		require.NotEmpty(t, ends)
		_, err = admin.VerifyAudit(ctx, ends)
		require.NoError(t, err, "whoever has seen the rewrite can check on from there")
	})
}

func TestARewriteOnOneNodeIsFoundEveryTime(t *testing.T) {
	withForged(t, rename, func(c *nodetest.Cluster) []*nodetest.Machine { return c.Site(1)[5:6] }, func(t *testing.T, c *nodetest.Cluster) {
		for range 10 {
			_, err := c.Client("").VerifyAudit(t.Context(), nil)
			require.ErrorIs(t, err, client.Damaged)
		}
	})
}

// locks.md: "Exits 1 on an edit or a gap."
func TestAnEntryAddedToTheTwinsCopyNeverPasses(t *testing.T) {
	sealKey := []byte{byte(rsm.Catalog), 'S'}
	add := func(_ rsm.Writer, last *catalog.Event, hash []byte) {
		last.By, last.Number, last.Previous = forgedName, last.Number+1, hash
	}
	for name, c := range map[string]struct {
		edit  forger
		wiped bool
	}{
		"after a restart": {edit: add},
		"on empty disks":  {edit: add, wiped: true},
		"with the seal taken off": {wiped: true, edit: func(store rsm.Writer, last *catalog.Event, hash []byte) {
			add(store, last, hash)
			store.Delete(sealKey)
		}},
		"with the seal moved to it": {edit: func(store rsm.Writer, last *catalog.Event, hash []byte) {
			add(store, last, hash)
			entry, _ := last.MarshalVT()
			seal, sum := catalog.TwinsSeal(store), sha256.Sum256(entry)
			seal.Entries, seal.Hash = last.Number, sum[:]
			raw, _ := seal.MarshalVT()
			store.Set(sealKey, raw)
		}},
		"in place of one that only the copy has": {edit: rename, wiped: true},
	} {
		edit, wiped := c.edit, c.wiped
		t.Run(name, func(t *testing.T) {
			withForged(t, edit, func(c *nodetest.Cluster) []*nodetest.Machine { return c.Site(1) }, func(t *testing.T, c *nodetest.Cluster) {
				ctx := t.Context()
				_, err := c.Client("").VerifyAudit(ctx, nil)
				require.ErrorIs(t, err, client.Damaged, "the entry shows at first")

				c.CutPower(c.Site(0), 100, rand.New(rand.NewPCG(1, 1)))
				for _, m := range c.Site(0) {
					if wiped {
						m.Disk = disktest.New()
					}
				}
				c.Start(c.Site(0))
				admin := c.Client("")
				require.NoError(t, admin.WaitHealthy(ctx, nodetest.Patience))
				time.Sleep(5 * time.Second)
				ends, err := admin.VerifyAudit(ctx, nil)
				require.ErrorIs(t, err, client.Damaged)
				require.ErrorContains(t, err, "signature does not cover them")
				_, err = admin.VerifyAudit(ctx, ends)
				require.NoError(t, err, "whoever has seen the forgery can check on from there")
			})
		})
	}
}

func TestATrailOfSeveralPagesPassesAfterEachSiteHasBeenCopiedFromTheOther(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, admin := t.Context(), s.Client("east")
		for batch := range 2 {
			var grants []client.Grant
			for i := range 800 {
				grants = append(grants, client.Grant{Name: fmt.Sprint(strings.Repeat("n", 240), batch, "-", i), Roles: client.RoleSource})
			}
			_, err := admin.Issue(ctx, grants)
			require.NoError(t, err)
		}
		earlier, err := s.Client("").VerifyAudit(ctx, nil)
		require.NoError(t, err)

		// West gets its seal with the copy that it fetches, and none from east's leader.
		s.Halt(s.Site(1))
		for _, m := range s.Site(1) {
			m.Disk = disktest.New()
		}
		s.Steer(holdBackTheTrail)
		s.Boot(s.Site(1))
		s.Healthy()
		loseEast(s)
		_, err = s.Client("").VerifyAudit(ctx, earlier)
		require.NoError(t, err)
	})
}

func TestACheckOfASiteAloneOnOldDisksStillHoldsOnceItsEntriesAreMoved(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, id := t.Context(), s.Save("east", "web")
		require.NoError(t, s.ReadAt("east", id))
		rollBack := s.Snapshot(s.Site(0))
		require.NoError(t, s.ReadAt("east", id))
		s.Halt(s.Site(1))
		rollBack()
		s.BootAndSettle(s.Site(0))
		require.NoError(t, s.ReadAt("east", id))
		require.NoError(t, s.ReadAt("east", id))
		earlier, err := s.Client("east").VerifyAudit(ctx, nil)
		require.NoError(t, err)
		require.NoError(t, s.ReadAt("east", id))

		s.Boot(s.Site(1))
		s.Healthy()
		require.Equal(t, 1, s.Recorded("east", "trail-moved"))
		_, err = s.Client("").VerifyAudit(ctx, earlier)
		require.NoError(t, err)
		earlier[0].Hash = strings.Repeat("0", len(earlier[0].Hash))
		_, err = s.Client("").VerifyAudit(ctx, earlier)
		require.ErrorIs(t, err, client.Damaged, "a move excuses no other entries")
	})
}

func TestACellThatStartsWithAWholeCopyAndNoSealFetchesOne(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		s.Steer(func(h *nodetest.HeldCall) error { // as earlier releases copied the trail
			if command, ok := h.Request.(*catalog.Command); ok {
				for _, one := range command.GetBatch().GetCommands() {
					if mirror := one.GetMirror(); mirror != nil {
						mirror.Seal = nil
					}
				}
			}
			return h.Send()
		})
		require.NoError(t, s.ReadAt("east", s.Save("east", "web")))
		time.Sleep(5 * time.Second)
		s.Halt(s.Site(1))
		s.Boot(s.Site(1))
		s.Healthy()
		loseEast(s)
		_, err := s.Client("").VerifyAudit(t.Context(), nil)
		require.NoError(t, err)
	})
}
