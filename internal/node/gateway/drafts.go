package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/node/commit"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/packs"
)

func checkDrafts(request *api.PutRequest) error {
	total := request.StoredBytes()
	if len(request.Lengths)+len(request.Drafts) > api.MaxBatchChunks || total > api.MaxBatchBytes || total-len(request.Sealed) > api.MaxDraftBytes ||
		slices.ContainsFunc(request.Drafts, func(draft []byte) bool { return len(draft) > api.MaxSaveTreeBytes }) {
		return vault.Errorf(vault.Invalid, "a put holds up to %d chunks and drafts, and %d bytes, of which %d may be drafts of up to %d each",
			api.MaxBatchChunks, api.MaxBatchBytes, api.MaxDraftBytes, api.MaxSaveTreeBytes)
	}
	return nil
}

// storeWithDrafts is store for one pack, of the chunks at some places and then the drafts, completed. Those join the put's chunks,
// so it is still the commit that checks what they point to (R2, R4). It returns the ref that they take each of those to have.
func (p *putting) storeWithDrafts(ctx context.Context, places []int, drafts [][]byte, offerFirst bool) (assumed []vault.Ref, err error) {
	id, sent := p.newPack(p.how, pick(p.chunks, places, whole)), len(p.chunks)
	for slot, at := range places {
		p.own[at] = vault.Ref{Pack: id, Slot: uint16(slot)}
	}
	early := offered{at: time.Now()}
	if offerFirst {
		early = p.offer(ctx, places)
	}
	for at := range sent {
		assumed = append(assumed, cmp.Or(p.refs[at], p.own[at]))
	}
	var pending *packs.Pending
	if err = p.addDrafts(drafts, assumed, vault.Ref{Pack: id, Slot: uint16(len(places))}); err == nil {
		places = append(slices.Clip(places), p.placesWhere(func(at int) bool { return at >= sent })...)
		pending, err = p.Packs.AppendAs(id, pick(p.chunks, places, whole))
	}
	if err != nil {
		p.withdraw(ctx, early)
		return nil, vault.NoEffect(err)
	}
	p.offer(ctx, places[len(early.places):])
	return append(assumed, p.own[sent:]...), p.await(ctx, pending, offered{places, make([]vault.Ref, len(places)), early.at})
}

// addDrafts completes drafts, and gives them the slots from next on.
func (p *putting) addDrafts(drafts [][]byte, chunkRefs []vault.Ref, next vault.Ref) error {
	known := tree.Completion{Chunks: chunkRefs}
	for _, draft := range drafts {
		plain, err := known.Complete(draft)
		if err != nil {
			return vault.Rekind(vault.Invalid, err)
		}
		node := vault.Pointer{Ref: next, Key: p.codec.Key(plain), Size: uint32(len(plain))}
		known.Nodes = append(known.Nodes, node)
		p.chunks = append(p.chunks, pack.Chunk{ID: node.Key.ID(), Sealed: p.codec.SealRoot(&node.Key, plain)})
		p.own, p.refs = append(p.own, next), append(p.refs, vault.Ref{})
		next.Slot++
	}
	return nil
}

// draft is a Save's new nodes. It is a commit.Drafts.
type draft struct {
	*tree.Draft
	codec *chunk.Codec
	// These are as it was last completed.
	sealed   []pack.Chunk
	pointers []vault.Pointer
}

func (d *draft) Complete(chunks, nodes []vault.Ref) (commit.Completed, error) {
	done, err := d.Draft.Complete(chunks, nodes, d.codec.Key)
	if err != nil {
		return commit.Completed{}, err
	}
	d.sealed, d.pointers = make([]pack.Chunk, len(done.Plain)), done.Pointers
	for i, plain := range done.Plain {
		d.sealed[i].Sealed = d.codec.SealRoot(&d.pointers[i].Key, plain)
	}
	return commit.Completed{Nodes: d.sealed, Root: d.pointers[d.Len()-1], Repeats: done.Repeats}, nil
}

// tell adds the stored nodes to a reply, for the client's cache. A nil draft has none.
func (d *draft) tell(reply *api.CommitReply) {
	if d == nil || len(d.sealed) == 0 {
		return
	}
	root := d.Len() - 1
	reply.SealedRoot, reply.RootKey = d.sealed[root].Sealed, d.pointers[root].Key[:]
	for i := range root {
		reply.SealedNodes, reply.NodeKeys = append(reply.SealedNodes, d.sealed[i].Sealed), append(reply.NodeKeys, d.pointers[i].Key[:]...)
	}
}
