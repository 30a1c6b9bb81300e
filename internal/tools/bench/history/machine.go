package history

import (
	"context"
	"fmt"
	"time"

	"github.com/lockvault/lockvault/client"
)

// nightly is one night of a machine that has its own credential and a cache, and a new connection for
// each backup. Its change is a few kilobytes, so from its second night on it goes to a cell's entry
// nodes. Much of that change is in other machines' backups, which live for seconds: it is stored,
// condemned or just reclaimed.
func (w *worker) nightly(ctx context.Context) error {
	if before := w.source; w.nextSource() != before {
		w.own = nil
	}
	if w.own == nil {
		if w.own, _ = w.cluster.Issue(ctx, w.source); w.own == nil {
			return nil // that needs both sites, and is asked for again
		}
	}
	for range 1 + w.random.IntN(3) {
		data := w.shared(4, 3<<10)
		if w.oneIn(3) {
			data = block(w.salt, w.random.Uint64(), w.random.IntN(4<<10))
		} else if w.oneIn(2) {
			data = block(w.salt, 5<<32|w.random.Uint64N(uint64(w.options.Machines)*rareBlocks), 2<<10)
		}
		w.files.put(fmt.Sprintf("dir%d/file%d", w.random.IntN(2), w.random.IntN(2)), data)
	}
	w.files.put("stamp", block(w.salt, w.random.Uint64(), 40))
	e := w.pad("stamp")
	if !w.oneIn(10) {
		e.Keep = w.between(2*time.Second, 6*time.Second)
	}
	u, err := w.connectAs(w.own, w.random.IntN(len(w.users)), client.Options{Cache: w.cache()})
	if err != nil {
		return err
	}
	defer u.Close()
	if err := w.backUp(ctx, u, e, client.FromFS(w.files)); err != nil || e.Answer != done {
		return err
	}
	switch roll := w.random.IntN(40); {
	case roll < 10:
		_ = w.read(ctx, u, e.ID, 0) // its answer is in the record, as are those below
	case roll < 20:
		_ = w.read(ctx, w.user(), e.ID, 0)
	case roll == 20:
		w.overstep(ctx, u, e.ID)
	}
	return nil
}

// rareBlocks is how many blocks each machine adds to a pool so large that a block often dies between two uses.
const rareBlocks = 40

// overstep asks for what a machine's credential does not allow: to erase its own backup, and to read another's.
func (w *worker) overstep(ctx context.Context, u user, own client.BackupID) {
	_ = w.call(ctx, &Event{Verb: verbOverstep, Site: u.site, What: "a machine erases " + own.String()}, func(ctx context.Context) error {
		_, err := u.Erase(ctx, own)
		return err
	})
	w.known.mu.Lock()
	other := mostlyRecent(w.random, w.known.ids)
	source := w.known.owners[other]
	w.known.mu.Unlock()
	if source != w.source {
		_ = w.call(ctx, &Event{Verb: verbOverstep, Site: u.site, What: "a machine reads " + other.String()}, func(ctx context.Context) error {
			return u.Walk(ctx, other, "", func(*client.Entry) error { return nil })
		})
	}
}
