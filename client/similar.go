package client

import (
	"context"
	"strings"
	"unicode"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

// SimilarSource returns the name of a source that has backups and differs from the given one only
// in letter case or in spaces around it. It returns "" if it finds none. It has every cell search its listing.
func (c *Client) SimilarSource(ctx context.Context, name string) string {
	bare := strings.TrimSpace(name)
	if own := c.OwnSource(); own != "" || bare == "" {
		if own == name || !strings.EqualFold(own, bare) {
			return ""
		}
		return own
	}
	var pattern strings.Builder
	for _, r := range bare {
		if lower, upper := unicode.ToLower(r), unicode.ToUpper(r); lower != upper {
			pattern.WriteString("[" + string(lower) + string(upper) + "]")
		} else if strings.ContainsRune(`*?[]{}\`, r) {
			pattern.WriteString(`\` + string(r))
		} else {
			pattern.WriteRune(r)
		}
	}
	for listing, err := range c.list(ctx, &api.ListRequest{SourcePattern: pattern.String(), Limit: 1}) {
		if err == nil && listing.Source != name {
			return listing.Source
		}
		break
	}
	return ""
}
