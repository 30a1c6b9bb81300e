package settings

import (
	"context"

	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Refresh takes up another node's map, if that is newer. It needs no log at either end.
func (s *Service) Refresh(ctx context.Context, from wire.Caller) error { return s.fetch(ctx, from) }
