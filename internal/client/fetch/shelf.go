package fetch

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/buf"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/chunk"
)

// Shelf keeps chunks outside any cluster, and verifies them by digests of its own.
type Shelf interface {
	// Read returns, for each of some sorted refs, the sealed chunk or why that is lost. The chunks lie in the buffers.
	Read(ctx context.Context, refs []vault.Ref) (sealed [][]byte, lost []error, buffers []*buf.Buffer)
}

func (r *Reader) takeDown(ctx context.Context, wants []Want) (*Batch, error) {
	b := r.newBatch(make([]vault.Ref, len(wants)))
	for i, want := range wants {
		b.refs[i] = want.Ref
	}
	sealed, lost, buffers := r.Shelf.Read(ctx, b.refs)
	for i := range b.chunks {
		b.chunks[i] = fetched{sealed: sealed[i], lost: lost[i]}
	}
	b.shelved = buffers
	return b, context.Cause(ctx)
}

func (f *fetched) unseal(dst []byte, p *vault.Pointer) ([]byte, error) {
	if f.lost != nil {
		return dst, f.lost
	}
	plain, err := chunk.Unseal(dst, &p.Key, f.sealed)
	if err != nil || len(plain)-len(dst) != int(p.Size) {
		return dst, vault.Errorf(vault.Damaged, "chunk %d of pack %s is not the one that the tree names", p.Ref.Slot, p.Ref.Pack)
	}
	return plain, nil
}
