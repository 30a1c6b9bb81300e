package repair_test

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

func TestTN2_ACompactionWipesWhatAMergeReadBeforeTheSweep(t *testing.T) {
	for name, level := range map[string]vault.Level{"level 4": vault.ProofLevel - 1, "level 5": vault.ProofLevel} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := packstest.New(t, 1, func(n *packstest.Node) { n.Peer.Map().Settings.FormatLevel = uint32(level) })
				first, second := c.Store(0, chunksEach, 1000), c.Store(0, chunksEach, 1000)
				erased, live := first.Chunks[0].Sealed[:32], first.Part(1, chunksEach).With(second)
				merger := c.Nodes[0]
				group := []*packdir.Pack{merger.Record(first.Refs[0].Pack), merger.Record(second.Refs[0].Pack)}

				hasRead, mayWrite, merged := make(chan struct{}), make(chan struct{}), make(chan error, 1)
				writeLate := func(
					ctx context.Context, id vault.PackID, g pack.Geometry,
					slots refset.Slots, chunks []pack.Chunk, sum uint32, begun uint64,
				) ([]uint32, error) {
					close(hasRead)
					<-mayWrite
					return merger.Cell().Write(ctx, id, g, slots, chunks, sum, begun)
				}
				go func() { merged <- merger.Repair.Merge(t.Context(), group, writeLate) }()
				<-hasRead
				require.True(t, bytes.Contains(c.EastDisks(), erased))
				c.Reclaim(live.Refs...)
				time.AfterFunc(time.Second, func() { close(mayWrite) })

				leftOut, err := c.Nodes[3].Repair.CompactNodes(t.Context())
				require.NoError(t, <-merged)
				require.NoError(t, err)
				require.Empty(t, leftOut)
				require.True(t, merger.Located(second.Refs[0].Pack).Merged)
				require.False(t, bytes.Contains(c.EastDisks(), erased), "the erased chunk is on a disk")
				c.MustBeWhole(0, live)
			})
		})
	}
}
