package gateway

import (
	"bytes"

	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// lastInSeries returns the backup that a new one is compared with (R30), and its refs. That is nearly always
// the parent, whose refs the caller has. Both are nil if there is none.
func (g *Gateway) lastInSeries(
	u *catalog.Upload, series uint32, parentRefs refset.Set, independent bool,
) (last *catalog.Backup, refs refset.Set) {
	if independent {
		return nil, nil
	}
	var encoded [][]byte
	g.Log.View(func(r rsm.Reader) {
		last = catalog.LastInSeries(r, u.Source, series)
		if last != nil && (!bytes.Equal(last.Id, u.Parent) || len(parentRefs) == 0) {
			encoded = last.EncodedRefs(r)
		}
	})
	if last != nil && encoded == nil {
		return last, parentRefs
	}
	refs, err := catalog.Union(encoded)
	if last == nil || err != nil { // a mark is not worth losing a backup for
		return nil, nil
	}
	return last, refs
}

func (b *smallBackup) compare(series uint32) catalog.Comparison {
	last, refs := b.parent, b.parentRefs
	if last.GetSeries() != series {
		last, refs = b.lastInSeries(b.upload, series, b.parentRefs, b.request.Manifest.Object != nil)
	}
	if last == nil || b.draft == nil {
		return catalog.Comparison{Last: last}
	}
	fresh := b.draft.NewSince(refs)
	return catalog.Comparison{Last: last, NewBytes: fresh.Bytes, ChangedFiles: fresh.Files}
}
