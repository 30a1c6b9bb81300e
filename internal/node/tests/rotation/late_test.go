package rotation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const lateNode = config.MinCellNodes - 1

// backOnImages rotates the secret, and then has both sites serve from images of all machines from before.
// It returns one machine's disk from after the rotation.
func (h *hospital) backOnImages() *disktest.Disk {
	old, images := h.copyFile(), h.CopyDisks(h.Machines)
	require.NoError(h.T, h.rotate(h.Ctx, client.RotateOptions{}))
	newer := h.CopyDisks(h.Machines)[lateNode]
	h.PutBack(h.Machines, images)
	h.Secrets = old
	h.Boot(h.Machines)
	h.Healthy()
	return newer
}

func TestTK1_ALateNodeLeavesTheHoldsLocksAndRevocationsOfAClusterOnImages(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		pc := h.enrolled(h.admin, machine("pc"))
		h.backUp(pc, "pc", 1)
		newer := h.backOnImages()
		before := h.Client("")
		h.Must(before.HoldSources(h.Ctx, "pc", "inquest", "the coroner"))
		h.Must(before.Revoke(h.Ctx, "pc"))
		h.SetPolicy(time.Hour, 7)

		h.bring(lateNode, newer)
		h.Secrets = h.copyFile()
		h.Healthy()
		for _, name := range nodetest.SiteNames {
			officer := h.Client(name)
			holds, err := officer.SourceHolds(h.Ctx)
			require.NoError(t, err)
			require.Len(t, holds, 1)
			policies, err := officer.Policies(h.Ctx)
			require.NoError(t, err)
			require.True(t, policies.Locks("pc"))
		}
		require.ErrorIs(t, h.ListAs(pc), client.Denied)
		h.restoresFromEachSiteAlone()
	})
}

func TestTK5_ALateNodeDropsNoNodesOfAClusterOnImages(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		newer := h.backOnImages()
		added := h.Reshape(h.WithNodes(new(client.Reshaping), nodetest.East, 0, 3))
		h.Boot(added)
		h.Healthy()
		for seed := range uint64(8) {
			h.backUp(h.Client(""), "pc", seed)
		}

		h.bring(lateNode, newer)
		h.Halt(h.Machines[lateNode : lateNode+1])
		for _, name := range nodetest.SiteNames {
			reader := h.Client(name)
			m, err := reader.Shape(h.Ctx)
			require.NoError(t, err)
			for _, node := range added {
				require.NotNil(t, m.Node(node.Config.ID))
			}
			for id, seed := range h.saved {
				nodetest.Restores(t, reader, id, nodetest.NoiseBytes(seed, backupBytes))
			}
		}
	})
}

func TestTK7_ARefusedNodeKeepsNoCellClosed(t *testing.T) {
	for name, abandoned := range map[string]uint64{"as its leader": 0, "by its mark": 20} {
		t.Run(name, func(t *testing.T) {
			inHospital(t, 1, func(t *testing.T, h *hospital) {
				old, images := h.copyFile(), h.CopyDisks(h.Machines)
				require.NoError(t, h.rotate(h.Ctx, client.RotateOptions{}))
				for seed := range abandoned {
					h.backUp(h.Client(""), "pc", 100+seed)
				}
				clear(h.saved)
				newer := h.CopyDisks(h.Machines)[0]
				h.PutBack(h.Machines, images)
				h.Secrets = old
				h.Boot(h.Machines)
				h.Healthy()
				h.Boot(h.Reshape(h.WithNodes(new(client.Reshaping), nodetest.East, 0, 3)))
				h.Healthy()
				h.backUp(h.Client(""), "pc", 1)
				h.bring(0, newer)

				h.Halt(h.Machines)
				h.Boot(h.Machines)
				time.Sleep(time.Minute)
				h.backUp(h.Client(""), "pc", 2)
				for _, name := range nodetest.SiteNames {
					for id, seed := range h.saved {
						nodetest.Restores(t, h.Client(name), id, nodetest.NoiseBytes(seed, backupBytes))
					}
				}
				h.RequireProblem("west", "east-0: It has another history")
			})
		})
	}
}
