package cleanup

import (
	"bytes"
	"context"
	"iter"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// Marking is an external sort: sets of bounded size are written out as runs, and runs are merged.
const (
	// maxTracers bounds the goroutines that read refsets, to leave cores for backups.
	maxTracers = 4
	// taskBytes is about how much a tracer takes at a time.
	taskBytes = 64 << 10
	// tracedPacks is the size at which a tracer's set becomes a run.
	tracedPacks = 64 << 10
	// mergedRuns of one level become one of the next, mergedPages at a time.
	mergedRuns  = 16
	mergedPages = 64
)

// lastPack is after every pack, since no cell has the highest number.
var lastPack = vault.PackID(bytes.Repeat([]byte{0xff}, len(vault.PackID{})))

// union is the marks of some backups, in runs that may overlap. A generation's
// grows when the generation gains a member, and is thrown away when it loses one.
type union struct {
	spool    *Spool
	lastLoss uint64 // the generation's, when the union was begun
	through  uint64 // it has the members that joined up to this log index
	unsaved  uint64 // how many pairs it has taken in since it was saved

	mu   sync.Mutex
	runs []*run
}

func (u *union) add(set refset.Set) error {
	if len(set) == 0 {
		return nil
	}
	r := u.spool.newRun(0)
	u.spool.add(r, set)
	for {
		alike := u.takeOrKeep(r)
		if alike == nil {
			return nil
		}
		r = u.spool.newRun(r.level + 1)
		if err := u.spool.merge(r, alike); err != nil {
			return err
		}
		u.spool.drop(func(old *run) bool { return slices.Contains(alike, old) })
	}
}

// takeOrKeep adds a run, unless it completes a level. Then it takes those runs out and returns them.
func (u *union) takeOrKeep(r *run) []*run {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.runs = append(u.runs, r)
	alike := slices.DeleteFunc(slices.Clone(u.runs), func(other *run) bool { return other.level != r.level })
	if len(alike) < mergedRuns {
		return nil
	}
	u.runs = slices.DeleteFunc(u.runs, func(other *run) bool { return other.level == r.level })
	return alike
}

func (s *Spool) merge(into *run, runs []*run) error {
	var starts []vault.PackID
	for _, r := range runs {
		for _, p := range r.pages {
			starts = append(starts, p.first)
		}
	}
	slices.SortFunc(starts, vault.PackID.Compare)
	for at := 0; at < len(starts); at += mergedPages {
		from, to, set := starts[at], lastPack, refset.Set{}
		if at+mergedPages < len(starts) {
			to = starts[at+mergedPages]
		}
		for _, r := range runs {
			for _, p := range r.within(from, to) {
				encoded, err := r.read(p)
				if err == nil {
					err = mergeWithin(set, encoded, from, to)
				}
				if err != nil {
					return err
				}
			}
		}
		s.add(into, set)
	}
	return nil
}

// trace adds encoded refsets, which it decodes in parallel. It adds the (root, pack) pairs that it read to work.
func (u *union) trace(ctx context.Context, roots iter.Seq[[]byte], work *atomic.Uint64) error {
	group, ctx := errgroup.WithContext(ctx)
	sets := make([]refset.Set, min(runtime.GOMAXPROCS(0), maxTracers))
	tasks := make(chan [][]byte)
	for i := range sets {
		sets[i] = refset.Set{}
		group.Go(func() error {
			for task := range tasks {
				if err := u.traceTask(sets[i], task, work); err != nil {
					return err
				}
			}
			return nil
		})
	}
	group.Go(func() error {
		defer close(tasks)
		return deal(ctx, roots, tasks)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	for _, set := range sets[1:] {
		sets[0].Merge(set)
	}
	return u.add(sets[0])
}

func (u *union) traceTask(set refset.Set, roots [][]byte, work *atomic.Uint64) error {
	pairs := uint64(0)
	for _, root := range roots {
		packs, err := set.MergeCounting(root)
		if err != nil {
			return vault.Errorf(vault.Damaged, "a backup's list of chunks is unreadable: %v", err)
		}
		pairs += uint64(packs)
	}
	if work.Add(pairs); len(set) < tracedPacks {
		return nil
	}
	defer clear(set)
	return u.add(set)
}

// deal hands out a copy of every root, or fails.
func deal(ctx context.Context, roots iter.Seq[[]byte], tasks chan<- [][]byte) error {
	var task [][]byte
	size := 0
	send := func() error {
		select {
		case tasks <- task:
			task, size = nil, 0
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	for root := range roots {
		task = append(task, bytes.Clone(root))
		if size += len(root); size >= taskBytes {
			if err := send(); err != nil {
				return err
			}
		}
	}
	return send()
}
