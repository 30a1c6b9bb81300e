package repair_test

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/stores/repair"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

func withShortLists(t *testing.T, packs int) (c *packstest.Cluster, all []packstest.Stored) {
	c = packstest.New(t, 1, func(n *packstest.Node) { n.MaxJobs = 3 })
	for range packs {
		all = append(all, c.Store(0, 2, 100))
	}
	return c, all
}

func TestRepairGoesOnFromTheAuditsCursor(t *testing.T) {
	for name, fault := range map[string]func(*packstest.Cluster){
		"an empty disk": func(c *packstest.Cluster) { c.Wipe(3) },
		"two":           func(c *packstest.Cluster) { c.Wipe(3, 4) },
		"a dead node":   func(c *packstest.Cluster) { c.Nodes[4].Halt() },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, all := withShortLists(t, 120)
				fault(c)
				time.Sleep(repair.DeadGrace + 2*repair.AuditTick)
				c.MustBeWhole(0, all...)
				if name != "a dead node" { // whose absence has each node audit at every tick
					require.LessOrEqual(t, c.Nodes[3].Repair.Audits(), uint64(8), "and not one for every three shards")
				}
			})
		})
	}
}

func TestASecondLossInMidRoundIsRepairedAndReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, all := withShortLists(t, 120)
		for _, n := range c.Nodes {
			n.Delay.Store(int64(100 * time.Millisecond))
		}
		c.Wipe(3)
		time.Sleep(2 * time.Second)
		require.True(t, c.Nodes[3].Repair.MayLack(), "though it has rebuilt all the shards that its audit named")
		require.NotZero(t, c.Report(0).Cell.DegradedPacks)
		c.Wipe(4)
		time.Sleep(time.Minute)
		c.MustBeWhole(0, all...)
	})
}

// armDisk counts the requests that a disk with an arm would get, and those for which it would have to move it.
type armDisk struct {
	vfs.FS
	*armCounts
	name string
	end  int64
}

type armCounts struct {
	mu              sync.Mutex
	requests, seeks int
}

type armFile struct {
	vfs.File
	disk *armDisk
	name string
}

func (d *armDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	return armFile{file, d, name}, err
}

// Prefetch is the disk's request. The read that follows finds the bytes in memory.
func (f armFile) Prefetch(offset, length int64) error {
	const passedOver = 1 << 20 // in less time than a turn of the disk takes
	d := f.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.requests++; f.name != d.name || offset < d.end || offset > d.end+passedOver {
		d.seeks++
	}
	d.name, d.end = f.name, offset+length
	return nil
}

// BenchmarkRefillADisk reports the work of the other disks for each shard of packs of 2.5 MiB.
func BenchmarkRefillADisk(b *testing.B) {
	counts, shards := new(armCounts), 0
	for b.Loop() {
		c := packstest.NewSized(b, 1, 12, func(n *packstest.Node) { n.FS = &armDisk{FS: n.FS, armCounts: counts} })
		for range 200 {
			if slices.Contains(c.Holders(0, c.Store(0, 80, 32<<10)), 3) {
				shards++
			}
		}
		c.Wipe(3)
		require.Eventually(b, func() bool { return !c.Nodes[3].Repair.MayLack() }, time.Minute, 10*time.Millisecond)
	}
	b.ReportMetric(float64(counts.requests)/float64(shards), "requests/shard")
	b.ReportMetric(float64(counts.seeks)/float64(shards), "seeks/shard")
}
