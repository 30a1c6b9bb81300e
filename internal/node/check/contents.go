package check

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/guard"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
)

// Limits of one read. With sourcesAtOnce they bound a check's memory.
const (
	readChunks = 1024
	readBytes  = 1 << 20
	// spareReads run beside those of the backups, so that a few large ones use many cores.
	spareReads = 16
)

type mender = func(context.Context, []vault.Pointer) (bad, misnamed refset.Set, err error)

// contents opens each stored chunk once with the key that a tree holds for it.
// That finds wrong bytes even under good checksums, and has them mended.
type contents struct {
	*service
	mend mender // for files' chunks
	// suspect chunks are mended even if they open.
	suspect refset.Set

	spare atomic.Int32 // reads

	mu    sync.Mutex
	taken refset.Set
	marks marks
	faults
}

// open opens those of a backup's chunks that no other has taken. What is wrong
// with its key or its tree is left for inspect to report.
func (c *contents) open(ctx context.Context, b *catalog.Backup) error {
	err := c.openTree(ctx, b, c.trees)
	if vault.Transient(err) {
		if b, err = c.current(ctx, b.ID()); b != nil {
			err = c.openTree(ctx, b, new(tree.Memo)) // the nodes that were read may have chunks that were not
		}
	}
	if vault.Transient(err) {
		return err
	}
	return nil
}

func (c *contents) openTree(ctx context.Context, b *catalog.Backup, trees *tree.Memo) (err error) {
	root, err := c.rootOf(ctx, b)
	if err != nil {
		return err
	}
	var beside errgroup.Group
	// Theirs comes first: it may be an outage, which a damaged tree must not hide.
	defer func() { err = cmp.Or(beside.Wait(), err) }()
	var pointers []vault.Pointer
	size := 0
	_, err = trees.Survey(ctx, root, c.fetchTree, func(extents []tree.Extent) error {
		for _, extent := range extents {
			if extent.IsHole() {
				continue
			}
			if pointers, size = append(pointers, extent.Pointer), size+int(extent.Size); len(pointers) < readChunks && size < readBytes {
				continue
			}
			if err := c.openSoon(ctx, &beside, pointers); err != nil {
				return err
			}
			pointers, size = nil, 0
		}
		return nil
	})
	// Even of a damaged tree, since no other backup will look at the nodes that were sound.
	return cmp.Or(c.openChunks(ctx, pointers), err)
}

// openSoon opens the chunks on the group if a spare read is free, and otherwise at once.
func (c *contents) openSoon(ctx context.Context, beside *errgroup.Group, pointers []vault.Pointer) error {
	if c.spare.Add(1) > spareReads {
		c.spare.Add(-1)
		return c.openChunks(ctx, pointers)
	}
	beside.Go(guard.Work(func() error {
		defer c.spare.Add(-1)
		return c.openChunks(ctx, pointers)
	}))
	return nil
}

func (c *contents) openChunks(ctx context.Context, pointers []vault.Pointer) error {
	var own []vault.Pointer
	c.mu.Lock()
	for _, p := range pointers {
		if c.marks.differs(&p) {
			c.disputed.Add(p.Ref)
		}
		if !c.taken.Has(p.Ref) {
			c.taken.Add(p.Ref)
			own = append(own, p)
		}
	}
	c.mu.Unlock()
	err := c.examine(ctx, own, c.mend)
	if err != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, p := range own {
			c.taken.Subtract(refset.Of(p.Ref))
		}
	}
	return err
}

// fetchTree mends a tree's own chunks as it meets them, since the walk cannot go on without them.
func (c *contents) fetchTree(ctx context.Context, pointers []vault.Pointer) ([][]byte, error) {
	plains, err := c.Chunks(ctx, pointers)
	if vault.KindOf(err) != vault.Damaged && !slices.ContainsFunc(pointers, c.suspects) {
		return plains, err
	}
	if err := c.examine(ctx, pointers, c.mendNodes); err != nil {
		return nil, err
	}
	return c.Chunks(ctx, pointers)
}

func (c *contents) suspects(p vault.Pointer) bool { return c.suspect.Has(p.Ref) }

// examine mends what it can of the chunks that are wrong, and notes the rest.
func (c *contents) examine(ctx context.Context, pointers []vault.Pointer, mend mender) error {
	var wrong, others []vault.Pointer
	for _, p := range pointers {
		if c.suspects(p) {
			wrong = append(wrong, p)
		} else {
			others = append(others, p)
		}
	}
	if err := c.sift(ctx, others, &wrong); err != nil || len(wrong) == 0 {
		return err
	}
	bad, misnamed, err := mend(ctx, wrong)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range wrong {
		c.lost.Subtract(refset.Of(p.Ref))
	}
	c.lost.Merge(bad)
	c.disputed.Merge(misnamed)
	return nil
}

// sift halves a read that fails until it has found each wrong chunk.
func (c *contents) sift(ctx context.Context, pointers []vault.Pointer, wrong *[]vault.Pointer) error {
	if len(pointers) == 0 {
		return nil
	}
	if _, err := c.Chunks(ctx, pointers); vault.KindOf(err) != vault.Damaged {
		return err
	}
	if len(pointers) == 1 {
		*wrong = append(*wrong, pointers[0])
		return nil
	}
	if err := c.sift(ctx, pointers[:len(pointers)/2], wrong); err != nil {
		return err
	}
	return c.sift(ctx, pointers[len(pointers)/2:], wrong)
}

func (s *service) mend(ctx context.Context, pointers []vault.Pointer) (bad, misnamed refset.Set, err error) {
	return s.Repair.Mend(ctx, pointers, s.opens)
}

func (s *service) mendNodes(ctx context.Context, pointers []vault.Pointer) (bad, misnamed refset.Set, err error) {
	return s.Repair.MendNodes(ctx, pointers, s.opens)
}

func (s *service) opens(p *vault.Pointer, sealed []byte) bool {
	_, err := s.Codec.Open(nil, &p.Key, sealed)
	return err == nil
}
