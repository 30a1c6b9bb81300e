package cases

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	flushBytes  = api.MaxBatchBytes / 4
	flushChunks = api.MaxBatchChunks / 4
)

// treeWriter is a tree.Store that sends through a gateway, which checks it like any client (R1, R4).
type treeWriter struct {
	ctx     context.Context
	codec   *chunk.Codec
	gateway wire.Caller
	upload  []byte
	grants  [][]byte

	waiting []sealedNode
	bytes   int
}

type sealedNode struct {
	pointer *vault.Pointer
	sealed  []byte
}

func (w *treeWriter) Add(plain []byte, into *vault.Pointer) error {
	*into = vault.Pointer{Key: w.codec.Key(plain), Size: uint32(len(plain))}
	w.waiting = append(w.waiting, sealedNode{into, w.codec.Seal(nil, &into.Key, plain)})
	if w.bytes += len(plain); w.bytes >= flushBytes || len(w.waiting) >= flushChunks {
		return w.Flush()
	}
	return nil
}

// Flush asks first, since most of a redacted tree is stored already.
func (w *treeWriter) Flush() error {
	if w.bytes = 0; len(w.waiting) == 0 {
		return nil
	}
	query := &api.QueryRequest{Upload: w.upload}
	for _, node := range w.waiting {
		id := node.pointer.Key.ID()
		query.Ids = append(query.Ids, id[:]...)
	}
	found, err := api.Query.Call(w.ctx, w.gateway, query)
	if err == nil {
		err = w.take(found.Refs, found.Grant)
	}
	if err != nil || len(w.waiting) == 0 {
		return err
	}
	put := &api.PutRequest{Upload: w.upload}
	for _, node := range w.waiting {
		put.Keys, put.Sealed = append(put.Keys, node.pointer.Key[:]...), append(put.Sealed, node.sealed...)
		put.Lengths = append(put.Lengths, uint32(len(node.sealed)))
	}
	stored, err := api.Put.Call(w.ctx, w.gateway, put)
	if err != nil {
		return err
	}
	return w.take(stored.Refs, stored.Grant)
}

// take gives the waiting nodes their refs, and keeps those waiting that got none.
func (w *treeWriter) take(rawRefs, grant []byte) error {
	refs, err := vault.ParseRefs(rawRefs)
	if err != nil {
		return err
	}
	for i, ref := range refs {
		w.waiting[i].pointer.Ref = ref
	}
	if len(grant) > 0 {
		w.grants = append(w.grants, grant)
	}
	w.waiting = slices.DeleteFunc(w.waiting, func(node sealedNode) bool { return !node.pointer.Ref.IsZero() })
	return nil
}
