package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/dev"
)

// A site that reaches the other makes up for what it lacks. So these demands cut the link, and then restore at each site.

const (
	// witnesses are so many that one most likely has its catalog in a cell that is up.
	witnesses    = 3
	witnessFiles = 8
	// firstWitness is the number of a worker that comes after all the others.
	firstWitness = 1 << 20
)

// hireWitnesses stores the chunks that their later backups will use.
func (r *run) hireWitnesses(ctx context.Context) (err error) {
	for number := range witnesses {
		r.witnesses = append(r.witnesses, r.newWorker(firstWitness+number))
		err = errors.Join(err, r.demand(ctx, "a first backup is saved", func(ctx context.Context) error {
			limit, cancel := context.WithTimeout(ctx, time.Minute)
			defer cancel()
			return errors.Join(r.witnesses[number].witness(limit, make(chan client.BackupID, 1)), limit.Err())
		}))
	}
	return err
}

// justSaved tries for a while to make a backup of chunks that are mostly stored already. It cuts the link
// at the acknowledgement, and demands that backup of each site. Faults may stand, but none may be added meanwhile.
func (r *run) justSaved(ctx context.Context, patience time.Duration) error {
	trying, stop := context.WithCancel(ctx)
	defer stop()
	defer time.AfterFunc(patience, stop).Stop()
	var group errgroup.Group
	saved := make(chan client.BackupID, witnesses)
	for _, w := range r.witnesses {
		group.Go(func() error { return w.witness(trying, saved) })
	}
	var err error
	select {
	case id := <-saved:
		stop()
		err = r.restoreApart(ctx, "a backup that has just been saved", false, []client.BackupID{id})
	case <-trying.Done():
	}
	return errors.Join(err, group.Wait())
}

// witness makes backups until one is saved. A folder inherits its chunks, and a stream finds them in the index.
func (w *worker) witness(ctx context.Context, saved chan<- client.BackupID) error {
	w.prefix = "witness-"
	for ; ctx.Err() == nil; sleep(ctx, 50*time.Millisecond) {
		if err := w.reconnect(); err != nil {
			return err
		}
		w.nextSource()
		w.files = folder{}
		var all []byte
		for file := range uint64(witnessFiles) {
			// Each lasts for a while, so that they come to lie in many packs.
			data := block(w.salt, 7<<32|(uint64(w.now()/(5*time.Second))+file*7)/witnessFiles*witnessFiles+file, 12<<10)
			w.files.put(fmt.Sprint("file", file), data)
			all = append(all, data...)
		}
		w.files.put(streamName, block(w.salt, w.random.Uint64(), 40))
		stream := w.oneIn(2)
		if stream {
			w.files = folder{}
			w.files.put(streamName, all)
		}
		e, input := w.pad(streamName), client.FromFS(w.files)
		if e.Keep = longKeep; stream {
			input = client.Stream(streamName, bytes.NewReader(w.files[streamName].Data))
		}
		if err := w.backUp(ctx, w.user(), e, input); err != nil {
			return err
		} else if e.Answer == done {
			saved <- e.ID
			break
		}
	}
	return nil
}

// allSaved demands every backup of each site, with two nodes of each cell down. Call it as soon as status is healthy.
func (r *run) allSaved(ctx context.Context) error {
	gone := map[client.BackupID]bool{}
	r.mu.Lock()
	for _, e := range r.events {
		gone[e.ID] = gone[e.ID] || e.Erased() || e.Verb == verbRestore && e.Answer == notFound
	}
	r.mu.Unlock()
	r.known.mu.Lock()
	ids := slices.DeleteFunc(slices.Clone(r.known.ids), func(id client.BackupID) bool { return gone[id] })
	r.known.mu.Unlock()
	e := &Event{Verb: verbIsolation, Start: r.now()}
	err := r.restoreApart(ctx, "every backup of a healthy cluster, without two nodes of each cell", true, ids)
	if err == nil {
		err = r.heal(ctx)
	}
	r.add(e, nil)
	return err
}

func (r *run) restoreApart(ctx context.Context, what string, short bool, ids []client.BackupID) error {
	sites, disconnect, err := r.connectToEach()
	if err != nil {
		return err
	}
	defer disconnect()
	mend, err := r.isolate(ctx, short)
	if err != nil {
		return err
	}
	var both errgroup.Group
	for _, u := range sites {
		var answered sync.Map
		both.Go(func() error {
			return r.demand(ctx, fmt.Sprint(r.siteName(u.site), " alone restores ", what), func(ctx context.Context) error {
				return each(ctx, ids, func(id client.BackupID) error {
					if _, known := answered.Load(id); known {
						return nil
					}
					if err := r.readUnlessInDoubt(ctx, u, id); err != nil {
						return fmt.Errorf("%s: %w", id, err)
					}
					answered.Store(id, true)
					return nil
				})
			})
		})
	}
	return errors.Join(both.Wait(), mend())
}

// readUnlessInDoubt succeeds if a backup restores, is gone, or is in doubt. A restore of the last would wait long for the cut to end.
func (r *run) readUnlessInDoubt(ctx context.Context, u user, id client.BackupID) error {
	reading, stop := context.WithCancel(ctx)
	defer stop()
	result := make(chan error, 1)
	go func() { result <- r.read(reading, u, id, 0) }()
	for {
		select {
		case err := <-result:
			if err == nil || errors.Is(err, client.NotFound) || r.inDoubt(ctx, u, id) {
				return nil
			}
			return err
		case <-time.After(2 * time.Second):
			if r.inDoubt(ctx, u, id) {
				stop()
				<-result //nolint:errcheck // its answer is in the record
				return nil
			}
		}
	}
}

// inDoubt says whether a site does not list a backup as committed. The cut has then caught its commit or its removal
// midway, or else that listing breaks a promise.
func (r *run) inDoubt(ctx context.Context, u user, id client.BackupID) bool {
	r.known.mu.Lock()
	source := r.known.owners[id]
	r.known.mu.Unlock()
	rows, err := r.list(ctx, u, source)
	return err == nil && !slices.ContainsFunc(rows, func(row Listed) bool { return row.ID == id && !row.Unconfirmed })
}

// isolate cuts the link and, if short, kills two nodes of each cell.
func (r *run) isolate(ctx context.Context, short bool) (mend func() error, err error) {
	if r.simulation != nil {
		undo := r.simulation.Isolate(short)
		return func() error { undo(); return nil }, nil
	}
	nodes, err := r.dev.Nodes(dev.All)
	if err = errors.Join(err, r.dev.Cut(ctx)); err != nil || !short {
		return func() error { return r.dev.Heal(ctx) }, err
	}
	var killed []string
	down := map[string]int{}
	for _, i := range rand.Perm(len(nodes)) {
		if cell := fmt.Sprint(nodes[i].Site, "/", nodes[i].Cell); down[cell] < vault.CellFailures {
			down[cell]++
			killed = append(killed, nodes[i].Name)
		}
	}
	return func() error { return errors.Join(r.dev.Heal(ctx), r.dev.Start(ctx, dev.All)) }, r.dev.KillTogether(ctx, killed)
}
