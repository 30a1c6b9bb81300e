package history

import (
	"context"
	"strings"
	"time"

	"github.com/lockvault/lockvault/client"
)

const heldPrefix = "held-"

// holdForGood puts some sources under a hold that every fault must leave standing, also in cells that come later.
func (r *run) holdForGood(ctx context.Context) error {
	sources := r.sourcesOf(heldPrefix)
	return r.demand(ctx, "some sources are held", func(ctx context.Context) error {
		// A hold must match a backup.
		if _, err := r.admin.Backup(ctx, client.Stream(streamName, strings.NewReader("first")), client.BackupOptions{Source: sources}); err != nil {
			return err
		}
		_, err := r.admin.HoldSources(ctx, sources+"*", time.Now().Format(time.RFC3339Nano), "history check")
		return err
	})
}

// backUpHeld makes a backup that only that hold keeps from expiring, and asks to erase it.
func (w *worker) backUpHeld(ctx context.Context) error {
	w.prefix = heldPrefix
	w.nextSource()
	w.files.put("stamp", block(w.salt, w.random.Uint64(), 40))
	e := w.pad("stamp")
	e.Keep, e.Held = time.Second, true
	err := w.backUp(ctx, w.user(), e, client.FromFS(w.files))
	if e.Answer == done {
		w.change(ctx, w.user(), &Event{Verb: verbErase, ID: e.ID})
	}
	return err
}
