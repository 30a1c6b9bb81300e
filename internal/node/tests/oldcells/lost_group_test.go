//go:build unix

package oldcells_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// A small backup is in a group when its home loses its log, and three nodes keep their disks. Only a log's word destroys a shard,
// so it goes if the twin has heard of that group. If not, nothing tells it from a key that both logs have forgotten.
func TestR14_AGroupThatIsLostWithALogLosesItsShardsIfTheTwinHeardOfIt(t *testing.T) {
	for _, heardOf := range []string{"the group", "nothing", "an earlier group of the backup's"} {
		heard := heardOf == "the group"
		t.Run(heardOf, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				east, never := s.Site(0), make(chan struct{})
				s.Save("east", "earlier")
				var held, failed atomic.Bool
				s.Steer(func(h *nodetest.HeldCall) error {
					if h.Method != "gateway.joinGroup" {
						return h.Send()
					}
					if heardOf == "an earlier group of the backup's" && !failed.Swap(true) {
						_ = h.Send()
						return vault.Errorf(vault.Unavailable, "the answer is lost")
					}
					if heard {
						_ = h.Send()
					}
					held.Store(true)
					return h.Until(never)
				})
				ctx, cancel := context.WithCancel(t.Context())
				ended := make(chan error, 1)
				go func() {
					_, err := s.Client("east").Backup(ctx, client.FromFS(nodetest.Archive{Files: 1, FileBytes: 10}), client.BackupOptions{Source: "ward"})
					ended <- err
				}()
				s.Await("the group waits for the twin", held.Load)
				time.Sleep(100 * time.Millisecond)
				require.GreaterOrEqual(t, keyShardsOn(s, east), 2*vault.KeyShards)
				s.Halt(east)
				cancel()
				require.Error(t, <-ended)
				s.Steer(nil)
				for _, m := range east[3:] {
					m.Disk = disktest.New()
				}
				s.BootAndSettle(east)
				s.Healthy()
				time.Sleep(time.Minute)
				// The group's shards must not wait for the new disks to be accepted.
				require.Equal(t, heard, len(backupsWithShardsOn(s, east)) == 1)

				// Until then the earlier backup keeps the shards that its repair has replaced, which would count as strays.
				status, err := s.Client("").Status(t.Context())
				require.NoError(t, err)
				require.NoError(t, s.Client("").AcceptDisks(t.Context(), status.NodesInDoubt()...))
				time.Sleep(time.Minute)
				strays := keyShardsOn(s, east) - vault.KeyShards
				require.Equal(t, heard, strays == 0, "%d shards of no backup", strays)
			})
		})
	}
}

func keyShardsOn(s *nodetest.Steered, machines []*nodetest.Machine) (count int) {
	for _, m := range machines {
		rig, _ := s.Rigs.Load(m)
		count += len(rig.(*nodetest.SteeringRig).Keys.Load().Held())
	}
	return count
}

func backupsWithShardsOn(s *nodetest.Steered, machines []*nodetest.Machine) map[vault.BackupID]bool {
	found := map[vault.BackupID]bool{}
	for _, m := range machines {
		rig, _ := s.Rigs.Load(m)
		for _, id := range rig.(*nodetest.SteeringRig).Keys.Load().Held() {
			found[id] = true
		}
	}
	return found
}
