package check

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// cell is a log of one node, and a record of what its routines have checked.
type cell struct {
	rsm.Log
	t     *testing.T
	level vault.Level

	mu      sync.Mutex
	state   rsm.Mem
	index   uint64
	checked []vault.BackupID
	// beforeBatch, if set, may fail a batch.
	beforeBatch func() error
}

func newCell(t *testing.T) *cell { return &cell{t: t, level: vault.LineLevel} }

func (c *cell) Barrier(context.Context) error { return nil }

func (c *cell) Applied() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.index
}

func (c *cell) Snapshot() (rsm.Reader, func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.state.Clone(), func() {}
}

func (c *cell) Propose(_ context.Context, machine rsm.Machine, command []byte) ([]byte, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.index++
	apply := map[rsm.Machine]rsm.Apply{rsm.Catalog: catalog.Apply, rsm.Packdir: packdir.Apply, rsm.Check: Apply}[machine]
	return apply(&c.state, &rsm.Entry{Index: c.index, Emit: func([]byte) {}}, command)
}

func packOf(id vault.BackupID) vault.Ref { return vault.Ref{Pack: vault.PackID(id)} }

// file adds backups to so many sources in turn. Every third is locked, so that there are several generations.
func (c *cell) file(sources, count int) (ids []vault.BackupID) {
	for i := range count {
		order := c.Applied() + 1
		id := vault.NewBackupID(0, 0, int64(order), order)
		b := &catalog.Backup{Id: id[:], Source: fmt.Sprint("ward", i%sources), Order: order, Sequence: catalog.FirstSequence, Wraps: []*catalog.Wrap{{}, {}}}
		if i%3 == 0 {
			b.Lock = &catalog.Period{Until: int64(i) << 33, Length: 1}
		}
		_, refs := catalog.Staged(id, 0, [][]byte{refset.Of(packOf(id)).Encode()})
		adopt := &catalog.Command{Id: id[:], Op: &catalog.Command_Adopt{Adopt: &catalog.Adopt{Backup: b, ByName: true, Refs: refs}}}
		_, err := c.Propose(c.t.Context(), rsm.Catalog, adopt.Encode())
		require.NoError(c.t, err)
		ids = append(ids, id)
	}
	return ids
}

// newNode returns the routine of a process that has just started.
func (c *cell) newNode() *routine {
	s := &service{Config: Config{Log: c, Level: func() vault.Level { return c.level }}}
	r := newRoutine(s)
	r.now, r.Step, r.Share, r.Poll, r.failed = time.Now, 7, 4, 10*time.Minute, func(error) {}
	r.check = func(ctx context.Context, state rsm.Reader, b *batch, _ depth) error {
		if c.beforeBatch != nil {
			if err := c.beforeBatch(); err != nil {
				return err
			}
		}
		return b.each(ctx, state, 1, func(_ context.Context, b *catalog.Backup) error {
			c.checked = append(c.checked, b.ID())
			return nil
		})
	}
	return r
}

// reign returns how often each backup was checked in it.
func (c *cell) reign(r *routine, length time.Duration) map[vault.BackupID]int {
	ctx, end := context.WithTimeout(c.t.Context(), length)
	defer end()
	r.lead(ctx, 0)
	counts := map[vault.BackupID]int{}
	for _, id := range c.checked {
		counts[id]++
	}
	c.checked = nil
	return counts
}

func onceEach(ids ...vault.BackupID) map[vault.BackupID]int {
	counts := map[vault.BackupID]int{}
	for _, id := range ids {
		counts[id] = 1
	}
	return counts
}

// oneDay has just one daily check in it, for a leader that follows the last at once.
const oneDay = 24*time.Hour + 15*time.Minute

func TestTheDailyCheckRunsThoughNoReignLastsADay(t *testing.T) {
	for _, level := range []vault.Level{vault.GuardLevel, vault.LineLevel} {
		synctest.Test(t, func(t *testing.T) {
			c := newCell(t)
			c.level = level
			id, r, checks := c.file(1, 1)[0], c.newNode(), 0
			for range 8 {
				if level == vault.LineLevel { // nor any process
					r = c.newNode()
				}
				checks += c.reign(r, 10*time.Hour)[id]
			}
			require.Equal(t, 3, checks)
			require.Equal(t, level == vault.LineLevel, c.state.Get(cursorKey) != nil)
		})
	}
}

func TestEachDayTakesTheNewBackupsOnceAndEachOldOneHasItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCell(t)
		old, turns := c.file(100, 300), map[vault.BackupID]int{}
		c.reign(c.newNode(), 2*time.Hour)
		for range maxShares {
			added := c.file(100, 9)
			checked := c.reign(c.newNode(), oneDay)
			require.Subset(t, checked, onceEach(added...))
			require.Less(t, len(checked), len(old)/2)
			for _, id := range old {
				turns[id] += checked[id]
			}
		}
		require.Equal(t, onceEach(old...), turns)
	})
}

