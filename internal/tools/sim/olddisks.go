package sim

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/cleanup"
)

// This file puts a whole site back on old disks, and restates the order of steps in package rebuild (R16).

// restartFor is how long that takes. No message outlives it.
const restartFor = 5 * time.Second

// stage is how far a site has come since.
type stage int

const (
	whole   stage = iota
	lacking       // it serves, and is copying keys and packs
	closed        // it serves only its own mending, and nothing is checked of it
)

func (t *task) rollBack(at vault.Site) {
	t.sleep(t.upTo(stormFor * 2 / 3))
	var stores []*rsm.Mem
	for _, c := range t.cells[at] {
		stores = append(stores, c.store.Clone())
	}
	chunks, shards := maps.Clone(t.chunks[at]), map[vault.BackupID][]uint64{}
	for id, secrets := range t.shards[at] {
		shards[id] = slices.Clone(secrets)
	}
	t.sleep(t.upTo(pick(t.world, 200*time.Millisecond, 2*time.Second, 10*time.Second)))
	for i := 0; t.Night && i < len(stores); i++ {
		t.review(t.cells[at][i])
	}

	t.trace("site %d is put back on old disks", at)
	t.Counts["faults: old disks"]++
	t.stages[at], t.chunks[at], t.shards[at], t.mending = closed, chunks, shards, true
	for i, c := range t.cells[at] {
		t.countForgotten(c, stores[i])
		c.store, c.newest, c.past = *stores[i].Clone(), version{c.newest.index + 1, stores[i]}, nil
		for _, n := range c.nodes {
			t.crash(n, restartFor)
			n.catchUp(c.newest)
		}
	}
	t.sleep(restartFor)
	t.era++
	t.reopen(at)
	t.backfill(at)
}

func (w *world) countForgotten(c *cell, image rsm.Reader) {
	for id := range catalog.Groups(image) {
		if catalog.Ended(c.newest.state, id) {
			w.Counts["old disks: ended groups open again"]++
		}
	}
	for id := range catalog.Groups(c.newest.state) {
		if !catalog.Known(image, id) {
			w.Counts["old disks: open groups forgotten"]++
		}
	}
	for b := range catalog.Backups(c.newest.state) {
		if w.byID[b.ID()].reading && !catalog.Ended(image, b.ID()) {
			w.Counts["old disks: members forgotten"]++
		}
	}
}

// insist repeats a step at some node of a cell until it has succeeded.
func (t *task) insist(c *cell, step func(*task) error) {
	for t.tell(c.anyNode(), step) != nil {
		t.sleep(t.upTo(200 * time.Millisecond))
	}
}

func (t *task) reopen(at vault.Site) {
	cells, begun := t.cells[at], vault.Cycle(0)
	for _, c := range cells {
		begun = max(begun, cleanup.Begun(c.newest.state))
	}
	for _, c := range cells {
		t.insist(c, (*task).compare)
		t.insist(c, func(t *task) error { return t.noteLack(false) })
		t.insist(c, func(t *task) error { return cleanup.Resume(ctx, &replica{t: t}, c.id, begun, len(cells), true, dawn) })
		t.insist(c, func(t *task) error {
			if err := t.barrier(); err != nil {
				return err
			}
			return t.examineShards()
		})
	}
	t.eachNode(at, func(n *node) { n.catchUp(n.cell.newest) })
	for _, c := range cells {
		c.past = nil
	}
	t.trace("site %d serves again", at)
	t.stages[at] = lacking
	for _, s := range t.stories {
		// What the site had never acknowledged may be gone, and what it adopted as removed it may never have listed.
		if seen := &s.sites[at]; !catalog.WasRemoved(t.state(at, s.id.Cell()), s.id) {
			*seen = sighting{}
		} else if seen.last == nil {
			seen.last = s.sites[at.Other()].last
		}
		t.check(s)
	}
}

