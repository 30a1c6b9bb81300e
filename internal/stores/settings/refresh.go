package settings

import (
	"context"

	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Refresh exchanges maps with another node. It needs no log at either end.
func (s *Service) Refresh(ctx context.Context, from wire.Caller) error { return s.fetch(ctx, from) }
