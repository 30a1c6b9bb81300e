package history

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/client"
)

const (
	// So many files make a tree of twice 256 KiB. After a few changes its commit reads only what differs from the parent's.
	wideFolders, wideFiles = 30, 8000
	// With long names, so few make a tree of several leaves.
	fewWideFiles, longNameBytes = 500, 200
	// interruptedBytes is enough for a pack to be stored before the client stops.
	interruptedBytes = 7 << 20
	// longKeep outlasts the cleanups that a backup must survive once its parent is gone.
	longKeep = time.Minute
)

// succeed saves the worker's files and, unless they are kept for good, erases the backup before. It reads
// each backup twice, after cleanup has had its chance at all that only the parent seemed to reach.
func (w *worker) succeed(ctx context.Context, keep time.Duration) (*Event, error) {
	e := w.pad("stamp")
	e.Keep, e.Slow = keep, true
	if err := w.backUp(ctx, w.user(), e, client.FromFS(w.files)); err != nil || e.Answer != done {
		return nil, err
	}
	if before := w.last; before != nil {
		_ = w.read(ctx, w.user(), before.id, 0) // its answer is in the record
		if before.source == w.source {
			w.diff(ctx, before, e.ID)
		}
		if keep > 0 {
			w.change(ctx, w.user(), &Event{Verb: verbErase, ID: before.id})
		}
	}
	w.last = &saved{e.ID, w.source, maps.Clone(w.files)}
	if w.oneIn(2) {
		w.gc(ctx, w.user())
	}
	_ = w.read(ctx, w.user(), e.ID, 0) // its answer is in the record
	return e, nil
}

// saved is a backup that was made, and what it holds.
type saved struct {
	id     client.BackupID
	source string
	files  folder
}

// backUpWide is one night of a source with a large tree. The same chunks occur in it several times, and
// copies come and go, so a commit that miscounts them loses a chunk that is still in use.
func (w *worker) backUpWide(ctx context.Context) error {
	w.prefix = "wide-"
	part := w.changeWide(wideFiles, 16)
	// Every other source keeps its backups, so that the last check compares each tree with its refset.
	e, err := w.succeed(ctx, []time.Duration{longKeep, 0}[w.generation%2])
	if e != nil {
		w.readPart(ctx, e.ID, part)
	}
	return err
}

// churnWide is backUpWide at the pace of churn: it waits for no erasure and no cleanup.
func (w *worker) churnWide(ctx context.Context) error {
	w.prefix = "leaves-"
	w.changeWide(fewWideFiles, longNameBytes)
	e := w.pad("stamp")
	e.Slow = true
	if err := w.backUp(ctx, w.users[1+w.number%2], e, client.FromFS(w.files)); err != nil || e.Answer != done {
		return err
	}
	if w.parent != (client.BackupID{}) && !w.oneIn(4) {
		w.eraseSoon(ctx, w.parent)
	}
	w.parent = e.ID
	return nil
}

// changeWide makes a night's changes to a tree of about so many files, and returns one of its folders.
func (w *worker) changeWide(files, nameBytes int) string {
	w.nextSource()
	name := func() string {
		return fmt.Sprintf("dir%02d/%0*x", w.random.IntN(wideFolders), nameBytes, w.random.Uint64())
	}
	for fresh := len(w.files) == 0; fresh && len(w.files) < files; {
		w.files.put(name(), block(w.salt, uint64(w.generation)<<40|w.random.Uint64N(uint64(files)), 60))
	}
	paths := slices.Sorted(maps.Keys(w.files))
	for _, i := range w.random.Perm(len(paths))[:[]int{1, 1, 1, 2, 2, 40}[w.random.IntN(6)]] {
		switch path := paths[i]; w.random.IntN(4) {
		case 0:
			w.files.put(name(), w.files[path].Data)
		case 1:
			w.files.put(path, block(w.salt, w.random.Uint64(), w.random.IntN(8<<10)))
		default:
			delete(w.files, path)
		}
	}
	from, to, move := fmt.Sprintf("dir%02d/", w.random.IntN(wideFolders)), fmt.Sprintf("dir%02d/", w.random.IntN(wideFolders)), w.oneIn(2)
	if w.oneIn(5) && from != to {
		for path, file := range maps.Clone(w.files) {
			if rest, ok := strings.CutPrefix(path, from); ok {
				if w.files[to+rest] = file; move {
					delete(w.files, path)
				}
			}
		}
	}
	w.files.put("stamp", block(w.salt, w.random.Uint64(), 40))
	return to
}

// backUpHoard is one night of a source whose files each came in a small pack of their own. Cleanup thins and
// merges those packs, while old files come back and claim chunks in them.
func (w *worker) backUpHoard(ctx context.Context) error {
	w.prefix = "hoard-"
	kept := w.files
	if w.nextSource(); kept != nil {
		w.files = kept
	}
	for range 3 {
		n := w.random.Uint64N(60)
		if path := fmt.Sprint("file", n); w.files[path] == nil {
			w.files.put(path, block(w.salt, 6<<32|n, 6<<10))
		} else {
			delete(w.files, path)
		}
	}
	w.files.put("stamp", block(w.salt, w.random.Uint64(), 40))
	_, err := w.succeed(ctx, longKeep)
	return err
}

// backUpInterrupted stops a backup that has stored some packs, as a crash or Ctrl-C does. The next try meets what
// it left behind, which cleanup may be sparing, condemning or reclaiming.
func (w *worker) backUpInterrupted(ctx context.Context) (err error) {
	w.prefix = "resumed-"
	w.nextSource()
	w.files.put("image", block(w.salt, w.random.Uint64(), w.scaled(interruptedBytes)))
	w.files.put("stamp", block(w.salt, w.random.Uint64(), 40))
	life, stop := context.WithCancel(ctx)
	defer stop()
	u := w.user()
	if w.oneIn(2) {
		if u, err = w.connect(u.site, client.Options{Cache: w.cache(), Network: mortal{w.network(), life}}); err != nil {
			return err
		}
		defer u.Close()
	}
	e := w.pad("stamp")
	e.Keep, e.Slow, e.Killed = time.Second, true, true
	if err := w.backUp(life, u, e, client.FromFS(fatal{w.files, "stamp", w.between(time.Second, 5*time.Second), stop})); err != nil {
		return err
	}
	if w.oneIn(2) {
		sleep(ctx, w.between(0, 12*time.Second)) // often past the upload's timeout
	}
	w.files.put("stamp", block(w.salt, w.random.Uint64(), 40))
	_, err = w.succeed(ctx, longKeep)
	sleep(ctx, w.between(0, 30*w.options.Pause+1))
	return err
}

// fatal is a source whose client stops a while after it has come to one file.
type fatal struct {
	folder
	path  string
	after time.Duration
	stop  func()
}

// Open implements client.FS.
func (f fatal) Open(path string) (io.ReaderAt, error) {
	if path == f.path {
		time.Sleep(f.after)
		f.stop()
	}
	return f.folder.Open(path)
}
