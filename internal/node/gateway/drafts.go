package gateway

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/node/commit"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// withDrafts lays out a pack: a put's chunks, and then its drafts, completed. Those are chunks like any
// other, so it is still the commit that checks what they point to (R2, R4).
func (g *Gateway) withDrafts(id vault.PackID, chunks []pack.Chunk, request *api.PutRequest) ([]pack.Chunk, error) {
	tooLarge := vault.Errorf(vault.Invalid, "a put holds up to %d chunks and drafts, and %d bytes, of which %d may be drafts of up to %d each",
		api.MaxBatchChunks, api.MaxBatchBytes, api.MaxDraftBytes, api.MaxSaveTreeBytes)
	total := request.StoredBytes()
	if len(chunks)+len(request.Drafts) > api.MaxBatchChunks || total > api.MaxBatchBytes || total-len(request.Sealed) > api.MaxDraftBytes {
		return nil, tooLarge
	}
	known := tree.Completion{Chunks: make([]vault.Ref, len(chunks))}
	for i := range chunks {
		known.Chunks[i] = vault.Ref{Pack: id, Slot: uint16(i)}
	}
	for _, draft := range request.Drafts {
		if len(draft) > api.MaxSaveTreeBytes {
			return nil, tooLarge
		}
		plain, err := known.Complete(draft)
		if err != nil {
			return nil, vault.Rekind(vault.Invalid, err)
		}
		node := vault.Pointer{Ref: vault.Ref{Pack: id, Slot: uint16(len(chunks))}, Key: g.codec.Key(plain), Size: uint32(len(plain))}
		known.Nodes = append(known.Nodes, node)
		chunks = append(chunks, pack.Chunk{ID: node.Key.ID(), Sealed: g.codec.SealRoot(&node.Key, plain)})
	}
	return chunks, nil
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