// compare adopts all in which the twin is ahead, as a cell does when all of its nodes have restarted.
func (t *task) compare() error {
	era := t.era
	read := func(first bool) (rsm.Reader, error) {
		return call(t, t.node.cell.twin().anyNode(), func(t *task) (rsm.Reader, error) {
			err := t.barrier()
			if err == nil && first {
				_, err = t.propose(catalog.ToAskAgain(t.view())...)
			}
			return t.view(), err
		})
	}
	there, err := read(true)
	if err == nil {
		err = t.barrier()
	}
	if err != nil {
		return err
	}
	for u := range catalog.Uploads(there) {
		if mine := catalog.GetUpload(t.view(), u.ID()); !catalog.Ended(t.view(), u.ID()) && (mine == nil || mine.Checkpoints < u.Checkpoints) {
			if err := t.tell(t.cells[u.ID().Home()][u.ID().Cell()].anyNode(), func(t *task) error {
				_, err := t.propose(catalog.ToAbandon(u.ID()))
				return err
			}); err != nil {
				return err
			}
		}
	}
	if there, err = read(false); err != nil {
		return err
	}
	for summary := range slices.Chunk(catalog.Summaries(there, nil, int(t.serial)), catalog.SummarySize) {
		if era != t.era {
			return errSilence
		}
		if id := vault.BackupID(summary); catalog.Behind(t.view(), summary) {
			if t.Counts["records adopted"]++; len(catalog.GetIntent(there, id).GetGroup()) > 0 {
				t.Counts["groups: members adopted before their decision"]++
			}
			if _, err := t.propose(catalog.BatchOf(catalog.ToAdopt(there, id))); err != nil {
				return err
			}
		}
	}
	if t.Bug != CutOffForgotten {
		_, err = t.propose(catalog.ToCutOff(t.random.Uint64()))
	}
	return err
}

func (t *task) noteLack(ended bool) error {
	_, err := t.proposePacks(&packdir.Command{Lack: &packdir.Lack{Ended: ended}})
	return err
}

// backfill copies packs and keys. An upload that outlived the restart may yet commit a key that the site has lost.
func (t *task) backfill(at vault.Site) {
	var survivors []vault.BackupID
	for _, c := range t.cells[at] {
		for u := range catalog.Uploads(c.newest.state) {
			survivors = append(survivors, u.ID())
		}
	}
	for _, c := range t.cells[at] {
		for p := range packdir.All(c.twin().newest.state) {
			if packdir.Get(c.newest.state, p.PackID()) == nil && !p.KeptSlots().Empty() {
				copied := t.chunksOf(at.Other(), p.PackID(), p.KeptSlots())
				t.insist(c, func(t *task) error {
					_, err := t.writePack(&packdir.Pack{Id: p.Id, Slots: p.Slots, Trimmed: p.Reclaimed}, copied)
					return err
				})
			}
		}
	}
	for _, c := range t.cells[at] {
		t.insist(c, func(t *task) error { return t.noteLack(true) })
	}
	open := func(id vault.BackupID) bool { return catalog.GetUpload(t.state(at, id.Cell()), id) != nil }
	for t.fetchKeys(at) || slices.ContainsFunc(survivors, open) {
		t.sleep(time.Second)
	}
	t.trace("site %d is whole again", at)
	t.stages[at] = whole
	for _, s := range t.stories {
		t.check(s)
	}
}

func (w *world) chunksOf(at vault.Site, pack vault.PackID, slots refset.Slots) map[uint16]content {
	found := map[uint16]content{}
	for slot := range slots.All() {
		if chunk, ok := w.chunks[at][vault.Ref{Pack: pack, Slot: slot}]; ok {
			found[slot] = chunk.content
		}
	}
	return found
}

// fetchKeys tries once for each key that the site lacks, and reports whether there was any.
func (t *task) fetchKeys(at vault.Site) (lacked bool) {
	for _, c := range t.cells[at] {
		for b := range catalog.Backups(c.newest.state) {
			if !t.hasKey(at, b) {
				lacked = true
				t.Counts["old disks: keys fetched"]++
				t.spawn(c.anyNode(), func(t *task) { _ = t.rewriteKey(b.ID()) })
			}
		}
	}
	return lacked
}

// fetched fails until the backfill has brought the backups' keys and packs.
func (w *world) fetched(_ context.Context, ids []vault.BackupID) error {
	for at := range vault.Site(vault.Sites) {
		for _, id := range ids {
			b := catalog.GetBackup(w.state(at, id.Cell()), id)
			if w.stages[at] == closed || b != nil && !w.hasKey(at, b) {
				return errSilence
			} else if b == nil {
				continue
			}
			for pack := range must(catalog.Union(b.EncodedRefs(w.state(at, id.Cell())))) {
				if packdir.Get(w.state(at, pack.Cell()), pack) == nil {
					return errSilence
				}
			}
		}
	}
	return nil
}
