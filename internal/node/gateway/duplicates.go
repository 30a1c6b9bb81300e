package gateway

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// maxDuplicateBytes is about the most that one backup is told of. The next hears of the rest.
const maxDuplicateBytes = 1 << 20

// duplicatesIn returns, encoded, the refs of a parent that its child should look up and not inherit.
func (g *Gateway) duplicatesIn(parent vault.BackupID) []byte {
	var listed uint64
	if g.Log.View(func(state rsm.Reader) { listed = packdir.List_DUPLICATE.Len(state) }); listed == 0 {
		return nil
	}
	state, release := g.Log.Snapshot()
	defer release()
	b := catalog.GetBackup(state, parent)
	if b == nil {
		return nil
	}
	duplicates := packdir.List_DUPLICATE.Among(state, b.EncodedRefs(state)...)
	for _, first := range g.Quotas.Affordable(b.Source, duplicates).EncodeParts(maxDuplicateBytes) {
		return first
	}
	return nil
}
