package packs

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// quickFlush is a time that leaves room for twice as many packs.
const quickFlush = site.CallTimeout / 3

// window keeps large packs waiting here, where no deadline runs, rather than at a slow disk or link, where all
// would miss theirs and be sent again. It has no limit until one does miss it. Then it lets one through at a time, and one
// more for each that is quick. If even a single one is too slow, all get more time until one is quick.
// It is needed only below level 5, where a shard has a deadline even while its disk advances.
type window struct {
	mu       sync.Mutex
	limit    int // or 0
	patient  bool
	running  int
	waiting  []chan struct{}
	lastDone time.Time // when a pack was last stored
}

// run calls store in its turn. It gives up waiting once no pack has been stored for flushTimeout.
func (w *window) run(ctx context.Context, store func(patient bool) error) error {
	if err := w.enter(ctx); err != nil {
		return err
	}
	w.mu.Lock()
	began, single, patient := time.Now(), w.limit == 1, w.patient
	w.mu.Unlock()
	err := store(patient)
	w.mu.Lock()
	defer w.mu.Unlock()
	switch took := time.Since(began); {
	case err == nil:
		if w.lastDone = time.Now(); w.limit > 0 && took < quickFlush {
			w.limit, w.patient = w.limit+1, false
		}
	case took >= site.CallTimeout:
		w.limit, w.patient = 1, w.patient || single
	}
	w.running--
	w.admit()
	return err
}

func (w *window) isPatient() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.patient
}

func (w *window) enter(ctx context.Context) error {
	turn := make(chan struct{})
	w.mu.Lock()
	w.waiting = append(w.waiting, turn)
	w.admit()
	w.mu.Unlock()
	for patience := flushTimeout; ; {
		select {
		case <-turn:
			return nil
		case <-ctx.Done():
		case <-time.After(patience):
		}
		w.mu.Lock()
		at := slices.Index(w.waiting, turn)
		patience = flushTimeout - time.Since(w.lastDone)
		givesUp := at >= 0 && (patience <= 0 || ctx.Err() != nil)
		if givesUp {
			w.waiting = slices.Delete(w.waiting, at, at+1)
		}
		w.mu.Unlock()
		if at < 0 {
			return nil
		} else if givesUp {
			return vault.Errorf(vault.Unavailable, "the disks or the link are too slow: the packs ahead of this one have not been stored")
		}
	}
}

// admit gives the first that wait their turn. The caller holds mu.
func (w *window) admit() {
	for len(w.waiting) > 0 && (w.limit == 0 || w.running < w.limit) {
		close(w.waiting[0])
		w.waiting, w.running = w.waiting[1:], w.running+1
	}
}
