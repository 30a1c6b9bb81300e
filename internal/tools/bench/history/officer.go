package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/client"
)

// A case's file is named as its reference, which starts with this.
const casePrefix = "case-"

// describe fills in what the check must know of the files, and keeps them for later redactions.
func (w *worker) describe(e *Event, files folder) {
	e.Bytes, e.Digest = files.measure()
	for _, path := range slices.Sorted(maps.Keys(files)) {
		if strings.HasPrefix(path, casePrefix) {
			e.Cases = append(e.Cases, path)
		}
	}
	w.sizes[e.Bytes], w.contents[e.Bytes] = true, maps.Clone(files)
}

// answerCase is one erasure request from start to end, on a source of its own.
func (w *worker) answerCase(ctx context.Context) error {
	w.source, w.contents = "", map[uint64]folder{}
	reference := casePrefix + w.nextSource()
	w.files.put(reference, block(w.salt, w.random.Uint64(), 100+w.random.IntN(6<<10)))
	for n := range 1 + w.random.IntN(3) {
		w.files.put(fmt.Sprint("other/file", n), block(w.salt, w.random.Uint64(), 100+w.random.IntN(6<<10)))
		e := w.record()
		if w.oneIn(3) {
			e.Keep = w.between(2*time.Second, 15*time.Second)
		}
		if w.oneIn(12) {
			e.Lock = w.between(100*time.Millisecond, 2*time.Second)
		}
		if err := w.backUp(ctx, w.user(), e, client.FromFS(w.files)); err != nil {
			return err
		}
	}
	if w.oneIn(4) {
		w.holdSource(ctx, reference)
	}
	if rows, _ := w.list(ctx, w.user(), w.source); len(rows) > 0 && w.oneIn(2) {
		w.race(ctx, rows[w.random.IntN(len(rows))], reference)
	}
	open := w.openCase(ctx, reference)
	if open == nil {
		return nil
	}
	if w.oneIn(4) && w.closeCase(ctx, w.user(), open) {
		return nil
	}
	w.clear(ctx, reference)
	if w.oneIn(2) {
		if closed, err := w.closeOverBackup(ctx, open); closed || err != nil {
			return err
		}
		w.clear(ctx, reference)
	}
	w.closeCase(ctx, w.user(), open)
	return nil
}

// openCase returns nil unless the case is known to be open.
func (w *worker) openCase(ctx context.Context, reference string) (open *client.Case) {
	// The source's last backup may expire at any moment, and a case on a source without one is refused.
	u, sources := w.user(), []string{w.source}
	if w.call(ctx, &Event{Verb: verbOpenCase, Site: u.site, Source: w.source, Cases: []string{reference}}, func(ctx context.Context) (err error) {
		if open, err = u.OpenCase(ctx, reference, []string{reference}, sources, time.Time{}); errors.Is(err, client.Invalid) && strings.Contains(err.Error(), "no backup") {
			return client.NotFound
		}
		return err
	}) != nil {
		return nil
	}
	w.known.mu.Lock()
	w.known.cases = append(w.known.cases, reference)
	w.known.mu.Unlock()
	return open
}

// record returns the attempt to back up the files as they are.
func (w *worker) record() *Event {
	w.files.put("stamp", block(w.salt, w.random.Uint64(), 40))
	e := w.pad("stamp")
	w.describe(e, w.files)
	return e
}

// holdSource asks for erasures under a hold on the source, also of a backup that is made under it.
func (w *worker) holdSource(ctx context.Context, reference string) {
	ask := func(verb string, request func(*client.Client, context.Context, string, string, string) ([]client.Hold, error)) error {
		u := w.user()
		return w.call(ctx, &Event{Verb: verb, Site: u.site, Source: w.source}, func(ctx context.Context) error {
			_, err := request(u.Client, ctx, w.source, "hold", "history check")
			if errors.Is(err, client.Invalid) && strings.Contains(err.Error(), "no backup") {
				return client.NotFound
			}
			return err
		})
	}
	_ = ask(verbHoldSource, (*client.Client).HoldSources) // its answer is in the record, as are those below
	_ = w.backUp(ctx, w.user(), w.record(), client.FromFS(w.files))
	w.clear(ctx, reference)
	for range 3 {
		if err := ask(verbReleaseSource, (*client.Client).ReleaseSources); err == nil || errors.Is(err, client.NotFound) {
			return
		}
	}
}

// removal returns the request that takes a path out of a backup. It is an erasure if the copy's size would not be new.
func (w *worker) removal(row Listed, path string) *Event {
	files := maps.Clone(w.contents[row.Bytes])
	delete(files, path)
	if size, _ := files.measure(); w.sizes[size] || len(files) == 0 {
		return &Event{Verb: verbErase, ID: row.ID}
	}
	e := &Event{Verb: verbRedact, ID: row.ID, Source: w.source, What: path}
	w.describe(e, files)
	return e
}

