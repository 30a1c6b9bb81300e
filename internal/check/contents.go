package check

import (
	"context"
	"sync"

	"github.com/lockvault/lockvault/internal/catalog"
	"github.com/lockvault/lockvault/internal/refset"
	"github.com/lockvault/lockvault/internal/tree"
	"github.com/lockvault/lockvault/internal/vault"
)

// Limits of one read. With backupsAtOnce they bound a check's memory.
const (
	readChunks = 1024
	readBytes  = 1 << 20
)

// contents opens each stored chunk once with the key that a tree holds for it.
// That finds wrong bytes even under good checksums.
type contents struct {
	*service
	mu         sync.Mutex
	taken, bad refset.Set
}

// open opens those of a backup's chunks that no other has taken. What is wrong
// with its key or its tree is left for inspect to report.
func (c *contents) open(ctx context.Context, b *catalog.Backup) error {
	err := c.openTree(ctx, b)
	if vault.Transient(err) {
		if b, err = c.current(ctx, b.ID()); b != nil {
			err = c.openTree(ctx, b)
		}
	}
	if vault.Transient(err) {
		return err
	}
	return nil
}

func (c *contents) openTree(ctx context.Context, b *catalog.Backup) error {
	root, err := c.rootOf(ctx, b)
	if err != nil {
		return err
	}
	var pointers []vault.Pointer
	size := 0
	for entry, err := range tree.NewReader(ctx, root, c.Trees).Under("") {
		if err != nil {
			return err
		}
		for extent, err := range entry.Content.All(ctx, c.Trees) {
			if err != nil {
				return err
			}
			if extent.IsHole() {
				continue
			}
			if pointers, size = append(pointers, extent.Pointer), size+int(extent.Size); len(pointers) < readChunks && size < readBytes {
				continue
			}
			if err := c.openChunks(ctx, pointers); err != nil {
				return err
			}
			pointers, size = pointers[:0], 0
		}
	}
	return c.openChunks(ctx, pointers)
}

func (c *contents) openChunks(ctx context.Context, pointers []vault.Pointer) error {
	var own []vault.Pointer
	c.mu.Lock()
	for _, p := range pointers {
		if !c.taken.Has(p.Ref) {
			c.taken.Add(p.Ref)
			own = append(own, p)
		}
	}
	c.mu.Unlock()
	err := c.sift(ctx, own)
	if err != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, p := range own {
			c.taken.Subtract(refset.Of(p.Ref))
		}
	}
	return err
}

// sift halves a read that fails until it has found each bad chunk.
func (c *contents) sift(ctx context.Context, pointers []vault.Pointer) error {
	if len(pointers) == 0 {
		return nil
	}
	if _, err := c.Trees(ctx, pointers); vault.KindOf(err) != vault.Damaged {
		return err
	}
	if len(pointers) == 1 {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.bad.Add(pointers[0].Ref)
		return nil
	}
	if err := c.sift(ctx, pointers[:len(pointers)/2]); err != nil {
		return err
	}
	return c.sift(ctx, pointers[len(pointers)/2:])
}
