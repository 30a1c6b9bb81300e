package direct_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// withUpload opens an upload in cell 0, and connects its client to a node of cell 1 too.
func withUpload(t *testing.T, test func(r rig, h *nodetest.ByHand, node wire.Caller)) {
	withCells(t, func(r rig) {
		h, done := r.ByHand(nodetest.MachineNamed("db"))
		defer done()
		node, hangUp := r.connect(nodetest.MachineNamed("db"), r.cell(1)[0])
		defer hangUp()
		h.Begin()
		test(r, h, node)
	})
}

func mustPut(h *nodetest.ByHand, node wire.Caller, seed uint64) vault.Pointer {
	pointer, err := put(h, node, seed)
	require.NoError(h, err)
	require.EqualValues(h, 1, pointer.Ref.Pack.Cell())
	return pointer
}

func commit(h *nodetest.ByHand, chunks ...vault.Pointer) (client.BackupID, error) {
	var extents []tree.Extent
	for _, p := range chunks {
		extents = append(extents, nodetest.WholeChunk(p))
	}
	return h.Commit(&api.Manifest{}, nodetest.FileOf("data", 0, extents...))
}

func TestR1_AnotherCellChecksEveryChunk(t *testing.T) {
	withUpload(t, func(r rig, h *nodetest.ByHand, node wire.Caller) {
		_, err := put(h, node, 1, func(sealed []byte) { sealed[100]++ })
		require.ErrorContains(r, err, "does not match its key")
		id, err := commit(h, mustPut(h, node, 1))
		require.NoError(r, err)
		nodetest.Restores(r.T, r.Client, id, nodetest.NoiseBytes(1, chunkBytes))
	})
}

func TestR4_AnotherCellGivesAClientOnlyWhatIsItsOwn(t *testing.T) {
	withUpload(t, func(r rig, h *nodetest.ByHand, node wire.Caller) {
		stranger, done := r.connect(nodetest.MachineNamed("laptop"), r.cell(1)[0])
		defer done()
		_, err := put(h, stranger, 1)
		require.ErrorIs(r, err, vault.Denied)

		used, unused := mustPut(h, node, 2), mustPut(h, node, 3)
		id, err := commit(h, used)
		require.NoError(r, err)
		require.NoError(r, read(r.Ctx, node, id[:], used))
		require.Equal(r, 1, r.Actions()["read"], "the trail has it")
		require.ErrorIs(r, read(r.Ctx, stranger, id[:], used), vault.Denied)
		require.ErrorIs(r, read(r.Ctx, node, id[:], unused), vault.Denied)

		_, err = put(h, node, 4)
		require.ErrorIs(r, err, vault.NotFound, "the upload has ended")
		earlier := h.Grants
		h.Begin()
		h.Grants = earlier
		_, err = commit(h, unused)
		require.ErrorIs(r, err, vault.Denied)
	})
}

func TestR12_ChunksInAnotherCellOutlastCleanups(t *testing.T) {
	withUpload(t, func(r rig, h *nodetest.ByHand, node wire.Caller) {
		collect := func() {
			collected := make(chan error, 1)
			go func() { _, err := r.GC(r.Ctx); collected <- err }()
			for ; len(collected) == 0; time.Sleep(200 * time.Millisecond) {
				_, err := api.Renew.Call(r.Ctx, h.Route, &api.RenewRequest{Upload: h.Begun.Upload, Checkpoint: true, Grants: h.Grants})
				require.NoError(r, err)
				h.Grants = nil
			}
			require.NoError(r, <-collected)
		}
		withheld := mustPut(h, node, 1)
		late := h.Grants
		h.Grants = nil
		early := mustPut(h, node, 2)
		collect()

		h.Grants = late
		_, err := commit(h, withheld)
		require.ErrorIs(r, err, vault.Stale, "no checkpoint had it, so cleanup took it")
		h.Grants = nil
		id, err := commit(h, early, mustPut(h, node, 3))
		require.NoError(r, err)
		_, err = r.GC(r.Ctx)
		require.NoError(r, err)
		for _, name := range nodetest.SiteNames {
			nodetest.Restores(r.T, r.Cluster.Client(name), id, append(nodetest.NoiseBytes(2, chunkBytes), nodetest.NoiseBytes(3, chunkBytes)...))
		}
	})
}

