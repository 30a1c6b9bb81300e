package index

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// The entry of a reclaimed chunk lasts until its pack is trimmed. A backup that met one would find out only by a claim,
// and start again. So lookups leave out the hits that this node's own log shows as reclaimed.

// LookupToReplace is Lookup for a caller that will itself pass the stale refs to Replace. They are nil if there is none.
// It waits for no drop, which would queue behind those of the cleanup that has made the entries stale.
func (s *Service) LookupToReplace(ctx context.Context, ids []vault.ChunkID) (refs, stale []vault.Ref) {
	got := s.findAll(ctx, encodeRows(s.disguised(ids)))
	stale = s.takeReclaimed(got)
	return got.refs(), stale
}

// takeReclaimed turns such hits into misses. It returns their refs in their places, or nil if there is none.
func (s *Service) takeReclaimed(got answers) (stale []vault.Ref) {
	count := len(got) / answerBytes
	cell, reclaimed := s.peers.Self().CellID(), map[vault.PackID]refset.Slots{}
	s.log.View(func(r rsm.Reader) {
		for i := range count {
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
			if !slots.Has(ref.Slot) {
				continue
			}
			if stale == nil {
				stale = make([]vault.Ref, count)
			}
			stale[i] = ref
			clear(got.at(i))
		}
	})
	return stale
}

// dropReclaimed turns such hits into misses, and has both sites forget them.
func (s *Service) dropReclaimed(ctx context.Context, ids []byte, got answers) {
	var rows []byte
	for i, ref := range s.takeReclaimed(got) {
		if !ref.IsZero() {
			rows = ref.Append(append(rows, ids[i*idBytes:][:idBytes]...))
		}
	}
	for part := range slices.Chunk(rows, maxRows*pairBytes) {
		atBothSites(func(at vault.Site) answers {
			ctx, cancel := context.WithTimeout(ctx, site.CallTimeout)
			defer cancel()
			dropping := s.start(at, opDrop, part)
			s.forget(ctx, at, part)
			return dropping.wait(ctx)
		})
	}
}
