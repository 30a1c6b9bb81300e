package gateway

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/stores/packs"
)

// storing says how an upload's chunks are stored.
type storing struct {
	urgent bool // a redaction has a deadline, so a full cell takes its few
	alone  bool // at this site only (R24)
	where  packs.Placement
}

func (g *Gateway) append(how storing, chunks []pack.Chunk) (*packs.Pending, error) {
	if how.urgent {
		return g.Packs.AppendUrgent(chunks)
	}
	if how.alone && len(chunks) > 0 {
		return g.Packs.AppendAs(g.newPack(how, chunks), chunks)
	}
	return g.Packs.AppendIn(how.where, chunks)
}

// newPack names a pack of its own for about these chunks.
func (g *Gateway) newPack(how storing, chunks []pack.Chunk) vault.PackID {
	if how.alone {
		return g.Packs.NewLonePack(how.where, chunks)
	}
	return g.Packs.NewPack(how.where, chunks)
}
