package index

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// dropReclaimed turns into misses the hits that this node's own log shows as reclaimed, and has both sites forget them.
// Their entries last until the pack is trimmed. A backup that met one would find out only by a claim, and start again.
func (s *Service) dropReclaimed(ctx context.Context, ids []byte, got answers) {
	var rows []byte
	cell, reclaimed := s.peers.Self().CellID(), map[vault.PackID]refset.Slots{}
	s.log.View(func(r rsm.Reader) {
		for i := range len(ids) / idBytes {
			ref := got.ref(i)
			if ref.IsZero() || ref.Pack.Cell() != cell {
				continue
			}
			slots, known := reclaimed[ref.Pack]
			if !known {
				if p := packdir.Get(r, ref.Pack); p != nil {
					slots = p.ReclaimedSlots()
				}
				reclaimed[ref.Pack] = slots
			}
			if slots.Has(ref.Slot) {
				rows = ref.Append(append(rows, ids[i*idBytes:][:idBytes]...))
				clear(got.at(i))
			}
		}
	})
	if len(rows) > 0 {
		atBothSites(func(at vault.Site) answers {
			dropping := s.start(at, opDrop, rows)
			s.forget(ctx, at, rows)
			return dropping.wait(ctx)
		})
	}
}
