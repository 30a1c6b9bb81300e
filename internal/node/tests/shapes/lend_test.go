package shapes_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// Only the old site's directory knows where a merged pack lies, so its shards alone give nothing.
func TestR8_ReplacedNodesLendChunksOfMergedPacksAndNothingElse(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, west, stale := slices.Clone(s.Site(0)), slices.Clone(s.Site(1)), s.Client("east")
		var ids []client.BackupID
		for i := range uint64(40) {
			saved, err := stale.Backup(t.Context(), nodetest.Noise(i, 5<<10), client.BackupOptions{Source: fmt.Sprint("ward", i)})
			require.NoError(t, err)
			ids = append(ids, saved.ID)
		}
		s.Await("east has merged its packs", func() (merged bool) {
			_, err := stale.GC(t.Context())
			require.NoError(t, err)
			time.Sleep(5 * time.Second)
			s.View(east[0], func(r rsm.Reader) { merged = len(slices.Collect(packdir.Stored(r))) < len(ids)/2 })
			return merged
		})
		s.Halt(s.Machines)
		for _, m := range west {
			require.NoError(t, m.Disk.RemoveAll(nodetest.ShardDir))
		}
		s.BootAndSettle(west)
		change := replacing(s, 0)
		change.AcceptLoss = true
		added := s.Reshape(change)
		s.Boot(added)
		s.BootAndSettle(east[:3]) // these hear of their replacement
		s.Halt(east[:3])
		require.Error(t, s.ReadAt("", ids[0]))

		for _, m := range east {
			m.Config.Lend = true
		}
		s.Boot(east[:7])
		s.Healthy()
		for seed, id := range ids {
			for _, name := range nodetest.SiteNames {
				nodetest.Restores(t, s.Client(name), id, nodetest.NoiseBytes(uint64(seed), 5<<10))
			}
		}
		s.Halt(slices.Concat(west, added))
		_, err := stale.Describe(t.Context(), ids[0])
		require.ErrorIs(t, err, client.Unavailable, "a lender answers no client")
	})
}
