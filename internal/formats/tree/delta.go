package tree

import (
	"context"
	"os"
	"slices"
)

// TrialDeltas makes each list of fragments stand for a delta: its bases, and then its patch. Set it for nodes and clients.
// It stores far less, and is off because a base keeps erased bytes readable. Only a restore into a new folder reads
// such a backup. See journal/finer-chunks.md.
var TrialDeltas = os.Getenv("TRIAL_DELTAS") != ""

// attachDeltas takes the place of expand.
func attachDeltas(ctx context.Context, fetch Fetch, extents []Extent) ([]Extent, error) {
	lists, err := Fragments(ctx, fetch, extents)
	extents = slices.Clone(extents)
	for i := 0; len(lists) > 0; i++ {
		if x := &extents[i]; x.IsSplit() {
			x.Delta, x.Size, lists = &lists[0], uint32(x.Length), lists[1:]
		}
	}
	return extents, err
}
