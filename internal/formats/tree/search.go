package tree

import (
	"context"
	"crypto/sha256"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// A Searcher remembers this many leaves, and this many roots and inner nodes. Each takes about 130 bytes.
const rememberedLeaves, rememberedInner = 1 << 19, 1 << 18

// Searcher searches whole trees for entries. It remembers the subtrees in which a query found nothing,
// so a tree costs only the nodes that it shares with none searched before, and a search that was stopped is not lost.
// It keeps no path. It is safe for concurrent use.
type Searcher struct {
	// The many leaves are kept apart, so that they do not push out the nodes which stand for them.
	leaves, inner *lru.Cache[searchKey, struct{}]
}

// searchKey is a hash of a query's ID and a node's pointer.
type searchKey [16]byte

// Query says which entries a search is for.
type Query struct {
	// ID must differ between any two queries whose Matches differ.
	ID      [sha256.Size]byte
	Matches func(*Entry) bool
}

func (q Query) keyOf(node vault.Pointer) searchKey {
	sum := sha256.Sum256(node.Append(q.ID[:]))
	return searchKey(sum[:])
}

// NewSearcher returns a Searcher that remembers nothing.
func NewSearcher() *Searcher {
	leaves, _ := lru.New[searchKey, struct{}](rememberedLeaves) // it fails only for a size that is not positive
	inner, _ := lru.New[searchKey, struct{}](rememberedInner)
	return &Searcher{leaves, inner}
}

// Search gives visit each path of a reader's tree that matches, in order. It stops at the first error.
func (s *Searcher) Search(ctx context.Context, of *Reader, query Query, visit func(path string) error) error {
	key := query.keyOf(of.root)
	if _, empty := s.inner.Get(key); empty {
		return nil
	}
	root, err := loadRoot(ctx, of.fetch, of.root)
	if err != nil {
		return err
	}
	found, err := (&search{s, query, of.fetch, visit}).under(ctx, root)
	if err == nil && !found {
		s.inner.Add(key, struct{}{})
	}
	return err
}

// search is one call of Search.
type search struct {
	*Searcher
	Query
	fetch Fetch
	visit func(path string) error
}

// under searches a node's subtree, and reports whether anything in it matches.
func (s *search) under(ctx context.Context, n *node) (found bool, _ error) {
	if ctx.Err() != nil {
		return false, vault.Rekind(vault.Unavailable, context.Cause(ctx))
	}
	for i := range n.entries {
		if entry := &n.entries[i]; s.Matches(entry) {
			found = true
			if err := s.visit(entry.Path); err != nil {
				return false, err
			}
		}
	}
	remembered := s.inner
	if n.level == 1 {
		remembered = s.leaves
	}
	unread := slices.DeleteFunc(n.children, func(c child) bool {
		_, empty := remembered.Get(s.keyOf(c.pointer))
		return empty
	})
	for len(unread) > 0 {
		some := nextChildren(unread)
		unread = unread[len(some):]
		nodes, err := loadChildren(ctx, s.fetch, some, n.level)
		if err != nil {
			return false, err
		}
		for i, below := range nodes {
			foundBelow, err := s.under(ctx, below)
			if err != nil {
				return false, err
			}
			if !foundBelow {
				remembered.Add(s.keyOf(some[i].pointer), struct{}{})
			}
			found = found || foundBelow
		}
	}
	return found, nil
}
