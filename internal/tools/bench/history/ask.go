package history

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/client"
)

const (
	guardedPrefix = "guarded-"
	guardedQuota  = 256 << 10
	probeBytes    = 200 << 10
	// receiptsShown bounds the receipts that are asked for again.
	receiptsShown = 300
)

// ask makes a request whose right answer its client knows. The request returns what is wrong with the one that it got.
func (r *run) ask(ctx context.Context, u user, what string, request func(context.Context) (wrong string, err error)) error {
	e := &Event{Verb: verbAsk, Site: u.site, What: what}
	return r.call(ctx, e, func(ctx context.Context) (err error) {
		e.Wrong, err = request(ctx)
		return err
	})
}

// diff requires that an earlier backup and one of the worker's present files differ in just the files that have changed.
func (w *worker) diff(ctx context.Context, before *saved, id client.BackupID) {
	var want, got []string
	both := maps.Clone(before.files)
	maps.Copy(both, w.files)
	for path := range both {
		if old, now := before.files[path], w.files[path]; old == nil || now == nil || !bytes.Equal(old.Data, now.Data) {
			want = append(want, path)
		}
	}
	u := w.user()
	_ = w.ask(ctx, u, fmt.Sprint("diff ", before.id, " ", id), func(ctx context.Context) (string, error) { // its answer is in the record
		err := u.Diff(ctx, before.id, id, func(c client.Change) error {
			if c.New != nil && c.New.Kind == client.File && (c.Old == nil || c.Content) {
				got = append(got, c.New.Path)
			} else if c.New == nil && c.Old.Kind == client.File {
				got = append(got, c.Old.Path)
			}
			return nil
		})
		slices.Sort(want)
		if slices.Sort(got); err != nil || slices.Equal(got, want) {
			return "", err
		}
		return fmt.Sprintf("it names %q, and not %q", got, want), nil
	})
}

// readPart requires that one folder of a backup of the worker's present files restores by itself.
func (w *worker) readPart(ctx context.Context, id client.BackupID, dir string) {
	want, got, u := digests{}, digests{}, w.user()
	for path, file := range w.files {
		if strings.HasPrefix(path, dir) {
			want[path] = sha256.Sum256(file.Data)
		}
	}
	_ = w.ask(ctx, u, fmt.Sprint("restore ", dir, " of ", id), func(ctx context.Context) (string, error) { // its answer is in the record
		err := u.Read(ctx, id, client.ReadOptions{Paths: []string{strings.TrimSuffix(dir, "/")}}, func(entry *client.Entry, content io.Reader) error {
			if entry.Kind != client.File {
				return nil
			}
			data, err := io.ReadAll(content)
			got[entry.Path] = sha256.Sum256(data)
			return err
		})
		if err != nil || maps.Equal(got, want) {
			return "", err
		}
		return fmt.Sprintf("its %d files are not the %d that were saved", len(got), len(want)), nil
	})
}

func (r *run) setQuota(ctx context.Context) error {
	return r.demand(ctx, "a quota is set", func(ctx context.Context) error {
		return r.admin.SetQuota(ctx, client.Quota{Sources: r.sourcesOf(guardedPrefix) + "*", Bytes: guardedQuota})
	})
}

// backUpGuarded makes a backup that nobody can remove. From then on no earlier one is the source's
// latest, and neither an empty backup nor one beyond the quota is taken.
func (w *worker) backUpGuarded(ctx context.Context) error {
	w.prefix = guardedPrefix
	if before := w.source; w.nextSource() != before {
		w.earlier = nil
	}
	w.files.put("stamp", block(w.salt, w.random.Uint64(), 2<<10))
	e := w.pad("stamp")
	e.Lock = sevenYears
	if err := w.backUp(ctx, w.user(), e, client.FromFS(w.files)); err != nil || e.Answer != done {
		return err
	}
	u := w.user()
	_ = w.ask(ctx, u, fmt.Sprint("latest of ", w.source, " after ", e.ID), func(ctx context.Context) (string, error) { // its answer is in the record, as is the one below
		newest, err := u.Newest(ctx, client.NewestOptions{Source: w.source})
		switch {
		case errors.Is(err, client.NotFound):
			return "there is none", err
		case err == nil && slices.Contains(w.earlier, newest.ID):
			return fmt.Sprint("it is the earlier ", newest.ID), nil
		}
		return "", err
	})
	w.earlier = append(w.earlier, e.ID)

	what, files := "an empty backup of ", folder{}
	if w.oneIn(2) {
		what = "a backup beyond the quota of "
		files.put(streamName, block(w.salt, w.random.Uint64(), 2*guardedQuota))
	}
	input := client.FromFS(files)
	if w.oneIn(2) {
		var data []byte
		if file := files[streamName]; file != nil {
			data = file.Data
		}
		input = client.Stream(streamName, bytes.NewReader(data))
	}
	u = w.user()
	_ = w.call(ctx, &Event{Verb: verbTrespass, Site: u.site, What: what + w.source}, func(ctx context.Context) error {
		return errorOf(u.Backup(ctx, input, client.BackupOptions{Source: w.source}))
	})
	return nil
}

