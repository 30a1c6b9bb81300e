package backup

import (
	"context"
	"encoding/binary"
	"iter"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/fetch"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

const (
	// Having passed this many entries that are gone, the join seeks instead.
	maxEntriesPassed = 1024
	// A long file's earlier chunks are held in pages of this many, three pages at a time.
	pageExtents = 32 << 10
)

// parent is the source's previous backup, if any. It only saves work: whatever
// cannot be read of it is taken as absent.
type parent struct {
	chunks      fetch.Reader
	scanStarted time.Time
	coverage    *api.Coverage
	// distrusted marks a backup of paths by a program that missed writes through memory maps, and saved credentials.
	distrusted bool

	// These belong to the walk.
	reader *tree.Reader // nil when there is no more to read
	next   *tree.Entry

	mu    sync.Mutex
	nodes map[vault.ChunkKey]vault.Ref // the chunks of its tree that were read
}

func newParent(r *run, begun *api.BeginReply) *parent {
	p := &parent{}
	if root, err := vault.ParsePointer(begun.ParentManifest.GetRoot()); err == nil {
		p.chunks.Route, p.chunks.ID, p.chunks.Codec, p.chunks.Cache = r.upload.route.Queuing(floodPatience), r.upload.id, r.Codec, r.Cache
		p.scanStarted, p.nodes = time.Unix(0, begun.ParentManifest.ScanStarted), map[vault.ChunkKey]vault.Ref{}
		p.coverage = begun.ParentManifest.Coverage
		p.distrusted = p.coverage == nil && r.review != nil
		p.reader = tree.NewReader(r.ctx, root, p.fetch)
		p.advance()
	}
	return p
}

func (p *parent) fetch(ctx context.Context, pointers []vault.Pointer) ([][]byte, error) {
	plains, err := p.chunks.Tree(ctx, pointers)
	if err == nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		for _, pointer := range pointers {
			p.nodes[pointer.Key] = pointer.Ref
		}
	}
	return plains, err
}

// treeRef returns the ref of a chunk of the parent's tree, or zero.
func (p *parent) treeRef(key *vault.ChunkKey) vault.Ref {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.nodes[*key]
}

func (p *parent) advance() {
	var err error
	if p.next, err = p.reader.Next(); err != nil {
		p.reader = nil
	}
}

// find returns the parent's entry at path, or nil. Paths must come in order.
func (p *parent) find(path string) *tree.Entry {
	for passed := 0; p.next != nil; passed++ {
		order := tree.Compare(p.next.Path, path)
		if order > 0 {
			break
		}
		if passed == maxEntriesPassed && order < 0 {
			_ = p.reader.Seek(path) // Next repeats its error
		}
		found := p.next
		if p.advance(); order == 0 {
			return found
		}
	}
	return nil
}

// hadContents reports whether the folder that was just looked for held anything.
func (p *parent) hadContents(dir string) bool { return p.next != nil && tree.Within(p.next.Path, dir) }

// unchanged reports whether old's content can be taken for now's without reading it.
// A change in the same tick as the one before it leaves the stamps as they were, so
// old counts only if its tick was over when the parent began to read.
func (p *parent) unchanged(old *tree.Entry, now *source.Node) bool {
	return old != nil && !old.Torn && !p.distrusted && now.Unchanged(old) && source.Settled(old).Before(p.scanStarted)
}

// chunkSet finds chunks among some of a file's earlier extents.
type chunkSet struct {
	extents []tree.Extent
	end     int64 // where in the file they end
	once    sync.Once
	index   map[uint64]int32 // by the key's first bytes
}

func (s *chunkSet) find(key *vault.ChunkKey) vault.Ref {
	if s == nil {
		return vault.Ref{}
	}
	s.once.Do(func() {
		s.index = make(map[uint64]int32, len(s.extents))
		for i := range s.extents {
			s.index[binary.LittleEndian.Uint64(s.extents[i].Key[:])] = int32(i)
		}
	})
	if i, ok := s.index[binary.LittleEndian.Uint64(key[:])]; ok && s.extents[i].Key == *key {
		return s.extents[i].Ref
	}
	return vault.Ref{}
}

// nearby is the earlier chunks before, at and after a place in a file. One that
// has moved further is still found by the cluster's index.
type nearby [3]*chunkSet

func (n *nearby) find(key *vault.ChunkKey) vault.Ref {
	for _, i := range [...]int{1, 2, 0} {
		if ref := n[i].find(key); !ref.IsZero() {
			return ref
		}
	}
	return vault.Ref{}
}

// earlier follows a file's earlier version as the new one is read.
type earlier struct {
	pages nearby
	next  func() (tree.Content, error, bool) // nil once all is read
	stop  func()
}

func (p *parent) earlier(ctx context.Context, old *tree.Entry) (e earlier) {
	switch {
	case old == nil || len(old.Content.Extents) == 0:
	case old.Content.Level == 0:
		e.pages[1] = &chunkSet{extents: old.Content.Extents, end: old.Size}
	default:
		e.next, e.stop = iter.Pull2(old.Content.Parts(ctx, p.fetch))
		e.pages[1] = e.page(0)
		e.pages[2] = e.page(e.pages[1].end)
	}
	return e
}

// at returns the chunks around an offset, which must not go back.
func (e *earlier) at(offset int64) nearby {
	for e.next != nil && offset >= e.pages[1].end {
		e.pages = nearby{e.pages[1], e.pages[2], e.page(e.pages[2].end)}
	}
	return e.pages
}

func (e *earlier) page(start int64) *chunkSet {
	page := &chunkSet{end: start}
	for e.next != nil && len(page.extents) < pageExtents {
		part, err, ok := e.next()
		if err != nil || !ok {
			e.close()
		} else if part.Level == 0 {
			page.extents = append(page.extents, part.Extents...)
		}
	}
	for i := range page.extents {
		page.end += page.extents[i].Length
	}
	return page
}

func (e *earlier) close() {
	if e.next != nil {
		e.stop()
		e.next = nil
	}
}
