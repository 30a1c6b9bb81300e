package tree

import (
	"context"
	"math"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// A survey has at most this many goroutines besides its caller's.
const surveyWorkers = 8

// Summary is what a tree holds.
type Summary struct {
	// Refs is exactly what the tree reaches, its own chunks included (R2).
	Refs refset.Set
	// Files counts the entries that are not folders.
	Files uint64
	// LogicalBytes is the sum of the regular files' sizes.
	LogicalBytes uint64
}

// Survey reads and checks a whole tree. A zero root ref is left out of Refs.
func Survey(ctx context.Context, root vault.Pointer, fetch Fetch) (Summary, error) {
	top, err := loadRoot(ctx, fetch, root)
	if err != nil {
		return Summary{}, err
	}
	s := &survey{fetch: fetch, summary: Summary{Refs: refset.Of(root.Ref)}}
	s.workers.SetLimit(surveyWorkers)
	whole, err := s.node(ctx, top)
	if failed := s.workers.Wait(); err == nil {
		err = failed
	}
	if err != nil {
		return Summary{}, err
	}
	if err := (position{}).admits(whole.first); err != nil {
		return Summary{}, damaged(err)
	}
	return s.summary, nil
}

type survey struct {
	fetch   Fetch
	workers errgroup.Group

	mu      sync.Mutex // guards the rest
	summary Summary
	// Files share nodes of extents. Reading each once keeps the work in
	// proportion to the stored bytes.
	seen map[seenNode]bool
}

type seenNode struct {
	Extent
	level int
}

// span is the first and the last entry under a node.
type span struct{ first, last position }

// spread runs work on a free worker, or else at once.
func (s *survey) spread(work func() error) error {
	if s.workers.TryGo(work) {
		return nil
	}
	return work()
}

func (s *survey) node(ctx context.Context, n *node) (span, error) {
	if n.level == 0 {
		return span{n.entries[0].position(), n.last()}, s.leaf(ctx, n.entries)
	}
	s.mu.Lock()
	for i := range n.children {
		s.summary.Refs.Add(n.children[i].pointer.Ref)
	}
	s.mu.Unlock()

	// Only the lowest inner nodes spread their work, which bounds the goroutines at any depth.
	spans := make([]span, len(n.children))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(1)
	if n.level == 1 {
		group.SetLimit(surveyWorkers)
	}
	for at := 0; at < len(n.children) && groupCtx.Err() == nil; {
		children, into := nextChildren(n.children[at:]), spans[at:]
		at += len(children)
		group.Go(func() error { return s.children(ctx, children, n.level, into) })
	}
	if err := group.Wait(); err != nil {
		return span{}, err
	}
	if err := ctx.Err(); err != nil {
		return span{}, err
	}
	for i := 1; i < len(spans); i++ {
		if err := spans[i-1].last.admits(spans[i].first); err != nil {
			return span{}, damaged(err)
		}
	}
	return span{spans[0].first, spans[len(spans)-1].last}, nil
}

func (s *survey) children(ctx context.Context, children []child, parentLevel int, into []span) error {
	nodes, err := loadChildren(ctx, s.fetch, children, parentLevel)
	for i := 0; i < len(nodes) && err == nil; i++ {
		into[i], err = s.node(ctx, nodes[i])
	}
	return err
}

func (s *survey) leaf(ctx context.Context, entries []Entry) error {
	var long []Content
	overflow := false
	s.mu.Lock()
	for i := range entries {
		e := &entries[i]
		if e.Kind != Dir {
			s.summary.Files++
		}
		s.summary.LogicalBytes += uint64(e.Size)
		overflow = overflow || s.summary.LogicalBytes > math.MaxInt64
		if unread := s.add(e.Content); len(unread.Extents) > 0 {
			long = append(long, unread)
		}
	}
	s.mu.Unlock()
	if overflow {
		return damaged(errContent)
	}
	for _, c := range long {
		if err := s.content(ctx, c); err != nil {
			return err
		}
	}
	return nil
}

// add notes c's refs, and returns its nodes that nobody has read yet. s.mu is held.
func (s *survey) add(c Content) Content {
	unread := Content{Level: c.Level}
	addRefs(s.summary.Refs, c.Extents)
	for i := 0; c.Level > 0 && i < len(c.Extents); i++ {
		if s.seen == nil {
			s.seen = map[seenNode]bool{}
		}
		if key := (seenNode{c.Extents[i], c.Level}); !s.seen[key] {
			s.seen[key] = true
			unread.Extents = append(unread.Extents, c.Extents[i])
		}
	}
	return unread
}

func addRefs(to refset.Set, extents []Extent) {
	for i := 0; i < len(extents); {
		if extents[i].IsHole() {
			i++
			continue
		}
		// Neighbours mostly share a pack, which is then looked up once.
		pack := extents[i].Ref.Pack
		slots := to[pack]
		for ; i < len(extents) && extents[i].Ref.Pack == pack && !extents[i].IsHole(); i++ {
			slots = slots.With(extents[i].Ref.Slot)
		}
		to[pack] = slots
	}
}

// content reads the nodes that c points to, and all under them.
func (s *survey) content(ctx context.Context, c Content) error {
	for rest := c.Extents; len(rest) > 0; {
		list := nextExtents(rest)
		rest = rest[len(list):]
		err := s.spread(func() error {
			parts, err := loadExtents(ctx, s.fetch, list, c.Level)
			for i := 0; i < len(parts) && err == nil; i++ {
				s.mu.Lock()
				unread := s.add(parts[i])
				s.mu.Unlock()
				err = s.content(ctx, unread)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
