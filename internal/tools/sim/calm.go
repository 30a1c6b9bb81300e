package sim

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/tools/bench/history"
)

// checkCalm demands that new work succeeds at the first try, and that all that the storm left undone ends.
func (w *world) checkCalm(ctx context.Context) {
	w.background.Wait()
	admin := w.connect()
	defer admin.Close()
	if err := errors.Join(admin.WaitHealthy(ctx, patience), badAmongGood(ctx, admin)); err != nil {
		w.fail(history.WorkResumes, "after the faults: %v", err)
	}
	w.checkParked(ctx)
	w.checkRoutine()
	for limit, gap := time.Now().Add(patience), time.Second; ; gap *= 2 {
		_, err := admin.GC(ctx)
		time.Sleep(time.Nanosecond)
		w.look(func(all states) { err = errors.Join(err, w.untidy(all), w.wrongSums(all)) })
		if err == nil {
			w.checkReplicas()
			w.checkIndex(ctx, admin)
			return
		} else if time.Now().After(limit) {
			w.fail(history.WorkResumes, "long after the faults: %v", err)
			return
		}
		time.Sleep(gap)
	}
}

// checkReplicas demands that the nodes of a cell which have applied as much have the same state.
func (w *world) checkReplicas() {
	for _, c := range slices.Concat(w.cells[:]...) {
		sums := map[uint64]uint32{}
		for _, m := range c.machines {
			p := m.serving()
			if p == nil {
				continue
			}
			sum, applied := crc32.NewIEEE(), p.log.Applied()
			p.log.View(func(state rsm.Reader) {
				for key, value := range state.Scan(nil, nil) {
					fmt.Fprintf(sum, "%q%q", key, value)
				}
			})
			if other, known := sums[applied]; known && other != sum.Sum32() {
				w.fail(history.ListingsAgree, "%v has another state than its cellmates at entry %d", m, applied)
			}
			sums[applied] = sum.Sum32()
		}
	}
}

// badAmongGood makes small backups at one moment, half of them over their quota. Only those may fail.
func badAmongGood(ctx context.Context, admin *client.Client) error {
	if err := admin.SetQuota(ctx, client.Quota{Sources: "over-*", Bytes: 1}); err != nil {
		return err
	}
	time.Sleep(time.Second) // the map takes a moment to spread
	var backups errgroup.Group
	for i := range 8 {
		source, want := fmt.Sprint("good-", i), client.Kind(0)
		if i%2 == 0 {
			source, want = fmt.Sprint("over-", i), client.Full
		}
		backups.Go(func() error {
			_, err := admin.Backup(ctx, history.OneFile(source), client.BackupOptions{Source: source})
			if client.KindOf(err) != want {
				return fmt.Errorf("the backup of %s: got %v, want kind %d", source, err, want)
			}
			return nil
		})
	}
	return backups.Wait()
}

// untidy says what is left of uploads, intents, keys and chunks that no backup needs.
func (w *world) untidy(all states) error {
	for at, cells := range w.cells {
		reached, kept := refset.Set{}, 0
		for _, c := range cells {
			state := all[at][c.id]
			if state == nil || len(catalog.Intents(state, 1)) > 0 || len(slices.Collect(catalog.Uploads(state))) > 0 {
				return fmt.Errorf("%v is down, or has an upload or an intent open", c)
			}
			holders := c.holders()
			for b := range catalog.Backups(state) {
				reached.Merge(must(catalog.Union(b.EncodedRefs(state))))
				if holders.up[b.ID()] < vault.KeyShards {
					return fmt.Errorf("%v lacks shards of the key of %v", c, b.ID())
				}
				delete(holders.up, b.ID())
			}
			for id := range holders.up {
				// Only a log's word destroys a shard (R14). An upload that was lost with a log, before the twin heard of it, has none.
				if c.era.Load() == 0 || !c.lostItsOpening(id, w.cells[c.site.Other()][c.id]) {
					return fmt.Errorf("%v keeps a secret of %v, which is no backup", c, id)
				}
			}
			kept += int(packdir.Sum(state).Chunks)
		}
		if kept != reached.Len() {
			return fmt.Errorf("site %d keeps %d chunks, and its backups reach %d", at, kept, reached.Len())
		}
	}
	return nil
}
