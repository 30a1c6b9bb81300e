package history

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/lockvault/lockvault/client"
)

// churnBlocks is so few that a chunk which has just died is soon wanted again.
const churnBlocks = 12

// churn makes small backups and erases them at the worst moments: a parent while its child is being saved,
// and one that is being read or has a short lock. Now and then it interrupts a backup.
func (w *worker) churn(ctx context.Context) error {
	w.prefix = "churn-"
	w.nextSource()
	w.files.put(fmt.Sprint("file", w.random.IntN(2)), block(w.salt, 6<<32|w.random.Uint64N(churnBlocks), 1<<10))
	w.files.put("stamp", block(w.salt, w.random.Uint64(), 40))
	e, life := w.pad("stamp"), ctx
	if w.oneIn(8) {
		var interrupt context.CancelFunc
		life, interrupt = context.WithTimeout(ctx, w.between(0, 500*time.Millisecond))
		defer interrupt()
	} else if w.oneIn(6) {
		e.Lock = w.between(time.Second, 8*time.Second)
	}
	source := dawdling{folder: w.files}
	if e.Slow = w.oneIn(4); e.Slow {
		source.pause = w.between(0, 2*time.Second)
	}
	if parent := w.parent; parent != (client.BackupID{}) && !w.oneIn(6) {
		w.eraseSoon(ctx, parent)
	}
	// Both sites would otherwise take turns, and neither's cleanup could race ahead of the other's.
	err := w.backUp(life, w.users[1+w.number%2], e, client.FromFS(source))
	if w.parent = e.ID; e.Answer == done && w.oneIn(3) {
		w.eraseSoon(ctx, e.ID)
		w.parent = client.BackupID{}
	}
	return err
}

// eraseSoon does not wait, since an erasure can take seconds. The worker does, before it ends.
func (w *worker) eraseSoon(ctx context.Context, id client.BackupID) {
	eraser, delay := w.user(), w.between(0, []time.Duration{20 * time.Millisecond, time.Second}[w.random.IntN(2)])
	if reader, pause := w.user(), w.between(time.Second, 3*time.Second); w.oneIn(5) {
		w.errands.Go(func() { _ = w.read(ctx, reader, id, pause) }) // its answer is in the record
	}
	w.errands.Go(func() {
		sleep(ctx, delay)
		e := &Event{Verb: verbErase, ID: id}
		if w.change(ctx, eraser, e); e.Answer == locked {
			sleep(ctx, 2*time.Second)
			w.change(ctx, eraser, &Event{Verb: verbErase, ID: id})
		}
	})
}

// hurryCase mostly has a case with nothing to redact, so that it comes straight to closing it over a running backup.
func (w *worker) hurryCase(ctx context.Context) error {
	if w.oneIn(6) {
		return w.answerCase(ctx)
	}
	w.source, w.contents = "", map[uint64]folder{}
	reference := casePrefix + w.nextSource()
	if err := w.backUp(ctx, w.user(), w.record(), client.FromFS(w.files)); err != nil {
		return err
	}
	open := w.openCase(ctx, reference)
	if open == nil {
		return nil
	}
	_, err := w.closeOverBackup(ctx, open)
	return err
}

// churning is what churn keeps between backups.
type churning struct {
	parent  client.BackupID
	errands sync.WaitGroup
}

// dawdling is a folder whose stamp takes a while to open.
type dawdling struct {
	folder
	pause time.Duration
}

// Open implements client.FS.
func (d dawdling) Open(path string) (io.ReaderAt, error) {
	if path == "stamp" {
		time.Sleep(d.pause)
	}
	return d.folder.Open(path)
}
