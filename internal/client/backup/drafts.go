package backup

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// drafts is the plain nodes that a gateway is to complete and store, each once.
type drafts struct {
	plain  [][]byte
	bytes  int
	places map[vault.ChunkKey]int
}

// keep copies a node and points to it, unless the drafts would then be more than so many, or so large.
func (d *drafts) keep(key vault.ChunkKey, plain []byte, into *vault.Pointer, most, mostBytes int) bool {
	place, kept := d.places[key]
	if !kept {
		if len(d.plain) >= most || len(plain) > api.MaxSaveTreeBytes || d.bytes+len(plain) > mostBytes {
			return false
		}
		if d.places == nil {
			d.places = map[vault.ChunkKey]int{}
		}
		place = len(d.plain)
		d.places[key], d.plain, d.bytes = place, append(d.plain, slices.Clone(plain)), d.bytes+len(plain)
	}
	*into = vault.Pointer{Ref: tree.DraftNodeRef(place), Key: key, Size: uint32(len(plain))}
	return true
}
