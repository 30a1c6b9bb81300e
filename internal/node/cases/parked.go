package cases

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// A closing waits for the parked backups that it sees. So one that is still parked, and older than a case's closing, was on
// disks that were away then. It reopens that case before it is committed.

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
	for _, closing := range closings {
		var own *Cutoff
		if s.Log.View(func(r rsm.Reader) { own, err = ownCutoff(r, closing) }); err != nil {
			return err
		}
		cutoff := closing.Cutoff
		missed := slices.IndexFunc(parked, func(b *catalog.Backup) bool {
			later := b.Created > cutoff.Date+skew || own != nil && own.Tick <= b.Made.GetTicks()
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
