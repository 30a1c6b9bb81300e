package backup

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/buf"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A backup of files first tries to be small: it opens no upload, keeps its new chunks, and sends them
// with its tree in one Save. It gives that up at the first sign that they will not fit in one batch and one node.

// maxDraftBytes of new chunks are sent without asking whether the cluster has them.
const maxDraftBytes = api.MaxSaveBytes / 2

var errNotSmall = vault.Errorf(vault.Stale, "the backup needs an upload of its own")

// draft is what a small backup has to send.
type draft struct {
	request api.SaveRequest
	wants   []want
	buffer  *buf.Buffer // holds them, sealed
}

// needUpload fails a small attempt.
func (r *run) needUpload() error {
	if r.draft != nil {
		r.fail(errNotSmall)
	}
	return context.Cause(r.ctx)
}

// readRoot is the tree.Fetch of a small attempt, which it fails if the parent has more than a root, or that cannot be had.
func (p *parent) readRoot(ctx context.Context, pointers []vault.Pointer) ([][]byte, error) {
	r, root := p.small, &pointers[0]
	if len(p.nodes) > 0 {
		return nil, r.needUpload()
	}
	if plain, ok := p.chunks.Cached(root); ok {
		return [][]byte{plain}, nil
	}
	again := r.upload.unopened.CloneVT()
	again.WithRoot = true
	reply, _ := call(ctx, r.upload, r.upload.route.With(remote.Brief), api.Hello, again) // an upload would say what is wrong
	plain, err := r.Codec.Open(nil, &root.Key, reply.GetParentRoot())
	if err != nil {
		return nil, r.needUpload()
	}
	r.Cache.Put(root.Key.ID(), reply.ParentRoot)
	return [][]byte{plain}, nil
}

// keepForSave settles the chunks with draft refs.
func (r *run) keepForSave(wants []want) {
	d := r.draft
	if len(wants) == 0 {
		return
	}
	if d.wants != nil || len(wants) > api.MaxSaveChunks || totalBytes(wants) > maxDraftBytes {
		r.fail(errNotSmall)
	} else {
		var sealed []byte
		d.buffer, sealed = r.seal(wants)
		d.wants, d.request.Chunks = wants, putRequest(sealed, wants)
	}
	for i, w := range wants {
		w.Ref = tree.DraftRef(i)
		w.settled.Done()
	}
}

func (r *run) save(interrupt context.Context, manifest *api.Manifest, root []byte) (*api.CommitReply, error) {
	if len(root) > api.MaxSaveTreeBytes {
		return nil, errNotSmall
	}
	request := &r.draft.request
	request.Tree, request.Manifest, request.Incomplete, request.AllowEmpty = root, manifest, r.incomplete(), r.AllowEmpty
	request.Deserted = r.deserted
	if len(r.draft.wants) == 0 && !r.parent.treeRef(new(r.Codec.Key(root))).IsZero() {
		request.Tree = nil
	}
	reply, err := conclude(interrupt, r.upload, api.Save, request, &request.Ticket)
	fresh := len(request.Tree)
	for i, w := range r.draft.wants {
		if known := reply.GetKnown(); i >= len(known) || !known[i] {
			fresh += int(w.Size)
		}
	}
	r.sender.count(fresh, len(request.Chunks.GetSealed())+len(request.Tree))
	if len(reply.GetSealedRoot()) > 0 && len(reply.RootKey) == len(vault.ChunkKey{}) {
		r.Cache.Put((*vault.ChunkKey)(reply.RootKey).ID(), reply.SealedRoot)
	}
	return reply, err
}
