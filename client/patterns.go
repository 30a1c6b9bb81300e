package client

import (
	"context"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// checkNotGlobs refuses what was most likely meant as a glob or a list, where only a name or its start followed by * is taken.
// Such a pattern would match nothing. A plain name may be that of a source which has yet to make a backup.
func (c *Client) checkNotGlobs(ctx context.Context, patterns ...string) error {
	for _, pattern := range patterns {
		if start := strings.TrimSuffix(pattern, "*"); !api.IsSourcePattern(start) && !strings.Contains(start, ",") {
			continue
		}
		if found, err := c.hasBackups(ctx, pattern); err != nil {
			return err
		} else if !found {
			return vault.Errorf(Invalid, "no backup's source matches %q: give each name on its own, or the start of several followed by *", pattern)
		}
	}
	return nil
}
