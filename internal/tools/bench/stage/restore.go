package stage

import (
	"context"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/client/cache"
)

// Restore is Verify as a rebuilt machine would run it: with its own credential, an
// empty cache, and no idea which site or nodes are up. A critical one is an operator's.
func (s *Stage) Restore(ctx context.Context, saved *Saved, options client.ReadOptions) (bytes int64, err error) {
	config := s.configs[saved.Machine.Number]
	if options.Critical {
		config = s.Config
	}
	c, err := client.New(config, client.Options{Cache: cache.None{}})
	if err != nil {
		return 0, err
	}
	defer c.Close()
	return Verify(ctx, c, saved, options)
}
