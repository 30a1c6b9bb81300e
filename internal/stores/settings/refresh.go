package settings

import (
	"cmp"
	"context"

	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Refresh exchanges maps and records with another node. It needs no log at either end.
func (s *Service) Refresh(ctx context.Context, from wire.Caller) error {
	taking, giving := s.trade(ctx, from)
	return cmp.Or(taking, giving)
}

// RevocationsDigest is the same on two nodes only if they have the same revocations and suspensions.
func (s *Service) RevocationsDigest() uint64 {
	revokes := func(kind record.Kind) bool { return kind == record.Revocation || kind == record.Suspension }
	return s.config.Records.Vector().Only(revokes).Digest()
}
