package compare

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Retag works out again the tags in an archived backup's past, which the cluster that wrote it has keyed (R31).
// An import brings each source's backups in their order, so the newcomer's predecessor is here already.
//
// The old tags of unread files stay beside the new. They match none of this cluster's, and still keep the backup
// from standing in for an earlier one, as when the archive lacks the predecessor that showed those files.
func (s *Service) Retag(ctx context.Context, n Newcomer, past *api.Past) {
	overlaps := len(past.Place.GetOverlaps()) > 0
	if !overlaps && len(past.Gaps)+len(past.Lacks) == 0 {
		return
	}
	c, _ := s.compare(ctx, n) // the first cluster has judged it, so nothing here refuses it
	past.Gaps, past.Lacks = union(past.Gaps, c.Gaps), union(past.Lacks, c.Lacks)
	if overlaps {
		past.Place.Overlaps = c.Place.GetOverlaps()
	}
}

func union(a, b []uint32) []uint32 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}
