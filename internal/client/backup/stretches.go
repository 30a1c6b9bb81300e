package backup

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

const (
	// stretchesAtOnce are prepared together and share their queries and puts, while the next ones are prepared.
	stretchesAtOnce = 64
	// stretchCallsAtOnce bounds those queries, and again those puts.
	stretchCallsAtOnce = 16
)

// join records a file that is made of the object's stretches. It presents the IDs of their chunks as any upload does (R4).
func (r *run) join() error {
	prepared := make(chan []*Stretch)
	go func() {
		defer close(prepared)
		for some := range slices.Chunk(r.Object.Stretches, stretchesAtOnce) {
			if stretches := r.prepareStretches(some); r.ctx.Err() == nil {
				prepared <- stretches
			}
		}
	}()
	var asked recent
	for stretches := range prepared {
		if r.ctx.Err() != nil {
			continue
		}
		for _, p := range r.sendStretches(stretches, &asked) {
			pointer, err := p.wait(r.ctx)
			if err == nil && r.ctx.Err() == nil {
				r.check(r.content.Add(tree.Extent{Pointer: pointer, Length: int64(pointer.Size)}))
			}
		}
	}
	if r.ctx.Err() != nil {
		return context.Cause(r.ctx)
	}
	for _, folder := range foldersTo(r.StreamName) {
		r.check(r.record(&folder))
	}
	n := r.streamNode()
	var err error
	if n.Content, n.Size, err = r.content.Finish(); err != nil {
		return err
	}
	return r.record(n)
}

// prepareStretches fails the run unless it has made them all.
func (r *run) prepareStretches(makers []StretchMaker) []*Stretch {
	stretches := make([]*Stretch, len(makers))
	var all sync.WaitGroup
	for i := 0; i < len(makers) && r.ctx.Err() == nil; i++ {
		all.Go(func() {
			var err error
			stretches[i], err = makers[i](r.ctx, r.cutter)
			r.check(err)
		})
	}
	all.Wait()
	return stretches
}

// sendStretches returns the stretches' chunks in order. It settles those that no earlier stretch has asked about.
func (r *run) sendStretches(stretches []*Stretch, asked *recent) (chunks []*pending) {
	var fresh, all []want
	stored := make([][]want, len(stretches))
	adopt := func(into *[]want, pointer vault.Pointer, plain []byte) {
		p, isNew := asked.adopt(&vault.Pointer{Key: pointer.Key, Size: pointer.Size}, neverSplit)
		chunks = append(chunks, p)
		if isNew {
			*into = append(*into, want{p, plain})
		}
	}
	for i, s := range stretches {
		for _, plain := range s.Fresh {
			adopt(&fresh, vault.Pointer{Key: r.Codec.Key(plain), Size: uint32(len(plain))}, plain)
		}
		for _, pointer := range s.Stored {
			adopt(&stored[i], pointer, nil)
		}
		all = append(all, stored[i]...)
	}
	var seams sync.WaitGroup
	defer seams.Wait()
	seams.Go(func() { inParallel(inPuts(fresh), r.sender.sendNow) })
	inParallel(slices.Collect(slices.Chunk(all, api.MaxBatchChunks)), func(some []want) { r.sender.query(some) })
	for i := 0; i < len(stretches) && r.ctx.Err() == nil; i++ {
		for _, lacking := range inPuts(slices.DeleteFunc(stored[i], want.isStored)) {
			r.check(readAll(r.ctx, stretches[i].Read, lacking))
			r.sender.sendNow(lacking) // after a failure it only settles them
		}
	}
	if r.ctx.Err() != nil { // some may never be settled
		return nil
	}
	return chunks
}

func inParallel(calls [][]want, call func([]want)) {
	var all errgroup.Group
	all.SetLimit(stretchCallsAtOnce)
	for _, wants := range calls {
		all.Go(func() error {
			call(wants)
			return nil
		})
	}
	_ = all.Wait() // a call that fails has failed the run
}

// inPuts cuts chunks into runs that each fit in a put.
func inPuts(wants []want) (runs [][]want) {
	for len(wants) > 0 {
		count, size := 1, int(wants[0].Size)
		for ; count < min(len(wants), api.MaxBatchChunks) && size+int(wants[count].Size) <= putBytes; count++ {
			size += int(wants[count].Size)
		}
		runs, wants = append(runs, wants[:count:count]), wants[count:]
	}
	return runs
}

func readAll(ctx context.Context, read tree.Fetch, wants []want) error {
	pointers := make([]vault.Pointer, len(wants))
	for i, w := range wants {
		pointers[i] = w.Pointer
	}
	chunks, err := read(ctx, pointers)
	for i, plain := range chunks {
		wants[i].bytes = plain
	}
	return err
}