// probeCleanup erases the only backup of some data, and waits for cleanup. Another source must then have to send it all.
// A backup that repeated a call may have met its own chunks, or have left an upload open, and proves nothing.
func (w *worker) probeCleanup(ctx context.Context) error {
	w.prefix = "probe-"
	data := block(w.salt, w.random.Uint64(), probeBytes)[probeBytes/4:] // without the zeros, which others have too
	save := func() (*Event, error) {
		w.source = ""
		w.nextSource()
		w.files.put(streamName, data)
		e := w.pad(streamName)
		e.Keep = longKeep
		return e, w.backUp(ctx, w.user(), e, client.Stream(streamName, bytes.NewReader(data)))
	}
	first, err := save()
	if err != nil || first.Answer != done {
		return err
	}
	erasure := &Event{Verb: verbErase, ID: first.ID}
	if w.change(ctx, w.user(), erasure); erasure.Answer != done || !w.gc(ctx, w.user()) {
		return nil
	}
	second, err := save()
	if second.Answer == done && first.Retries+second.Retries == 0 {
		e := &Event{Verb: verbAsk, Start: w.now(), What: fmt.Sprint("gc after the erasure of ", first.ID)}
		if second.NewBytes < second.Bytes {
			e.Wrong = fmt.Sprintf("%s still found %d of its bytes", second.ID, second.Bytes-second.NewBytes)
		}
		w.add(e, nil)
	}
	return err
}

// checkUnderLoad runs check now and then. No fault loses data, so it must never report damage, not even during a repair.
func (w *worker) checkUnderLoad(ctx context.Context) error {
	if w.oneIn(8) {
		u, readData := w.users[1+w.random.IntN(2)], w.oneIn(4)
		_ = w.call(ctx, &Event{Verb: verbCheck, Site: u.site}, func(ctx context.Context) error { return findDamage(ctx, u, readData, w.simulation) }) // its answer is in the record
	}
	return nil
}

// showReceipts asks both sites for the receipts of erasures from all through the run.
func (r *run) showReceipts(ctx context.Context, sites [2]user) error {
	r.mu.Lock()
	erasures := slices.DeleteFunc(slices.Clone(r.events), func(e *Event) bool { return !e.removes() || e.Answer != done })
	r.mu.Unlock()
	return each(ctx, slices.Collect(slices.Chunk(erasures, 1+len(erasures)/receiptsShown)), func(some []*Event) (err error) {
		for _, u := range sites {
			err = errors.Join(err, r.ask(ctx, u, fmt.Sprint("the receipt for ", some[0].ID), func(ctx context.Context) (string, error) {
				receipt, err := u.Receipt(ctx, some[0].ID)
				if errors.Is(err, client.NotFound) {
					return "there is none", nil
				} else if err != nil {
					return "", err
				}
				again := Event{ID: some[0].ID}
				r.judgeReceipt(&again, receipt)
				return again.BadReceipt, nil
			}))
		}
		return err
	})
}

// sameChunks requires that neither site keeps chunks for good that the other has reclaimed. Nobody else may be using the cluster.
func (r *run) sameChunks(ctx context.Context) error {
	if _, err := r.admin.GC(ctx); err != nil {
		return err
	}
	status, err := r.admin.Status(ctx)
	if err != nil {
		return err
	}
	if a, b := status.Sites[0], status.Sites[1]; a.Chunks != b.Chunks || a.ChunkBytes != b.ChunkBytes {
		sleep(ctx, time.Second)
		return fmt.Errorf("they have %d and %d chunks, of %d and %d bytes", a.Chunks, b.Chunks, a.ChunkBytes, b.ChunkBytes)
	}
	return nil
}
