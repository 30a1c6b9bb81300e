package sweep

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// Period is what became of the backups that a steady load began within some seconds.
type Period struct {
	Began   time.Time `json:"began"`
	Backups int       `json:"backups"`
	Failed  int       `json:"failed_backups"`
	P50     float64   `json:"p50_seconds"`
	P99     float64   `json:"p99_seconds"`
	Worst   float64   `json:"worst_seconds"`
}

// periodLength holds enough backups for a p99.
const periodLength = 5 * time.Second

// Steady starts backups at a fixed rate, however long they take, and then restores each from both sites. A crowd is over
// within seconds, and this shows what the rest of a sweep does to clients. Each backup has new bytes and a piece of the store's
// first stream in ten, which is kept.
func Steady(ctx context.Context, config *client.Config, store *Store, perSecond int, length time.Duration, report func(Period)) error {
	perPeriod, periods := perSecond*int(periodLength/time.Second), int(length/periodLength)
	if perSecond < 1 || periods < 1 || perSecond > maxUploads || periods > maxUploads/perPeriod {
		return vault.Errorf(vault.Invalid, "a steady load lasts %s or longer, and makes 1 to %d backups", periodLength, maxUploads)
	}
	clients, closeAll, err := Connect(config, clientsPerSite)
	if err != nil {
		return err
	}
	defer closeAll()
	c, uploads := crowd{contents{salt: rand.Uint64(), store: store}, clients}, make([]upload, periods*perPeriod)
	var reporting sync.WaitGroup
	began, previous := time.Now(), make(chan struct{})
	due := func(file int) time.Time {
		return began.Add(time.Duration(file) * time.Second / time.Duration(perSecond))
	}
	close(previous)
	for first := 0; first < len(uploads) && ctx.Err() == nil; first += perPeriod {
		var running sync.WaitGroup
		some := uploads[first:][:perPeriod]
		for i := range some {
			u := &some[i]
			u.file = first + i
			pace.Sleep(ctx, time.Until(due(u.file)))
			running.Go(func() {
				u.saved, u.err = c.backUp(ctx, "steady", u.file, files{c.contents, u.file, 1})
				u.doneAt = time.Now()
			})
		}
		turn, reported := previous, make(chan struct{})
		previous = reported
		reporting.Go(func() {
			defer close(reported)
			running.Wait()
			<-turn
			report(periodOf(some, due))
		})
	}
	if reporting.Wait(); ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if damaged, err := c.restoreAll(ctx, uploads); err != nil {
		failed := len(slices.DeleteFunc(uploads, func(u upload) bool { return u.err == nil }))
		return vault.Errorf(vault.Failed, "%d backups failed and %d did not restore: %v", failed, damaged, err)
	}
	return nil
}

func periodOf(uploads []upload, due func(file int) time.Time) Period {
	var seconds []float64
	for _, u := range uploads {
		if u.err == nil {
			seconds = append(seconds, u.doneAt.Sub(due(u.file)).Seconds())
		}
	}
	p := Period{Began: due(uploads[0].file), Backups: len(uploads), Failed: len(uploads) - len(seconds)}
	p.P50, p.P99, p.Worst = percentiles(seconds)
	return p
}
