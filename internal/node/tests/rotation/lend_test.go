package rotation

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// With a rotation before the replacement too, the lenders' own map has a secret that only their old keys opened.
func TestNO5_ReplacedNodesLendAfterARotation(t *testing.T) {
	for earlier := range 2 {
		t.Run(fmt.Sprint(earlier, " before"), func(t *testing.T) {
			inHospital(t, 1, func(t *testing.T, h *hospital) {
				east, west := slices.Clone(h.Site(0)), slices.Clone(h.Site(1))
				for range earlier {
					require.NoError(t, h.rotate(h.Ctx, client.RotateOptions{}))
				}
				h.backUp(h.Client(""), "pc", 1)
				h.Halt(h.Machines)
				for _, m := range east {
					require.NoError(t, m.Disk.RemoveAll(nodetest.ShardDir))
				}
				h.BootAndSettle(east)
				change := &client.Reshaping{Lost: true, AcceptLoss: true}
				added := h.Reshape(h.WithNodes(change, nodetest.West, 0, config.MinCellNodes))
				h.BootAndSettle(added)
				require.NoError(t, h.Secrets.Save(h.file))
				// Disks that have lacked shards hold up the end of a rotation, but the old keys are shut out before that.
				require.NoError(t, h.rotate(h.Ctx, client.RotateOptions{NoWait: true}))

				for _, m := range west {
					m.Config.Lend = true
				}
				h.Boot(west)
				time.Sleep(time.Minute)
				for id := range h.saved {
					require.Error(t, h.ReadAt("east", id), "whoever has the old secret could pose as these")
				}
				h.Halt(west)

				path := filepath.Join(t.TempDir(), "node.json")
				for _, m := range west {
					require.NoError(t, m.Config.Save(path))
					lender, err := h.Secrets.Lender(path)
					require.NoError(t, err)
					require.Equal(t, m.Config.MasterSecret, lender.MasterSecret, "it gains no secret")
					m.Config, lender.Lend = lender, true
				}
				h.Boot(west)
				h.Healthy()
				for id, seed := range h.saved {
					for _, name := range nodetest.SiteNames {
						nodetest.Restores(t, h.Client(name), id, nodetest.NoiseBytes(seed, backupBytes))
					}
				}

				require.NoError(t, east[0].Config.Save(path))
				require.ErrorContains(t, errOf(h.Secrets.Lender(path)), "has not been replaced")
			})
		})
	}
}
