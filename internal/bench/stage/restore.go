package stage

import (
	"context"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/cache"
)

// Restore is Verify as a rebuilt machine would run it: with its own credential, an
// empty cache, and no idea which site or nodes are up.
func (s *Stage) Restore(ctx context.Context, saved *Saved, options client.ReadOptions) (bytes int64, err error) {
	c, err := client.New(s.configs[saved.Machine.Number], client.Options{Cache: cache.None{}})
	if err != nil {
		return 0, err
	}
	defer c.Close()
	return Verify(ctx, c, saved, options)
}
