package backup

import (
	"sync"

	"github.com/lockvault/lockvault/internal/base/buf"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A backup of files opens no upload at first. It keeps its new chunks and its tree's new nodes under draft refs, and sends them
// in one Save. If they outgrow that, it opens an upload, stores what it has kept through that, and carries on.

// blindShare says how much of a Save's room a client fills. It sends those chunks without asking whether the cluster has them.
const blindShare = 2

// save is what a Save is to bring. The zero value takes nothing.
type save struct {
	run    *run
	limits api.SaveLimits

	mu         sync.Mutex // guards this group until taking is false for good
	taking     bool
	wants      []want
	plainBytes int
	sealed     []byte      // the wants', end to end
	buffer     *buf.Buffer // holds the first of them
	nodes      drafts

	// known is nil until all that it kept has been stored through an upload. It belongs to whichever goroutine adds to the tree.
	known *tree.Completion
}

func (s *save) hasRoomFor(wants []want) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.fits(wants)
}

// fits is hasRoomFor under the lock.
func (s *save) fits(wants []want) bool {
	return s.taking && len(s.wants)+len(wants) <= s.limits.Chunks && s.plainBytes+totalBytes(wants) <= s.limits.Bytes/blindShare
}

// take seals plain chunks and settles them, if it has room for all. It splits none.
func (s *save) take(wants []want) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.fits(wants) {
		return false
	}
	size := totalBytes(wants)
	if len(wants) == 0 {
		return true
	}
	buffer, sealed := s.run.seal(wants)
	if s.buffer == nil {
		s.buffer, s.sealed = buffer, sealed
	} else {
		s.sealed = append(s.sealed, sealed...)
		s.run.release(buffer)
	}
	s.plainBytes += size
	for _, w := range wants {
		w.Ref = tree.DraftRef(len(s.wants))
		s.wants = append(s.wants, w) // only the length of its bytes counts from now on
		w.settled.Done()
	}
	return true
}

// keep is tree.Store's Add for a node that the parent lacks. It reports whether there was room.
func (s *save) keep(key vault.ChunkKey, plain []byte, into *vault.Pointer) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.taking && s.nodes.keep(key, plain, into, s.limits.Nodes, s.limits.NodeBytes)
}

func (s *save) isTaking() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.taking
}

func (s *save) stopTaking() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taking = false
}

// holds reports whether it has given out any draft ref.
func (s *save) holds() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.wants)+len(s.nodes.plain) > 0
}

// complete fills in a node's draft refs, once the backup has an upload. The first call stores all that they stand for.
func (s *save) complete(plain []byte) ([]byte, error) {
	if !s.holds() || !tree.IsDraft(plain) {
		return plain, nil
	}
	if s.known == nil {
		refs, err := s.storeChunks()
		if err != nil {
			return nil, err
		}
		s.known = &tree.Completion{Chunks: refs, Nodes: make([]vault.Pointer, len(s.nodes.plain))}
		if err := s.run.treeStore.addAll(s.nodes.plain, s.known); err != nil {
			return nil, err
		}
	}
	return s.known.Complete(plain)
}

func (s *save) storeChunks() (refs []vault.Ref, err error) {
	if refs, err = s.run.sender.lookUp(s.wants); err != nil {
		return nil, err
	}
	refs = append(refs, make([]vault.Ref, len(s.wants)-len(refs))...)
	var lacking []want
	var sealed []byte
	rest := s.sealed
	for i, w := range s.wants {
		if refs[i].IsZero() {
			lacking, sealed = append(lacking, w), append(sealed, rest[:len(w.bytes)]...)
		}
		rest = rest[len(w.bytes):]
	}
	if len(lacking) == 0 {
		return refs, nil
	}
	stored, err := s.run.sender.store(putRequest(sealed, lacking), lacking)
	for i := 0; i < len(refs) && err == nil; i++ {
		if refs[i].IsZero() {
			refs[i], stored = stored[0], stored[1:]
		}
	}
	return refs, err
}

// send makes the Save.
func (s *save) send(manifest *api.Manifest, root []byte) (*api.CommitReply, error) {
	r := s.run
	request := &api.SaveRequest{
		Begin: r.hello.unopened, CutOff: r.begun.CutOff, Parent: r.begun.Parent, RootVoucher: r.begun.RootVoucher,
		Manifest: manifest, Incomplete: r.incomplete(), AllowEmpty: r.AllowEmpty, Deserted: r.deserted,
	}
	if s.holds() || !r.parent.isRoot(r.Codec.Key(root)) {
		request.Tree, request.Nodes = root, s.nodes.plain
	}
	if len(s.wants) > 0 {
		request.Chunks = putRequest(s.sealed, s.wants)
	}
	// Otherwise the gateway has the whole tree, and too little is new for it to look into the parent's.
	if request.Tree != nil && (r.parent.hasNodes() || len(s.wants) >= policy.LeastFiles) {
		request.Replaced = r.parent.replaced(s.limits)
	}
	reply, err := conclude(r.interrupt, r.hello, api.Save, request, &request.Ticket)
	treeBytes := len(request.Tree) + s.nodes.bytes
	if r.sender.count(0, len(s.sealed)+treeBytes+api.TotalBytes(request.Replaced)); err != nil {
		s.buffer = nil // a call that was given up may still read it
		return nil, err
	}
	fresh := treeBytes
	for i, w := range s.wants {
		if known := reply.GetKnown(); i >= len(known) || !known[i] {
			fresh += int(w.Size)
		}
	}
	r.sender.count(fresh, 0)
	sealedNodes := reply.GetSealedNodes()
	for i := range min(len(sealedNodes), len(s.nodes.plain)) {
		if tree.IsFragmentList(s.nodes.plain[i]) {
			sealedNodes[i] = nil
		}
	}
	r.cacheNodes(reply.GetNodeKeys(), sealedNodes...)
	r.cacheNodes(reply.GetRootKey(), reply.GetSealedRoot())
	return reply, nil
}

// cacheNodes keeps sealed nodes for the next backup. Their keys lie end to end.
func (r *run) cacheNodes(keys []byte, sealed ...[]byte) {
	const keySize = len(vault.ChunkKey{})
	for i := 0; i < len(sealed) && len(keys) == keySize*len(sealed); i++ {
		if len(sealed[i]) > 0 {
			r.Cache.Put((*vault.ChunkKey)(keys[i*keySize:]).ID(), sealed[i])
		}
	}
}
