package direct_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const backupBytes = 36 << 20

var backupOptions = client.BackupOptions{Source: "db"}

func TestBytesGoStraightToEveryCellWhateverItsClockSays(t *testing.T) {
	withCells(t, func(r rig) {
		r.steered.Skew(r.cell(1), 10*time.Minute)
		r.steered.Skew(r.cell(2), -10*time.Minute)
		network := r.metered()
		r.Client = r.Cluster.ClientOn(east, network)
		requireSpread := func() {
			var total int64
			for cell := range network.bytes {
				bytes := network.bytes[cell].Swap(0)
				require.Greater(r, bytes, int64(backupBytes/6), "cell %d", cell)
				total += bytes
			}
			require.Less(r, total, int64(backupBytes+2<<20), "nothing travels twice")
		}
		id := r.Save(nodetest.Noise(1, backupBytes), backupOptions)
		requireSpread()
		nodetest.Restores(r.T, r.Client, id, nodetest.NoiseBytes(1, backupBytes))
		requireSpread()
	})
}

func TestAClientThatReachesOnlyItsCatalogCellSucceeds(t *testing.T) {
	withCells(t, func(r rig) {
		refuses := func(context.Context) error { return net.ErrClosed }
		drops := func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
		for seed, firewall := range []func(context.Context) error{refuses, drops} {
			network, began := r.metered(), time.Now()
			network.firewall = firewall
			r.Client = r.Cluster.ClientOn(east, network)
			id := r.Save(nodetest.Noise(uint64(seed), backupBytes), backupOptions)
			nodetest.Restores(r.T, r.Cluster.ClientOn(east, network), id, nodetest.NoiseBytes(uint64(seed), backupBytes))
			require.Less(r, time.Since(began), 5*time.Second, "in simulated time")
		}
	})
}

// Each fault strikes a node while it holds a client's call, and has just got its permit.
func TestANodeThatFailsWithAPermitInHandCostsOnlyTime(t *testing.T) {
	faults := map[string]func(r rig, m *nodetest.Machine) (undo func()){
		"power": func(r rig, m *nodetest.Machine) func() {
			r.steered.Halt([]*nodetest.Machine{m})
			return func() { r.steered.Boot([]*nodetest.Machine{m}) }
		},
		"pause": func(_ rig, m *nodetest.Machine) func() { return m.Process.Mute() },
		"its cell is cut from the catalog": func(r rig, m *nodetest.Machine) func() {
			own := r.cell(m.Config.Self().Cell)
			nodetest.Split(own, r.cell(0))
			heal := time.AfterFunc(5*time.Second, func() { nodetest.Join(own, r.cell(0)) })
			return func() { heal.Reset(0) }
		},
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			withCells(t, func(r rig) {
				during := func(method string, work func()) {
					var struck atomic.Bool
					var striking sync.WaitGroup
					var undo func()
					r.steered.Steer(func(call *nodetest.HeldCall) error {
						err := call.Send()
						if call.Method == method && err == nil && struck.CompareAndSwap(false, true) {
							striking.Go(func() { undo = fault(r, call.From) })
							time.Sleep(time.Millisecond)
						}
						return err
					})
					work()
					require.True(r, struck.Load())
					striking.Wait()
					undo()
					r.steered.Healthy()
				}
				var id client.BackupID
				want := nodetest.NoiseBytes(1, backupBytes)
				during("gateway.permit_put", func() { id = r.Save(nodetest.Noise(1, backupBytes), backupOptions) })
				during("gateway.permit_read", func() { nodetest.Restores(r.T, r.Cluster.Client(east), id, want) })
				_, err := r.GC(r.Ctx)
				require.NoError(r, err)
				require.Zero(r, r.Cluster.Damaged(true))
				nodetest.Restores(r.T, r.Cluster.Client("west"), id, want)
			})
		})
	}
}

func TestR24_ABackupThatIsParkedGoesStraightToEveryCellOfItsSite(t *testing.T) {
	withCells(t, func(r rig) {
		west := slices.DeleteFunc(slices.Clone(r.Cluster.Machines), func(m *nodetest.Machine) bool { return m.Config.Self().Site == 0 })
		r.steered.Halt(west)
		time.Sleep(nodetest.SettleTime)
		network, want := r.metered(), nodetest.NoiseBytes(1, backupBytes)
		parked, err := r.Cluster.ClientOn(east, network).Backup(r.Ctx, nodetest.Noise(1, backupBytes), client.BackupOptions{Source: "db", Park: true})
		require.ErrorIs(r, err, client.OneSite)
		for cell := range network.bytes {
			require.InDelta(r, backupBytes/cells, network.bytes[cell].Load(), backupBytes/6, "cell %d", cell)
		}
		nodetest.Restores(r.T, r.Client, parked.ID, want)
		r.steered.Boot(west)
		r.steered.Healthy()
		nodetest.Restores(r.T, r.Cluster.Client("west"), parked.ID, want)
	})
}

func TestACellThatIsMuchFullerPassesPacksOn(t *testing.T) {
	withCells(t, func(r rig) {
		small := r.cell(1)
		r.steered.Halt(small)
		for _, m := range small {
			m.Config.Capacity = 256 << 20
		}
		r.steered.Boot(small)
		r.steered.Healthy()
		h, done := r.ByHand(nodetest.MachineNamed("db"))
		defer done()
		h.Begin()
		node, hangUp := r.connect(nodetest.MachineNamed("db"), small[0])
		defer hangUp()
		for i, m := range r.cell(0) { // each learns its own cell's room, as it takes the cells in turn
			gateway, hangUp := r.connect(nodetest.MachineNamed("db"), m)
			for turn := range cells {
				_, err := put(h, gateway, uint64(100+cells*i+turn))
				require.NoError(r, err)
			}
			hangUp()
		}
		passedOn := 0
		for seed := range uint64(60) { // each has a chance of a third at least
			chunk, err := put(h, node, seed)
			require.NoError(r, err)
			if chunk.Ref.Pack.Cell() != 1 {
				passedOn++
			}
		}
		require.NotZero(r, passedOn)
	})
}
