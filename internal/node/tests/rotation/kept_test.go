package rotation

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// keepReplacedSecrets has keys repaired onto too many nodes in doubt.
func (h *hospital) keepReplacedSecrets() {
	for i := range uint64(10) {
		h.backUp(h.Client(""), fmt.Sprint("pc-", i), i)
	}
	for i := 3; i < 8; i++ {
		one := h.Site(0)[i : i+1]
		h.Halt(one)
		h.SwapData(one, nil)
		h.Boot(one)
		h.Healthy()
	}
}

func TestR32_ARotationIsIncompleteWhileAnOldSecretIsKept(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		h.keepReplacedSecrets()
		old, wraps := h.Secrets.MasterSecret, h.wraps()
		impatient, cancel := context.WithTimeout(h.Ctx, 2*time.Minute)
		defer cancel()
		require.Error(t, h.rotate(impatient, client.RotateOptions{}))
		status, err := h.admin.Status(h.Ctx)
		require.NoError(t, err)
		require.True(t, status.MasterSecret.InForce)
		require.False(t, status.MasterSecret.Complete)
		require.Positive(t, h.opened(old, wraps))

		require.NoError(t, h.admin.AcceptDisks(h.Ctx, status.NodesInDoubt()...))
		require.NoError(t, h.rotate(h.Ctx, client.RotateOptions{}))
		require.Zero(t, h.opened(old, wraps))
	})
}

// A leader of 0.8.0 reads no reply, and calls the rotation complete unless three of its calls fail.
func TestTK3_ANodeThatKeepsAnOldSecretSaysSoByAnError(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		h.keepReplacedSecrets()
		var asked, failed atomic.Int64
		h.Steer(func(call *nodetest.HeldCall) error {
			err := call.Send()
			if call.Method == "keys.shed" && call.FromSite(0) && asked.Add(1) <= int64(len(h.Site(0))) && err != nil {
				failed.Add(1)
			}
			return err
		})
		impatient, cancel := context.WithTimeout(h.Ctx, time.Minute)
		defer cancel()
		require.Error(t, h.rotate(impatient, client.RotateOptions{}))
		require.Greater(t, failed.Load(), int64(vault.CellFailures))
	})
}

func TestTK4_AReplacedShardOfALostKeyHoldsUpNoRotation(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		h.backUp(h.Client(""), "pc", 1)
		holds := func(m *nodetest.Machine) bool { return len(nodetest.SlotsOn(t, m.Disk)) > 0 }
		late := h.Site(0)[slices.IndexFunc(h.Site(0), holds)]
		others := slices.DeleteFunc(slices.Clone(h.Machines), func(m *nodetest.Machine) bool { return m == late })
		h.Halt([]*nodetest.Machine{late})
		time.Sleep(time.Minute)
		h.Halt(others)
		for _, m := range others {
			require.NoError(t, m.Disk.RemoveAll("/data/keys/slots"))
		}
		h.BootAndSettle(h.Machines)
		time.Sleep(time.Minute)
		status, err := h.admin.Status(h.Ctx)
		require.NoError(t, err)
		require.NoError(t, h.admin.AcceptDisks(h.Ctx, status.NodesInDoubt()...))

		impatient, cancel := context.WithTimeout(h.Ctx, 2*time.Minute)
		defer cancel()
		require.NoError(t, h.rotate(impatient, client.RotateOptions{}))
		require.True(t, holds(late), "the shard stays, in case other disks come back")
	})
}