func TestR15_AnotherCellGivesNothingOfAnErasedBackup(t *testing.T) {
	withUpload(t, func(r rig, h *nodetest.ByHand, node wire.Caller) {
		chunk := mustPut(h, node, 1)
		id, err := commit(h, chunk)
		require.NoError(r, err)
		h.Begin() // it pins the chunk
		ways := [][]byte{id[:], h.Begun.Upload}
		for _, through := range ways { // the second read leaves it in the node's cache
			require.NoError(r, read(r.Ctx, node, through, chunk))
			require.NoError(r, read(r.Ctx, node, through, chunk))
		}
		nodetest.Split(r.cell(1), r.cell(0))
		_, err = r.Erase(r.Ctx, id)
		require.NoError(r, err)
		for _, through := range ways {
			require.ErrorIs(r, read(r.Ctx, node, through, chunk), vault.Unavailable)
		}
		nodetest.Join(r.cell(1), r.cell(0))
		time.Sleep(nodetest.SettleTime)
		for _, through := range ways {
			require.ErrorIs(r, read(r.Ctx, node, through, chunk), vault.NotFound)
		}
	})
}

func TestAQuotaCountsWhatIsSentToAnotherCell(t *testing.T) {
	withUpload(t, func(r rig, h *nodetest.ByHand, node wire.Caller) {
		require.NoError(r, r.SetQuota(r.Ctx, client.Quota{Sources: "db", Bytes: 3*chunkBytes + chunkBytes/2}))
		for seed := range uint64(3) {
			mustPut(h, node, seed)
		}
		_, err := put(h, node, 3)
		require.ErrorIs(r, err, vault.Full)

		r.steered.Halt(r.cell(1)[:1])
		r.steered.BootAndSettle(r.cell(1)[:1])
		_, err = put(h, node, 3)
		require.ErrorIs(r, err, vault.Full, "the count is not that node's to forget")
	})
}

func TestR20_ACellThatMissedARevocationServesNothingToThatClient(t *testing.T) {
	withUpload(t, func(r rig, h *nodetest.ByHand, node wire.Caller) {
		chunk := mustPut(h, node, 1)
		id, err := commit(h, chunk)
		require.NoError(r, err)
		h.Begin()
		r.steered.Steer(func(call *nodetest.HeldCall) error {
			self := call.From.Config.Self()
			fetchesNews := strings.HasPrefix(call.Method, "settings.") || strings.HasPrefix(call.Method, "records.")
			if self.Cell != 0 && fetchesNews {
				return vault.Errorf(vault.Unavailable, "the call is lost")
			}
			return call.Send()
		})
		_, err = r.Revoke(r.Ctx, "db")
		require.ErrorContains(r, err, "is revoked all the same", "it was made from the secrets, and is not on record")
		require.ErrorIs(r, read(r.Ctx, node, id[:], chunk), vault.Denied)
		_, err = put(h, node, 2)
		require.ErrorIs(r, err, vault.Denied)
	})
}

// A client that has only fallen silent has the whole upload timeout, wherever its last call went.
func TestR7_AClientMaySleepAfterAPutToAnotherCell(t *testing.T) {
	withCells(t, func(r rig) {
		other, hangUp := r.connect(nodetest.MachineNamed("laptop"), r.cell(1)[0])
		defer hangUp()
		jam := &nodetest.Jam{Network: &r.Cluster.Network}
		r.network = jam
		gateway, hangUp := r.connect(nodetest.MachineNamed("db"), r.cell(0)[0])
		defer hangUp()
		node, hangUp := r.connect(nodetest.MachineNamed("db"), r.cell(1)[0])
		defer hangUp()
		h, done := r.ByHand(nodetest.MachineNamed("db"))
		defer done()
		var err error
		h.Begun, err = api.Begin.Call(r.Ctx, gateway, &api.BeginRequest{Source: "db"})
		require.NoError(r, err)
		time.Sleep(time.Second) // so that the put is the later call
		chunk := mustPut(h, node, 1)
		jam.Begin()
		defer jam.Drop()
		for range 180 { // meanwhile the node's own connection to cell 0 stays busy
			require.ErrorIs(r, read(r.Ctx, other, make([]byte, 16), chunk), vault.NotFound)
			time.Sleep(time.Second)
		}
		_, err = api.Renew.Call(r.Ctx, h.Route, &api.RenewRequest{Upload: h.Begun.Upload})
		require.NoError(r, err)
	})
}
