package gateway

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/stores/packs"
)

// appendFor stores an upload's chunks. A redaction has a deadline, so a full cell takes its few.
func (g *Gateway) appendFor(u *upload, chunks []pack.Chunk) (*packs.Pending, error) {
	if u.Replaces != nil {
		return g.Packs.AppendUrgent(chunks)
	}
	if u.Alone && len(chunks) > 0 {
		return g.Packs.AppendAs(g.newPackFor(u, chunks), chunks)
	}
	return g.Packs.Append(chunks)
}

// newPackFor names a pack of its own for about these chunks of an upload.
func (g *Gateway) newPackFor(u *upload, chunks []pack.Chunk) vault.PackID {
	if u.Alone {
		return g.Packs.NewLonePack(chunks)
	}
	return g.Packs.NewPack()
}
