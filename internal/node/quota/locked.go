package quota

import (
	"context"
	"math"

	"github.com/dustin/go-humanize"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
)

// Whatever else fills a cluster can be erased, but locked backups cannot. So a source that has no quota
// may not lock away the last of the space: near the end, one that is very large can add no locked backup.

const (
	// A site is nearly full once under one part in nearlyFullPart of its space is free.
	nearlyFullPart = 5
	// A source is very large if its shards take over one part in largeSourcePart of a site.
	largeSourcePart = 10
	// Chunks take up to codedParts bytes of the disks for each plainParts of their own.
	plainParts, codedParts = 2, 3
)

// lockLimit returns how much a source may be charged with a backup that is locked, or 0 for any amount.
func (s *Service) lockLimit(ctx context.Context) uint64 {
	if s.config.Peers.Map().Level() < vault.LineLevel {
		return 0
	}
	limit := uint64(math.MaxUint64)
	for _, at := range s.space.read(ctx) {
		if at.GetFree() < at.total()/nearlyFullPart {
			limit = min(limit, at.total()/largeSourcePart/codedParts*plainParts)
		}
	}
	if limit == math.MaxUint64 {
		return 0
	}
	return limit
}

// chargeWithin calls charge with the backup's limit, unless it has none.
func (s *Service) chargeWithin(ctx context.Context, b Backup, charge func(limit uint64) (*catalog.Charge, error)) (*catalog.Charge, error) {
	if quota := s.limitOf(b.Upload); quota != 0 {
		charged, err := charge(quota)
		return charged, s.note(b.Source, quota, err)
	}
	if !b.Locked {
		return nil, nil
	}
	limit := s.lockLimit(ctx)
	if limit == 0 {
		return nil, nil
	}
	charged, err := charge(limit)
	return charged, s.asLockRefusal(b.Source, limit, err)
}

// AdmitLock fails as Full if a source may not lock a backup that it has saved already, or lock it for longer than before.
func (s *Service) AdmitLock(ctx context.Context, b *catalog.Backup, asked *catalog.Period) error {
	if b.Lock != nil && asked.GetLength() <= b.Lock.Length || s.config.Limits.Of(b.Source) != 0 {
		return nil
	}
	limit := s.lockLimit(ctx)
	if limit == 0 {
		return nil
	}
	now, err := s.refine(ctx, b.Source, func(a *catalog.Account) bool { return a.AtMost <= limit || a.AtLeast > limit })
	if err == nil && now.AtMost > limit {
		err = overQuota(b.Source, limit, now.AtLeast)
	}
	return s.asLockRefusal(b.Source, limit, err)
}

// asLockRefusal words a quota's refusal for a source that has none. The new error lets cleanup make room, which can lift the limit.
func (s *Service) asLockRefusal(source string, limit uint64, err error) error {
	if !Refused(s.note(source, 0, err)) {
		return err
	}
	return vault.Errorf(vault.Full, "the cluster is over 80%% full, so source %q may add no locked backup beyond %s: "+
		"add space, or give it a quota with lockvault quota set", source, humanize.IBytes(limit))
}
