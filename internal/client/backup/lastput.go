package backup

import (
	"sync"

	"github.com/lockvault/lockvault/internal/base/buf"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// lastTreeBytes is the room that the last put has for the tree's chunks, beside what is left of the files'.
const lastTreeBytes = 1 << 20

// lastPut holds back the chunks that fill no put when the walk ends, under draft refs. The nodes that point to
// them become drafts, which the gateway completes and stores in the same pack. Otherwise each level of
// the tree would wait for the one below, and make a tiny pack of its own.
type lastPut struct {
	run *run

	mu     sync.Mutex // guards this group until taking is false for good
	taking bool
	wants  []want
	buffer *buf.Buffer
	sealed []byte // in buffer
	nodes  drafts

	// known is nil until it has been sent. It belongs to whichever goroutine adds to the tree.
	known *tree.Completion
}

// open is called when the walk has ended.
func (l *lastPut) open() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.taking = true
}

func (l *lastPut) isTaking() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.taking
}

// take copies sealed chunks and settles them, if it is open and has room for all.
func (l *lastPut) take(wants []want) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	room := min(max(putBytes, totalBytes(wants))+lastTreeBytes, api.MaxBatchBytes-api.MaxDraftBytes)
	if l.buffer != nil {
		room = len(l.buffer.Bytes)
	}
	if !l.taking || len(l.sealed)+totalBytes(wants) > room || l.slots()+len(wants) > api.MaxBatchChunks {
		return false
	}
	if l.buffer == nil {
		l.buffer = buf.Take(room)
		l.sealed = l.buffer.Bytes[:0]
	}
	for _, w := range wants {
		start := len(l.sealed)
		l.sealed = append(l.sealed, w.bytes...)
		w.Ref = tree.DraftRef(len(l.wants))
		l.wants = append(l.wants, want{w.pending, l.sealed[start:]})
		w.settled.Done()
	}
	return true
}

func (l *lastPut) slots() int { return len(l.wants) + len(l.nodes.plain) }

// keep points to a draft, if the put is yet to be sent and has room for it.
func (l *lastPut) keep(draft []byte, into *vault.Pointer) bool {
	key := l.run.Codec.Key(draft)
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.taking && l.nodes.keep(key, draft, into, api.MaxBatchChunks-len(l.wants), api.MaxDraftBytes)
}

// holds reports whether it has given out any draft ref.
func (l *lastPut) holds() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.wants) > 0
}

// addDraft is tree.Store's Add. A draft that does not fit sends the put off early, and is then completed here.
func (l *lastPut) addDraft(draft []byte, into *vault.Pointer) error {
	if l.keep(draft, into) {
		return nil
	}
	if err := l.send(false); err != nil {
		return err
	}
	plain, err := l.known.Complete(draft)
	if err != nil {
		return err
	}
	return l.run.treeStore.addComplete(plain, into)
}

// finish stores all that the root points to. It returns the complete root, and its ref if it was stored too.
func (l *lastPut) finish(root []byte) (plain []byte, ref vault.Ref, err error) {
	if !l.holds() || !tree.IsDraft(root) {
		return root, ref, nil
	}
	var drafted vault.Pointer
	kept := l.keep(root, &drafted)
	if err := l.send(kept); err != nil {
		return nil, ref, err
	}
	if kept {
		ref = l.known.Nodes[drafted.Ref.Slot].Ref
	}
	plain, err = l.known.Complete(root)
	return plain, ref, err
}

// send makes the put, once, and learns what each draft ref stands for. A root that the gateway did not store is left to the commit.
func (l *lastPut) send(endsWithRoot bool) error {
	if l.known != nil {
		return nil
	}
	l.mu.Lock()
	l.taking = false
	l.mu.Unlock()
	request := putRequest(l.sealed, l.wants)
	request.Drafts = l.nodes.plain
	refs, err := l.run.sender.store(request, l.wants)
	if err != nil {
		return err
	}
	l.run.release(l.buffer)
	l.known = &tree.Completion{Chunks: refs[:len(l.wants)], Nodes: make([]vault.Pointer, len(request.Drafts))}
	if refs = refs[len(l.wants):]; len(refs) > 0 {
		return l.noteStored(request.Drafts, refs)
	}
	if endsWithRoot {
		request.Drafts = request.Drafts[:len(request.Drafts)-1]
	}
	return l.run.treeStore.addAll(request.Drafts, l.known) // another upload had stored one of the chunks first
}

// noteStored completes the drafts as the gateway did, for their keys and for the next backup to read.
func (l *lastPut) noteStored(drafts [][]byte, refs []vault.Ref) error {
	for i, draft := range drafts {
		plain, err := l.known.Complete(draft)
		if err != nil {
			return err
		}
		node := &l.known.Nodes[i]
		*node = vault.Pointer{Ref: refs[i], Key: l.run.Codec.Key(plain), Size: uint32(len(plain))}
		sealed := l.run.Codec.SealRoot(&node.Key, plain)
		if !tree.IsFragmentList(plain) {
			l.run.Cache.Put(node.Key.ID(), sealed)
		}
		l.run.sender.count(len(plain), len(sealed))
	}
	return nil
}
