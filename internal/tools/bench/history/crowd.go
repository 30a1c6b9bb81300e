package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
)

const (
	crowdSize = 8
	// largeBytes fills more than two packs, even once compressed.
	largeBytes = 12 << 20
)

// crowdIn makes small backups of several sources at one moment, so that they commit in groups. They share
// chunks that the cluster has never had. Most go through one client, and so to one entry node.
func (w *worker) crowdIn(ctx context.Context) error {
	for len(w.crowd) < crowdSize {
		random := rand.New(rand.NewPCG(w.random.Uint64(), 0))
		w.crowd = append(w.crowd, &worker{run: w.run, number: w.number, random: random, prefix: fmt.Sprintf("crowd%d-", len(w.crowd))})
	}
	common, together := block(w.salt, w.random.Uint64(), 3<<10), w.user()
	var backups errgroup.Group
	for _, m := range w.crowd {
		m.users = w.users
		m.nextSource()
		m.files.put(fmt.Sprint("common", m.random.IntN(2)), common)
		m.files.put("stamp", block(w.salt, m.random.Uint64(), m.random.IntN(2<<10)))
		e, u := m.pad("stamp"), together
		if m.oneIn(4) {
			u = m.user()
		}
		if m.protect(e); e.Keep == 0 && !m.oneIn(5) {
			e.Keep = m.between(2*time.Second, 6*time.Second)
		}
		backups.Go(func() error {
			err := m.backUp(ctx, u, e, client.FromFS(m.files))
			if e.Answer == done && m.oneIn(3) {
				_ = m.read(ctx, m.user(), e.ID, 0) // its answer is in the record
			} else if e.Answer == done && m.oneIn(2) {
				m.change(ctx, m.user(), &Event{Verb: verbErase, ID: e.ID}) // while the rest of its group lives on
			}
			return err
		})
	}
	return backups.Wait()
}

// backUpLarge saves a folder that fills several packs and has a tree of several nodes. The next few backups
// inherit most of that from a parent which is about to expire.
func (w *worker) backUpLarge(ctx context.Context) error {
	w.nextSource()
	if len(w.files) == 0 {
		w.files.put("image", block(w.salt, w.random.Uint64(), w.scaled(largeBytes)))
		for n := range 300 {
			w.files.put(fmt.Sprintf("dir%d/file%d", n%10, n), block(w.salt, w.random.Uint64(), 100))
		}
	}
	w.files.put("stamp", block(w.salt, w.random.Uint64(), w.random.IntN(w.scaled(700<<10))))
	e := w.pad("stamp")
	e.Keep, e.Slow = w.between(2*time.Second, 8*time.Second), true
	err := w.backUp(ctx, w.user(), e, client.FromFS(w.files))
	if e.Answer == done && w.oneIn(2) {
		_ = w.read(ctx, w.user(), e.ID, 0) // its answer is in the record
	}
	sleep(ctx, w.between(0, 30*w.options.Pause+1))
	return err
}