func TestNoSourceWaitsLongerThoughTheSharesChange(t *testing.T) {
	for source := range 100 {
		waited := 0
		for day := range uint64(500) {
			if waited++; hasTurn(fmt.Sprint(source), day, usualPace.sharesFor(day*day*7919%50_000)) {
				waited = 0
			}
			require.Less(t, waited, maxShares)
		}
	}
}

func TestANewLeaderGoesOnFromTheCursor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCell(t)
		c.reign(c.newNode(), 24*time.Hour-time.Minute)
		added, all, reigns := c.file(5, 60), map[vault.BackupID]int{}, 0
		for ; savedCursor(&c.state, c.index).Day == 0; reigns++ {
			batches := 0
			c.beforeBatch = func() error {
				if batches++; batches > 1 {
					return vault.Unavailable
				}
				return nil
			}
			for id, count := range c.reign(c.newNode(), 2*time.Hour) {
				all[id] += count
			}
		}
		require.Equal(t, onceEach(added...), all)
		require.Greater(t, reigns, 5)
	})
}

func TestASearchTakesWhatIsHitOrMarkedAndNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCell(t)
		ids := c.file(10, 40)
		_, err := c.Propose(t.Context(), rsm.Catalog, catalog.ToTally().Encode())
		require.NoError(t, err)
		require.Empty(t, c.reign(c.newNode(), time.Hour))
		list := func(lost refset.Set) {
			_, err := (&packdir.Command{Listing: packdir.List_LOST.Listings(lost, 0, 1)[0]}).Propose(t.Context(), c)
			require.NoError(t, err)
		}
		mark := func(id vault.BackupID, damaged bool) {
			_, err := c.Propose(t.Context(), rsm.Catalog, catalog.DamageCommand(catalog.GetBackup(&c.state, id), damaged))
			require.NoError(t, err)
		}
		list(refset.Of(packOf(ids[3]), packOf(ids[39])))
		mark(ids[39], true)
		require.Equal(t, onceEach(ids[3], ids[39]), c.reign(c.newNode(), time.Hour))
		list(nil) // while no node leads
		require.Equal(t, onceEach(ids[39]), c.reign(c.newNode(), time.Hour))
		mark(ids[39], false)
		settled := c.index
		require.Empty(t, c.reign(c.newNode(), time.Hour))
		require.Equal(t, settled, c.index, "with nothing marked, a new leader does not search")
	})
}

func TestACursorCountsOnlyIfItCanBeReadAndLiesWithinTheLog(t *testing.T) {
	c := newCell(t)
	s := &service{Config: Config{Log: c, Level: func() vault.Level { return c.level }}}
	for cursor, counts := range map[*Cursor]bool{
		{Filed: 9}: true, {Filed: 10}: false, {Daily: &Daily{UpTo: 10, Shares: 1}}: false, {Daily: &Daily{}}: false,
	} {
		require.NoError(t, s.saveCursor(t.Context(), cursor))
		require.Equal(t, counts, savedCursor(&c.state, 9) != nil, cursor)
	}
	c.state.Set(cursorKey, []byte{formatVersion, 0xff})
	require.Nil(t, savedCursor(&c.state, 9))
}

func TestBatchesOfAnySizeTakeEachBackupOnce(t *testing.T) {
	c := newCell(t)
	ids := c.file(7, 50)
	for _, most := range []int{1, 2, 7, 49, 50, 51} {
		for name, from := range map[string]func(*Place) walk{
			"by source": func(at *Place) walk { return bySource(&c.state, at, nil) },
			"as filed":  func(at *Place) walk { return newlyFiled(&c.state, at, 0, c.index) },
		} {
			var taken []vault.BackupID
			for at := new(Place); at != nil; {
				var b *batch
				b, at = gather(&c.state, from(at), nil, most)
				require.LessOrEqual(t, len(b.refs), most)
				for _, m := range slices.Concat(b.sources...) {
					require.Contains(t, slices.Collect(maps.Keys(b.refs)), packOf(m.id).Pack)
					taken = append(taken, m.id)
				}
			}
			require.ElementsMatch(t, ids, taken, "%s, %d at a time", name, most)
		}
	}
}

func FuzzApply(f *testing.F) {
	f.Add([]byte{formatVersion, 0x10, 1})
	f.Add([]byte{formatVersion, 0x22, 2, 0x10, 1})
	f.Fuzz(func(t *testing.T, command []byte) {
		var state rsm.Mem
		if _, err := Apply(&state, &rsm.Entry{Index: 1}, command); err != nil {
			require.Nil(t, savedCursor(&state, 1))
		} else if c := savedCursor(&state, 1); c.GetDaily() != nil {
			advanceDaily(&state, c, 1)
		}
	})
}
