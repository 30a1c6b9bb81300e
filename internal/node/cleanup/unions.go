package cleanup

import (
	"bytes"
	"context"
	"iter"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

const (
	// partBytes is about the size of each encoded piece of marks.
	partBytes = 128 << 10
	// maxTracers bounds the goroutines that read refsets, to leave cores for backups.
	maxTracers = 4
	// taskBytes is about how much a tracer takes at a time.
	taskBytes = 64 << 10
	// maxAdditions is how often a union grows before its parts are merged again.
	maxAdditions = 16
)

// Marks holds encoded refsets, which may overlap, by the cell of their packs.
// Encoded, they are small to keep and ready to send.
type Marks map[vault.CellID][][]byte

func encodeMarks(set refset.Set) Marks {
	m := Marks{}
	for cell, share := range set.ByCell() {
		m[cell] = share.EncodeParts(partBytes)
	}
	return m
}

func (m Marks) add(o Marks) {
	for cell, parts := range o {
		m[cell] = append(m[cell], parts...)
	}
}

// merge removes the overlap.
func (m Marks) merge() error {
	for cell, parts := range m {
		set := refset.Set{}
		for _, part := range parts {
			if err := set.MergeEncoded(part); err != nil {
				return err
			}
		}
		m[cell] = set.EncodeParts(partBytes)
	}
	return nil
}

// union is the marks of one generation's backups. It grows when the generation
// gains a member, and is thrown away when it loses one.
type union struct {
	marks     Marks
	lastLoss  uint64 // the generation's, when the union was begun
	through   uint64 // it has the members that joined up to this log index
	additions int
}

// Unions holds a union for each generation.
type Unions map[uint32]*union

func (u *union) grow(gained refset.Set) error {
	if len(gained) == 0 {
		return nil
	}
	u.marks.add(encodeMarks(gained))
	if u.additions++; u.additions < maxAdditions {
		return nil
	}
	u.additions = 0
	return u.marks.merge()
}

// tally ORs encoded refsets together, and counts the (root, pack) pairs in them.
type tally struct {
	set   refset.Set
	pairs uint64
}

func (t *tally) add(encoded []byte) error {
	return refset.Walk(encoded, func(pack vault.PackID, slots refset.Slots) {
		t.set[pack] = t.set[pack].Or(slots)
		t.pairs++
	})
}

// trace returns the union of encoded refsets, which it decodes in parallel. It adds the pairs that it read to work.
func trace(ctx context.Context, roots iter.Seq[[]byte], work *atomic.Uint64) (refset.Set, error) {
	group, ctx := errgroup.WithContext(ctx)
	tallies := make([]tally, min(runtime.GOMAXPROCS(0), maxTracers))
	tasks := make(chan [][]byte)
	for i := range tallies {
		tallies[i].set = refset.Set{}
		group.Go(func() error {
			for task := range tasks {
				for _, root := range task {
					if err := tallies[i].add(root); err != nil {
						return vault.Errorf(vault.Damaged, "a backup's list of chunks is unreadable: %v", err)
					}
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
		return nil, err
	}
	all := tallies[0].set
	for i, t := range tallies {
		if i > 0 {
			all.Merge(t.set)
		}
		work.Add(t.pairs)
	}
	return all, nil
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
