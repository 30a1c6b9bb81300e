package rebuild

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"iter"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/audit"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/receipt"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

var sealCall = wire.NewMethod[Nothing, audit.Seal]("rebuild.seal", vault.RoleNode, wire.Ordinary)

func serveSeal(_ context.Context, state rsm.Reader, _ *Nothing) (*audit.Seal, error) {
	return cmp.Or(catalog.TwinsSeal(state), new(audit.Seal)), nil
}

// missedSeal returns this site's last seal on the twin's copy of its trail, if that is on an entry which this cell lacks.
// The twin can then copy none of its later entries.
func (s *Service) missedSeal(ctx context.Context) (*audit.Seal, error) {
	seal, err := call(ctx, sealCall, s.twin(), &Nothing{})
	if err == nil {
		err = s.Log.Barrier(ctx)
	}
	if err != nil {
		return nil, err
	}
	self := s.Peers.Self()
	own := view(s, func(r rsm.Reader) [sha256.Size]byte {
		return sha256.Sum256(catalog.TrailEntry(r, self.SiteID(), seal.Entries))
	})
	if seal.Entries == 0 || bytes.Equal(own[:], seal.Hash) || !receipt.SealedBy(s.Trust, self.SiteID(), self.CellID(), seal) {
		seal = nil
	}
	return seal, nil
}

func (s *Service) serveTrail(_ context.Context, state rsm.Reader, request *TrailRequest) (*CopyReply, error) {
	self := s.Peers.Self()
	command, entries := catalog.ToRecoverTrail(state, vault.Site(request.Origin%vault.Sites), self.SiteID().Other(), request.After)
	if own := command.GetMirror(); own != nil {
		receipt.SignSeal(s.Credential, self.CellID(), own.Seal)
	}
	return &CopyReply{Commands: []*catalog.Command{command}, Done: uint32(entries)}, nil
}

// trailPage is a part of a trail, as the command that logs it here.
type trailPage struct {
	*catalog.Command
	after uint64
}

// trailPages yields what the twin has of a trail, from after an entry until it has passed the outline's end, or ends with an error.
func (w *twinReader) trailPages(ctx context.Context, origin vault.Site, after uint64) iter.Seq2[trailPage, error] {
	return func(yield func(trailPage, error) bool) {
		for after < w.TrailLengths[origin] {
			reply, err := call(ctx, w.trail, w.at, &TrailRequest{Origin: uint32(origin), After: after})
			if err != nil {
				yield(trailPage{}, err)
				return
			}
			if reply.Done == 0 || len(reply.Commands) != 1 || !yield(trailPage{reply.Commands[0], after}, nil) {
				return
			}
			after += uint64(reply.Done)
		}
	}
}

func (s *Service) copyTrails(ctx context.Context, from *twinReader) error {
	own := s.Peers.Self().SiteID()
	held := view(s, func(r rsm.Reader) uint64 {
		held, _ := catalog.TrailEnd(r, own.Other())
		if held > catalog.TwinsSeal(r).GetEntries() { // an earlier release made the copy, and its last entry brings a seal
			return held - 1
		}
		return held
	})
	if err := s.copyTrail(ctx, from, own.Other(), held, func(trailPage) {}); err != nil {
		return err
	}
	length := from.TrailLengths[own]
	end := view(s, func(r rsm.Reader) [sha256.Size]byte { return sha256.Sum256(catalog.TrailEntry(r, own, length)) })
	if length == 0 || bytes.Equal(end[:], from.TrailHashes[own]) {
		return nil
	}
	// This site's own trail is short, or went on from an old state, or the copy has been tampered with.
	signed, err := s.signedLength(ctx, from)
	if err != nil {
		return err
	}
	return s.copyTrail(ctx, from, own, 0, func(page trailPage) {
		if copied := page.GetRecoverTrail(); copied != nil {
			copied.Entries = copied.Entries[:min(uint64(len(copied.Entries)), length-page.after)] // later ones have not been checked
			last := page.after + uint64(len(copied.Entries))
			copied.Unsigned = uint32(last - min(last, max(signed, page.after)))
		}
	})
}

func (s *Service) copyTrail(ctx context.Context, from *twinReader, origin vault.Site, after uint64, prepare func(trailPage)) error {
	for page, err := range from.trailPages(ctx, origin, after) {
		if err != nil {
			return err
		}
		s.tell("Its cell is copying the audit trail from its twin: %d of %d entries.", page.after, from.TrailLengths[origin])
		prepare(page)
		if err := s.noteMoves(ctx, page.GetRecoverTrail().GetEntries()); err != nil {
			return err
		}
		if err := s.adopt(ctx, []*catalog.Command{page.Command}); err != nil {
			return err
		}
	}
	return nil
}

// signedLength returns how many entries of the twin's copy of this site's trail lead up to a seal of this site's.
func (s *Service) signedLength(ctx context.Context, from *twinReader) (uint64, error) {
	self, seal := s.Peers.Self(), from.TrailSeal
	if !receipt.SealedBy(s.Trust, self.SiteID(), self.CellID(), seal) {
		return 0, nil
	}
	var chain audit.Chain
	for page, err := range from.trailPages(ctx, self.SiteID(), 0) {
		if err != nil {
			return 0, err
		}
		s.tell("Its cell is checking its twin's copy of the audit trail: %d of %d entries.", page.after, seal.Entries)
		for _, entry := range page.GetRecoverTrail().GetEntries() {
			if _, err := chain.Follow(entry); err == nil && chain.Length == seal.Entries && bytes.Equal(chain.Hash, seal.Hash) {
				return seal.Entries, nil
			} else if err != nil {
				return 0, from.stillHas(ctx, seal)
			}
		}
	}
	return 0, from.stillHas(ctx, seal)
}

// stillHas fails if the twin has another seal by now. It may have gone to other disks in mid-copy, which is no tampering.
func (w *twinReader) stillHas(ctx context.Context, seal *audit.Seal) error {
	now, err := call(ctx, w.outline, w.at, &Nothing{})
	if err != nil {
		return err
	}
	if !bytes.Equal(now.TrailSeal.GetHash(), seal.Hash) {
		return vault.Errorf(vault.Unavailable, "the twin's copy of the audit trail changed while it was read")
	}
	w.Backed, w.Run = now.Backed, now.Run // the call has moved its fence, and no record has been read yet
	return nil
}
