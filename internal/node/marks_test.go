package node_test

import (
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

const stateDir = "/state"

// erasedSince is a cluster that is down, with an image of each disk from before an erasure.
type erasedSince struct {
	*cluster
	erased, kept client.BackupID
	images       map[*machine]*disktest.Disk
}

// takeImages stops the cluster for them.
func (c *cluster) takeImages() map[*machine]*disktest.Disk {
	images := map[*machine]*disktest.Disk{}
	c.restart(c.machines, func() {
		for _, m := range c.machines {
			images[m] = m.disk.CrashClone(vfs.CrashCloneCfg{})
		}
	})
	return images
}

// eraseAfterImages has two of east's nodes miss the erasure, which is the most that may.
func eraseAfterImages(t *testing.T) *erasedSince {
	c, random := newSettledCluster(t), rand.New(rand.NewPCG(1, 1))
	e := &erasedSince{cluster: c, erased: c.saveVictim("erased").ID, kept: c.saveVictim("kept").ID}
	e.images = c.takeImages()
	c.cutPower(c.site(0)[:2], 0, random)
	_, err := c.client("").Erase(t.Context(), e.erased)
	require.NoError(t, err)
	c.cutPower(c.machines[2:], 0, random)
	return e
}

// putBack gives the machines their old data folders, and leaves them their state folders.
func (e *erasedSince) putBack(machines []*machine) {
	for _, m := range machines {
		old := e.images[m].CrashClone(vfs.CrashCloneCfg{})
		require.NoError(e.t, old.RemoveAll(stateDir))
		_, err := vfs.Clone(m.disk, old, stateDir, stateDir, vfs.CloneSync)
		require.NoError(e.t, err)
		m.disk = old
	}
}

func (c *cluster) readAt(siteName string, id client.BackupID) error {
	return c.client(siteName).WriteTar(c.t.Context(), io.Discard, id, client.ReadOptions{}, nil)
}

func (c *cluster) startAndSettle(machines []*machine) {
	c.start(machines)
	time.Sleep(settleTime)
}

func (e *erasedSince) isCurrent() {
	require.NoError(e.t, e.client("").WaitHealthy(e.t.Context(), patience))
	for _, name := range siteNames {
		require.ErrorIs(e.t, e.readAt(name, e.erased), client.NotFound)
		e.restoresVictim(name, e.kept)
	}
}

func withErasure(t *testing.T, test func(*testing.T, *erasedSince)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		e := eraseAfterImages(t)
		defer e.close()
		test(t, e)
	})
}

func TestR16_ACellBehindItsMarksServesNothingUntilItsTwinIsBack(t *testing.T) {
	withErasure(t, func(t *testing.T, e *erasedSince) {
		e.putBack(e.site(0))
		e.startAndSettle(e.site(0))
		for range 2 { // its log grows meanwhile, and that must not count
			require.ErrorIs(t, e.readAt("east", e.erased), client.Unavailable)
			require.ErrorIs(t, e.readAt("east", e.kept), client.Unavailable)
			e.restart(e.site(0), func() {})
		}
		status, err := e.client("east").Status(t.Context())
		require.NoError(t, err)
		require.Contains(t, strings.Join(status.Problems, "\n"), "on old disks")
		e.start(e.site(1))
		e.isCurrent()
	})
}

func TestR16_TheOperatorsWordOpensAnOldCellAndIsAudited(t *testing.T) {
	withErasure(t, func(t *testing.T, e *erasedSince) {
		e.putBack(e.site(0))
		e.startAndSettle(e.site(0))
		_, err := e.client("").AcceptOld(t.Context(), "east", "")
		require.ErrorIs(t, err, client.Invalid)
		forgotten, err := e.client("").AcceptOld(t.Context(), "east", "west has burnt down")
		require.NoError(t, err)
		require.EqualValues(t, 1, forgotten)
		e.restoresVictim("east", e.kept)
		e.restart(e.site(0), func() {})
		e.restoresVictim("east", e.kept)

		e.start(e.site(1))
		e.isCurrent()
		time.Sleep(settleTime) // the leader copies the trail in the background
		require.True(t, slices.ContainsFunc(collect(t, e.client("west").Audit(t.Context())), func(entry *client.AuditEvent) bool {
			return entry.Action == "accept-old" && strings.Contains(entry.Detail, "west has burnt down")
		}))
	})
}

