package gateway

import (
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/stores/packs"
)

// appendFor stores an upload's chunks. A redaction has a deadline, so a full cell takes its few.
func (g *Gateway) appendFor(u *upload, chunks []pack.Chunk) (*packs.Pending, error) {
	if u.Replaces != nil {
		return g.Packs.AppendUrgent(chunks)
	}
	return g.Packs.Append(chunks)
}
