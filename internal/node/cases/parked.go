package cases

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// A closing waits for the parked backups that it sees. So one that was parked before its cell knew of a case's closing may have been
// on disks that were away then. It reopens that case before it is committed. Its date is one site's word, and proves nothing.

// ParkedReopener returns what reopens the cases that have closed without seeing some of a cell's parked backups.
func ParkedReopener(peers site.Peers, log rsm.Log) func(context.Context, []*catalog.Backup) error {
	return (&service{Config: Config{Peers: peers, Log: log}}).reopenForParked
}

func (s *service) reopenForParked(ctx context.Context, parked []*catalog.Backup) error {
	closings, err := s.closingsOfBothSites(ctx)
	if err != nil {
		return err
	}
	skew := time.Duration(s.Peers.Map().Settings.MaxSkew).Milliseconds()
	byDate := s.Peers.Map().Level() < vault.GuardLevel // until then a cell forgets when it first knew
	for _, closing := range closings {
		var own *Cutoff
		if s.Log.View(func(r rsm.Reader) { own, err = ownCutoff(r, closing) }); err != nil {
			return err
		}
		cutoff := closing.Cutoff
		missed := slices.IndexFunc(parked, func(b *catalog.Backup) bool {
			later := byDate && b.Created > cutoff.Date+skew || own != nil && own.knownSince() <= b.Made.GetTicks()
			return cutoff.Date != 0 && !later && policy.Matches(cutoff.Sources, b.Source)
		})
		if missed < 0 {
			continue
		}
		if err := s.reportUnsearched(ctx, cutoff, parked[missed].Id); err != nil {
			return err
		}
	}
	return nil
}
