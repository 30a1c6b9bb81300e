package backup

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/fetch"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// maxParentBytes bounds the parent's plain nodes that wait to be kept or replaced. The walk is never further ahead of the tree.
const maxParentBytes = 8 << 20

// maxNotedLists bounds the memory of noteFragmentLists.
const maxNotedLists = 32 << 10

// parentNodes reads the parent's tree, and remembers which of its nodes the new one keeps. It is safe for concurrent use.
type parentNodes struct {
	run    *run
	root   vault.Pointer
	chunks fetch.Reader // has a route only after routed
	routed sync.Once

	mu    sync.Mutex
	nodes map[vault.ChunkKey]vault.Ref // all that were read, and some lists of fragments
	// open has those of them that have not been kept so far, if a Save may bring them.
	open      map[vault.ChunkKey]openNode
	openBytes int
}

type openNode struct {
	plain []byte
	order int // a node is read before those that it points to
}

func (p *parentNodes) init(r *run, root vault.Pointer) {
	p.run, p.root, p.nodes, p.open = r, root, map[vault.ChunkKey]vault.Ref{}, map[vault.ChunkKey]openNode{}
	p.chunks.Codec, p.chunks.Cache = r.Codec, r.Cache
}

// fetch is read, for nodes that the new tree may keep.
func (p *parentNodes) fetch(ctx context.Context, pointers []vault.Pointer) ([][]byte, error) {
	plains, err := p.read(ctx, pointers)
	if err != nil {
		return nil, err
	}
	saving := p.run.save.isTaking()
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, pointer := range pointers {
		if _, met := p.nodes[pointer.Key]; !met && saving && p.openBytes < maxParentBytes {
			p.open[pointer.Key], p.openBytes = openNode{plains[i], len(p.nodes)}, p.openBytes+len(plains[i])
		}
		p.nodes[pointer.Key] = pointer.Ref
	}
	return plains, nil
}

// noteFragmentLists lets a further name or copy of a file keep the lists of its split chunks. The index lacks those that a Save brought.
func (p *parentNodes) noteFragmentLists(extents []tree.Extent) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := 0; i < len(extents) && len(p.nodes) < maxNotedLists; i++ {
		if x := &extents[i]; x.IsSplit() {
			p.nodes[x.Key] = x.Ref
		}
	}
}

// read is a tree.Fetch. Whatever the cache lacks takes an upload under which to read it, but for the root.
func (p *parentNodes) read(ctx context.Context, pointers []vault.Pointer) (plains [][]byte, _ error) {
	for p.run.save.isTaking() && len(plains) < len(pointers) {
		pointer := &pointers[len(plains)]
		plain, found := p.chunks.Cached(pointer)
		if !found && *pointer == p.root {
			plain, found = p.askForRoot(ctx)
		}
		if !found {
			break
		}
		plains = append(plains, plain)
	}
	if len(plains) == len(pointers) {
		return plains, nil
	}
	u, err := p.run.needUpload()
	if err != nil {
		return nil, err
	}
	p.routed.Do(func() { p.chunks.Route, p.chunks.ID = u.route.With(floodRetry), u.id })
	rest, err := p.chunks.Tree(ctx, pointers[len(plains):])
	return append(plains, rest...), err
}

func (p *parentNodes) askForRoot(ctx context.Context) (plain []byte, found bool) {
	r := p.run
	again := r.hello.unopened.CloneVT()
	again.WithRoot = true
	reply, _ := call(ctx, r.hello, r.hello.route.With(remote.Brief), api.Hello, again) // an upload would say what is wrong
	plain, err := r.Codec.Open(nil, &p.root.Key, reply.GetParentRoot())
	if err == nil {
		r.Cache.Put(p.root.Key.ID(), reply.ParentRoot)
	}
	return plain, err == nil
}

// keep returns the ref of a node that has been read and is not shunned, or zero.
func (p *parentNodes) keep(key *vault.ChunkKey, shunned refset.Set) vault.Ref {
	p.mu.Lock()
	defer p.mu.Unlock()
	ref := p.nodes[*key]
	if shunned.Has(ref) {
		return vault.Ref{}
	}
	p.openBytes -= len(p.open[*key].plain)
	delete(p.open, *key)
	return ref
}

// hasNodes reports whether the parent is known to have more than a root.
func (p *parentNodes) hasNodes() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.nodes) > 1
}

// replaced returns the nodes that were read and not kept, as far as a Save has room.
func (p *parentNodes) replaced(limits api.SaveLimits) (plains [][]byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	room := limits.NodeBytes
	for _, n := range slices.SortedFunc(maps.Values(p.open), func(a, b openNode) int { return a.order - b.order }) {
		if len(n.plain) <= room && len(plains) < limits.Nodes {
			plains, room = append(plains, n.plain), room-len(n.plain)
		}
	}
	return plains
}
