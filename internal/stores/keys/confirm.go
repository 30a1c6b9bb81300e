package keys

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Confirm starts to ask the holders of a backup's key, at both sites, for their shards (R19).
// wait fails unless each site's shards give the key. b need not be filed at either site.
//
// All who ask at one time share one call to each holder, and no other cell is asked.
func (s *Service) Confirm(b *catalog.Backup) (wait func(context.Context) error) {
	self := s.Peers.Self().SiteID()
	theirs := b.Wraps[self.Other()]
	here, there := s.StartRead(b), s.twinReads.Add(wrapOf{b.ID(), theirs}, 1)
	opensThere := func(ctx context.Context) bool {
		got, err := there.Wait(ctx)
		if err == nil {
			_, err = s.unwrap(b.ID(), got.shards, theirs.GetWrapped())
		}
		return err == nil
	}
	// A repair gives a key another secret, which only that site's current record names.
	return func(ctx context.Context) error {
		if !here.OpensHere(ctx) && !s.opensNow(ctx, b.ID()) {
			return s.errUnconfirmed(self)
		}
		if !opensThere(ctx) && !s.TwinOpens(ctx, b.ID()) {
			return s.errUnconfirmed(self.Other())
		}
		return nil
	}
}

func (s *Service) opensNow(ctx context.Context, id vault.BackupID) bool {
	b := s.backup(id)
	return b != nil && s.StartRead(b).OpensHere(ctx)
}

func (s *Service) errUnconfirmed(at vault.Site) error {
	return vault.Errorf(vault.Unavailable, "%s cannot read its key now", s.Peers.Map().Sites[at].Name)
}

func (s *Service) collectAtTwin(ctx context.Context, wanted []wrapOf) ([]gathered, error) {
	self := s.Peers.Self()
	var well, rest []vault.NodeID
	for _, member := range s.Peers.Map().Members(self.SiteID().Other(), self.CellID()) {
		if node := s.Peers.Node(member.NodeID()); wire.Down(node) || site.Avoids(s.Peers, member.NodeID()) {
			rest = append(rest, member.NodeID())
		} else {
			well = append(well, member.NodeID())
		}
	}
	return s.collectFrom(ctx, slices.Concat(well, rest), wanted), nil
}
