//go:build unix

package room_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/repair"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const smallDisk, streamBytes = 4 << 20, 384 << 10

// crowded is a cluster whose disks at east are small.
type crowded struct {
	*nodetest.Steered
	east, west []*nodetest.Machine // as they began
	size       int                 // of each backup
	seed       uint64
	saved      map[uint64]client.BackupID // by seed
}

func withCrowded(t *testing.T, test func(*crowded)) { withCrowdedAt(t, smallDisk, streamBytes, test) }

func withCrowdedAt(t *testing.T, disk uint64, size int, test func(*crowded)) {
	t.Parallel()
	nodetest.WithSteeredMap(t, 1, func(m *site.Map) { m.Settings.ChunkSize = 64 << 10 }, func(_ *testing.T, s *nodetest.Steered) {
		s.Halt(s.Site(0))
		for _, m := range s.Site(0) {
			m.Config.Capacity = disk
		}
		s.BootAndSettle(s.Site(0))
		test(&crowded{Steered: s, size: size, east: slices.Clone(s.Site(0)), west: slices.Clone(s.Site(1)), saved: map[uint64]client.BackupID{}})
	})
}

// fill makes so many backups, or as many as fit, and returns how many.
func (c *crowded) fill(most int) (count int) {
	via := c.Client("west")
	for ; count < most; count++ {
		c.seed++
		saved, err := via.Backup(c.T.Context(), nodetest.Noise(c.seed, c.size), client.BackupOptions{Source: fmt.Sprint("db-", c.seed)})
		if err != nil {
			require.ErrorIs(c.T, err, client.Full)
			break
		}
		c.saved[c.seed] = saved.ID
	}
	return count
}

// isWholeAtEast reads every backup without west, and without two of east's nodes.
func (c *crowded) isWholeAtEast() {
	require.Zero(c.T, c.Damaged(true))
	c.Halt(slices.Concat(c.west, c.east[:vault.CellFailures]))
	time.Sleep(nodetest.SettleTime)
	east := c.Client("east")
	for seed, id := range c.saved {
		nodetest.Restores(c.T, east, id, nodetest.NoiseBytes(seed, c.size))
	}
}

func TestACellTakesBackupsAfterTwoNodesHaveLostTheirShardsToTheOthers(t *testing.T) {
	withCrowded(t, func(c *crowded) {
		require.Equal(c.T, 42, c.fill(42))
		host := c.east[4:6]
		c.Halt(host)
		time.Sleep(time.Minute)
		c.BootAndSettle(host)
		time.Sleep(time.Minute)
		require.Equal(c.T, 2, c.fill(2))
		c.isWholeAtEast()
	})
}

func TestShardsMoveToAddedNodesThroughPowerCutsAndErasures(t *testing.T) {
	// Three added nodes can take only half of each disk. That must leave room for a shard of the largest pack.
	const disk = smallDisk * 4 / 3
	withCrowdedAt(t, disk, streamBytes*4/3, func(c *crowded) {
		c.fill(100)
		offers := make(chan *repair.Offer)
		c.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "repair.take" {
				select {
				case offers <- h.Request.(*repair.Offer):
				default: // so that every cut has a move left to meet
					return vault.Errorf(vault.Unavailable, "the offer was lost")
				}
			}
			return h.Send()
		})
		added := c.Reshape(c.WithNodes(new(client.Reshaping), 0, 0, 3))
		for _, m := range added {
			m.Config.Capacity = 4 * disk
		}
		c.Boot(added)
		random, admin := rand.New(rand.NewPCG(1, 2)), c.Client("west")
		for cut := range 6 {
			c.Ail(&nodetest.Ailment{Sync: 5 * time.Millisecond, Delay: time.Millisecond})
			var offer *repair.Offer
			select {
			case offer = <-offers:
			case <-time.After(nodetest.Patience):
				require.FailNow(c.T, "no shard moves")
			}
			time.Sleep(time.Duration(random.IntN(80)) * time.Millisecond)
			victims := slices.DeleteFunc(slices.Clone(c.Machines), func(m *nodetest.Machine) bool {
				id := uint32(m.Config.ID)
				return ![]bool{id == offer.To, id == offer.From, m.Config.Self().Site == 0}[cut%3]
			})
			c.CutPower(victims, random.IntN(100), random)
			c.Boot(victims)
			if cut == 4 {
				for _, seed := range slices.Sorted(maps.Keys(c.saved))[:3] {
					_, err := admin.Erase(c.T.Context(), c.saved[seed])
					require.NoError(c.T, err)
					delete(c.saved, seed)
				}
				require.NoError(c.T, admin.StartGC(c.T.Context()))
			}
		}
		c.Ail(nil)
		c.Steer(nil)
		time.Sleep(time.Minute)
		require.Equal(c.T, 8, c.fill(8))
		c.Healthy()
		c.isWholeAtEast()
	})
}

// Room only shrinks here, so a backup that fits just after status has called the cell full would have fitted before.
func TestStatusCallsACellFullBeforeItRefusesAWholePack(t *testing.T) {
	withCrowded(t, func(c *crowded) {
		via := c.Client("west")
		for writable := true; writable; {
			require.Equal(c.T, 1, c.fill(1))
			status, err := via.Status(c.T.Context())
			require.NoError(c.T, err)
			writable = status.Writable
		}
		_, err := via.Backup(c.T.Context(), nodetest.Noise(0, 4900<<10), client.BackupOptions{Source: "large"})
		require.NoError(c.T, err)
	})
}
