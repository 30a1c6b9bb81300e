package repair

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/shard"
)

const (
	DeadGrace   = deadGrace
	AuditTick   = auditTick
	AuditIdle   = auditIdle
	OrphanAge   = orphanAge
	LeastMerged = leastMerged
	LeastGap    = leastGap
)

func (s *Service) CompactDisk(ctx context.Context, effort shard.Effort) (time.Duration, error) {
	return s.compactDisk(ctx, effort)
}

func (s *Service) ServeMend(ctx context.Context, from *vault.Identity, request *MendRequest) (*Empty, error) {
	return s.serveMend(ctx, from, request)
}

func (s *Service) Clock() *clock.Wall { return s.config.Clock }

func (s *Service) Announce(ctx context.Context, parts []*packdir.Listing) error {
	return s.announce(ctx, func(vault.CellID, *site.Cell) []*packdir.Listing { return parts })
}

func (s *Service) Merge(ctx context.Context, group []*packdir.Pack, write shard.Writer) error {
	return s.merge(ctx, group, write)
}
