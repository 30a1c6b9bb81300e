//go:build unix

package shapes_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// rotKeys zeroes the key slots on some of west's holders of a backup's key, while they run.
func rotKeys(s *nodetest.Steered, id client.BackupID, holders int) {
	var nodes []uint32
	s.ViewCurrent(s.Site(1)[0], func(r rsm.Reader) { nodes = catalog.GetBackup(r, id).Wraps[1].Nodes })
	for _, node := range nodes[:holders] {
		file, err := s.Machines[node-1].Disk.OpenReadWrite("/data/keys/slots", vfs.WriteCategoryUnspecified)
		require.NoError(s.T, err)
		info, err := file.Stat()
		require.NoError(s.T, err)
		_, err = file.WriteAt(make([]byte, info.Size()), 0)
		require.NoError(s.T, err)
		require.NoError(s.T, file.Close())
	}
}

func TestR8_ANodeThatIsNotHeardDoesNotVouchForItsKeyShards(t *testing.T) {
	t.Parallel()
	for _, method := range []string{"keys.lacks", "keys.scrub"} {
		for name, rotten := range map[string]int{"three have rotted": 3, "none has": 0} {
			t.Run(method+" "+name, func(t *testing.T) {
				nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
					id := c.Save("east", "records")
					c.StopSite(nodetest.East)
					rotKeys(c.Steered, id, rotten)
					c.RefuseCalls(method)
					_, err := c.Client("west").Reshape(c.Ctx, replacing(c.Steered, nodetest.East))
					if rotten == 0 {
						require.NoError(t, err)
					} else {
						require.ErrorContains(t, err, "cannot read the key of backup "+id.String())
					}
				})
			})
		}
	}
}

func TestR8_AReadingThatTimesOutIsNotCalledALoss(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		c.SaveVictim("records")
		c.StopSite(nodetest.East)
		c.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "shard.get" {
				return h.Until(nil)
			}
			return h.Send()
		})
		change := replacing(c.Steered, nodetest.East)
		_, err := c.Client("west").Reshape(c.Ctx, change)
		require.ErrorIs(t, err, client.Unavailable)
		require.ErrorContains(t, err, "try again")
		require.NotContains(t, err.Error(), "--accept-loss")

		change.AcceptLoss = true
		c.Reshape(change)
		c.RequireAudited("accept-loss", "could not finish reading")
	})
}

func TestR26_AReplacementUndoesNoRevocationThatTheOldNodesCanTellOf(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		east, west, admin := slices.Clone(c.At(nodetest.East)), slices.Clone(c.At(nodetest.West)), c.Client("west")
		laptop := c.Issue("laptop", vault.RoleSource)
		c.Cut()
		require.ErrorIs(t, c.Revoke("east"), client.OneSite)
		c.Halt(east[3:])
		time.Sleep(nodetest.SettleTime)
		change := replacing(c.Steered, nodetest.East)
		require.ErrorContains(t, admin.ConfirmLost(c.Ctx, change), "has revoked credentials")

		c.Halt(east[:3])
		c.Prepare(east[:3])
		nodetest.Split(east[:3], west)
		c.Run(east[:3])
		time.Sleep(nodetest.SettleTime)
		require.ErrorContains(t, admin.ConfirmLost(c.Ctx, change), "has revoked credentials", "after a restart")

		nodetest.Join(east[:3], west)
		time.Sleep(nodetest.SettleTime)
		require.NoError(t, admin.ConfirmLost(c.Ctx, change), "the survivor has heard of it")
		c.Halt(east[:3])
		c.Boot(c.ReshapeBy(admin, change))
		c.Healthy()
		require.ErrorIs(t, c.ListAs(laptop[nodetest.West]), client.Denied)
	})
}

func TestF400_AcceptLossIsAuditedThoughTheSurvivorKnowsOfNoLoss(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		east, admin := slices.Clone(c.At(nodetest.East)), c.Client("west")
		c.Issue("laptop", vault.RoleSource)
		c.Cut()
		require.ErrorIs(t, c.Revoke("east"), client.OneSite)
		c.Halt(east)
		time.Sleep(nodetest.SettleTime)
		change := replacing(c.Steered, nodetest.East)
		change.AcceptLoss = true
		c.Boot(c.ReshapeBy(admin, change))
		c.Healthy()
		c.RequireAudited("accept-loss", "only the replaced nodes had")
	})
}