func TestR16_TwoOldSitesDoNotVouchForEachOther(t *testing.T) {
	withErasure(t, func(t *testing.T, e *erasedSince) {
		e.putBack(e.machines)
		e.startAndSettle(e.machines)
		require.ErrorIs(t, e.readAt("", e.erased), client.Unavailable)
		_, err := e.client("").AcceptOld(t.Context(), "west", "both were restored from tape")
		require.NoError(t, err)
		require.NoError(t, e.client("").WaitHealthy(t.Context(), patience))
		e.restoresVictim("east", e.kept)
	})
}

func TestR16_ASiteThatLostOnlyPowerOrItsMarksRestoresAlone(t *testing.T) {
	withErasure(t, func(t *testing.T, e *erasedSince) {
		e.putBack(e.site(0)[2:3]) // one old disk catches up from its cell
		e.startAndSettle(e.site(0))
		e.restoresVictim("east", e.kept)
		e.restart(e.site(0), func() {
			for _, m := range e.site(0) {
				require.NoError(t, m.disk.RemoveAll(stateDir))
			}
		})
		e.restoresVictim("east", e.kept)
		require.ErrorIs(t, e.readAt("east", e.erased), client.NotFound)
		forgotten, err := e.client("").AcceptOld(t.Context(), "east", "in case")
		require.NoError(t, err)
		require.Zero(t, forgotten)
	})
}

// The marks have gone back too, as in images of whole machines, and west has no leader.
func TestR16_TheClientAsksTheOtherSiteAboutAnAnswerGivenAlone(t *testing.T) {
	withErasure(t, func(t *testing.T, e *erasedSince) {
		east, west := e.site(0), e.site(1)[:3]
		for _, m := range east {
			m.disk = e.images[m]
		}
		running := slices.Concat(east, west)
		e.prepare(running)
		split(east, west)
		e.run(running)
		time.Sleep(settleTime)
		require.ErrorIs(t, e.readAt("east", e.erased), client.NotFound)
		e.restoresVictim("east", e.kept)
		listed := collect(t, e.client("east").List(t.Context(), ""))
		require.Len(t, listed, 1)
		require.Equal(t, e.kept, listed[0].ID)
	})
}

func TestAWaveOfErasuresSharesTheMarksSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const erasures = 200
		var syncs atomic.Int64
		c := newClusterOf(t, shape{mount: func(disk vfs.FS) vfs.FS {
			return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSyncData && strings.HasPrefix(op.Path, stateDir) {
					syncs.Add(1)
				}
				return nil
			}))
		}})
		defer c.close()
		time.Sleep(settleTime)
		admin, ids := c.client(""), make([]client.BackupID, erasures)
		atOnce := func(do func(i int) error) {
			var all errgroup.Group
			for i := range ids {
				all.Go(func() error { return do(i) })
			}
			require.NoError(t, all.Wait())
		}
		atOnce(func(i int) error {
			saved, err := admin.Backup(t.Context(), noise(1, 100), client.BackupOptions{Source: strconv.Itoa(i)})
			if err == nil {
				ids[i] = saved.ID
			}
			return err
		})
		syncs.Store(0)
		atOnce(func(i int) error {
			_, err := admin.Erase(t.Context(), ids[i])
			return err
		})
		each := int(syncs.Load()) / len(c.machines)
		t.Log("syncs of each node's mark:", each)
		require.Positive(t, each)
		require.Less(t, each, erasures/10)
	})
}