// remove makes such a request, and reads the original and the copy.
func (r *run) remove(ctx context.Context, u, reader user, e *Event) {
	r.change(ctx, u, e)
	if e.Answer == done {
		_ = r.read(ctx, reader, e.ID, 0) // its answer is in the record, as is the one below
	}
	if e.Copy != (client.BackupID{}) {
		r.known.add(e.Copy, e.Source)
		_ = r.read(ctx, reader, e.Copy, 0)
	}
}

// race asks for a redaction of a backup together with another one, an erasure or a lock.
func (w *worker) race(ctx context.Context, row Listed, reference string) {
	defer w.watch(ctx)()
	rival := &Event{Verb: verbErase, ID: row.ID}
	if w.oneIn(2) {
		rival = w.removal(row, "other/file0")
	} else if w.oneIn(2) {
		rival = &Event{Verb: verbLock, ID: row.ID, Lock: w.between(100*time.Millisecond, 2*time.Second)}
	}
	var both sync.WaitGroup
	u, reader, delay := w.user(), w.user(), w.between(0, 100*time.Millisecond)
	both.Go(func() {
		sleep(ctx, delay)
		if rival.removes() {
			w.remove(ctx, u, reader, rival)
		} else {
			w.change(ctx, u, rival)
		}
	})
	w.remove(ctx, w.user(), w.user(), w.removal(row, reference))
	both.Wait()
}

// clear takes a case's file out of every backup that is listed with it.
func (w *worker) clear(ctx context.Context, reference string) {
	defer w.watch(ctx)()
	rows, _ := w.list(ctx, w.user(), w.source)
	for _, row := range rows {
		if w.contents[row.Bytes][reference] != nil {
			w.remove(ctx, w.user(), w.user(), w.removal(row, reference))
		}
	}
}

// closeCase asks for a case to be closed, and then looks at both sites.
func (r *run) closeCase(ctx context.Context, u user, open *client.Case) (closed bool) {
	source := strings.TrimPrefix(open.Reference, casePrefix)
	err := r.call(ctx, &Event{Verb: verbCloseCase, Site: u.site, Source: source, Cases: []string{open.Reference}}, func(ctx context.Context) error {
		return u.CloseCase(ctx, open)
	})
	_, _ = r.list(ctx, u, source) // its answer is in the record, as is the one below
	_ = r.showCase(ctx, u, open.Reference)
	return err == nil
}

func (r *run) showCase(ctx context.Context, u user, reference string) error {
	e := &Event{Verb: verbShowCase, Site: u.site, Cases: []string{reference}}
	return r.call(ctx, e, func(ctx context.Context) error {
		found, err := u.Case(ctx, reference)
		if err == nil {
			e.What = found.State()
		}
		return err
	})
}

func (r *run) showCases(ctx context.Context, sites [2]user) error {
	return each(ctx, r.known.cases, func(reference string) error {
		return errors.Join(r.showCase(ctx, sites[0], reference), r.showCase(ctx, sites[1], reference))
	})
}

// closeOverBackup asks for a case to be closed while a backup that has read its file is still running.
func (w *worker) closeOverBackup(ctx context.Context, open *client.Case) (closed bool, err error) {
	life, kill := context.WithCancel(ctx)
	defer kill()
	source := &withdrawn{folder: w.files, path: open.Reference, read: make(chan struct{}), kill: kill, pause: w.between(0, 1500*time.Millisecond)}
	content := block(w.salt, w.random.Uint64(), 100+w.random.IntN(6<<10))
	w.files.put(source.path, content)
	var e *Event
	input := client.FromFS(source)
	if w.oneIn(2) {
		e = w.record()
	} else {
		w.files = folder{}
		w.files.put(source.path, content)
		e = w.pad(source.path)
		w.describe(e, w.files)
		input = client.Stream(source.path, io.MultiReader(bytes.NewReader(w.files[source.path].Data), readerFunc(func([]byte) (int, error) {
			source.withdraw()
			return 0, io.EOF
		})))
	}
	e.Slow, e.Killed = true, true
	var closing sync.WaitGroup
	closer := w.user()
	closing.Go(func() {
		select {
		case <-source.read:
			closed = w.closeCase(ctx, closer, open)
		case <-life.Done():
		}
	})
	err = w.backUp(life, w.user(), e, input)
	kill()
	closing.Wait()
	_, _ = w.list(ctx, w.user(), w.source) // its answer is in the record
	return closed, err
}

// withdrawn is a source that lets a case's file be read once. A backup that starts over and asks again is killed,
// since it is a later backup, which a case need not wait for.
type withdrawn struct {
	folder
	path  string
	pause time.Duration
	kill  func()
	read  chan struct{}
	gone  atomic.Bool
}

func (s *withdrawn) withdraw() {
	if s.gone.CompareAndSwap(false, true) {
		close(s.read)
		time.Sleep(s.pause)
	}
}

// Open implements client.FS.
func (s *withdrawn) Open(path string) (io.ReaderAt, error) {
	if path == s.path {
		if s.gone.Load() {
			s.kill()
			return nil, fs.ErrPermission
		}
		s.withdraw()
	}
	return s.folder.Open(path)
}
