//go:build unix

package stalls_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/packs"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// quickMachines gives syncs and calls a little time, without which nothing would take any.
var quickMachines = &nodetest.Ailment{Sync: 2 * time.Millisecond, Delay: time.Millisecond}

const tinyBytes = 20 << 10

// tinyBackups makes one every so often at east, until stop is called. That returns how long each took.
func tinyBackups(c *nodetest.Cluster, bytes int, gap time.Duration) (stop func() []time.Duration) {
	ctx, cancel := context.WithCancel(c.T.Context())
	own := c.Client("east")
	var (
		all  sync.WaitGroup
		mu   sync.Mutex
		took []time.Duration
	)
	all.Go(func() {
		for pace.Sleep(ctx, gap) {
			all.Go(func() {
				began, seed := time.Now(), rand.Uint64()
				_, err := own.Backup(c.T.Context(), nodetest.Noise(seed, bytes), client.BackupOptions{Source: fmt.Sprint("tiny-", seed)})
				assert.NoError(c.T, err)
				mu.Lock()
				defer mu.Unlock()
				took = append(took, time.Since(began))
			})
		}
	})
	return func() []time.Duration {
		cancel()
		all.Wait()
		return took
	}
}

func TestRepairBesideALightLoadKeepsHalfOfItsSpeed(t *testing.T) {
	t.Parallel()
	nodetest.WithSteeredMap(t, 1, func(m *site.Map) { m.Settings.ChunkSize = 64 << 10 }, func(t *testing.T, s *nodetest.Steered) {
		_, err := s.Client("east").Backup(t.Context(), nodetest.Noise(1, 128<<20), client.BackupOptions{Source: "archive"})
		require.NoError(t, err)
		// Reads take as long as they would from a disk. It returns the share of the repair's time in which some ran,
		// and their rate, which also falls if fewer run side by side.
		const readTime = 20 * time.Millisecond
		swapDisk := func(m *nodetest.Machine) (share, perSecond float64) {
			var mu sync.Mutex
			var first, last time.Time
			var reading time.Duration
			var reads float64
			s.Steer(func(h *nodetest.HeldCall) error {
				if h.From == m && h.Method == "shard.get" {
					mu.Lock()
					if first.IsZero() {
						first = time.Now()
					}
					reads++
					reading += readTime - max(time.Until(last), 0)
					last = time.Now().Add(readTime)
					mu.Unlock()
					time.Sleep(readTime)
				}
				return h.Send()
			})
			s.Halt([]*nodetest.Machine{m})
			m.Disk = disktest.New()
			s.Boot([]*nodetest.Machine{m})
			s.Healthy()
			mu.Lock()
			defer mu.Unlock()
			require.Greater(t, reading, readTime, "the repair has steps to rest between")
			took := last.Sub(first).Seconds()
			return reading.Seconds() / took, reads / took
		}
		s.Ail(quickMachines)
		idle, idleRate := swapDisk(s.Site(0)[6])
		stop := tinyBackups(s.Cluster, tinyBytes, time.Second/18)
		time.Sleep(2 * time.Second)
		beside, besideRate := swapDisk(s.Site(0)[6])
		stop()
		t.Log("repair read for", idle, "of its time when idle, and", beside, "beside the backups")
		require.GreaterOrEqual(t, beside, idle/2)
		require.GreaterOrEqual(t, besideRate, idleRate/2)
	})
}

// thinLink carries all that east sends to west, one write after another.
type thinLink struct {
	bytesPerSecond int

	mu      sync.Mutex
	free    time.Time
	carried int
}

func (l *thinLink) carry(bytes int) {
	l.mu.Lock()
	wait := max(time.Until(l.free), 0) + time.Duration(bytes)*time.Second/time.Duration(l.bytesPerSecond)
	l.free, l.carried = time.Now().Add(wait), l.carried+bytes
	l.mu.Unlock()
	time.Sleep(wait)
}

func (l *thinLink) total() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.carried
}

// start starts machines that reach the other site over the link.
func (l *thinLink) start(c *nodetest.Cluster, machines []*nodetest.Machine) {
	c.Prepare(machines)
	for _, m := range machines {
		m.Process.Network = linkedNetwork{m.Process.Network, l, nodetest.SiteNames[m.Config.Self().Site]}
	}
	c.Run(machines)
	c.Ail(quickMachines)
}

type linkedNetwork struct {
	wire.Network
	link *thinLink
	site string
}

func (n linkedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	if err != nil || strings.HasPrefix(address, n.site) {
		return conn, err
	}
	return linkedConn{conn, n.link, n.site == nodetest.SiteNames[0]}, nil
}

type linkedConn struct {
	net.Conn
	link     *thinLink
	fromEast bool
}

func (c linkedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if !c.fromEast {
		c.link.carry(n)
	}
	return n, err
}

func (c linkedConn) Write(p []byte) (int, error) {
	if c.fromEast {
		c.link.carry(len(p))
	}
	return c.Conn.Write(p)
}

const tenMegabits = 1_250_000 // in bytes a second

func TestARefillFillsAThinLinkAndSlowsSmallBackupsThreefoldAtMost(t *testing.T) {
	t.Parallel()
	usual, beside := refillOverAThinLink(t, tenMegabits, tinyBytes)
	assert.LessOrEqual(t, slices.Max(beside), min(3*usual, time.Second/2))
	usual, beside = refillOverAThinLink(t, tenMegabits/2, 1<<10)
	assert.LessOrEqual(t, slices.Max(beside), 3*usual)
}

// refillOverAThinLink empties west, and demands that it copies east's data whole, once, and at nearly the link's rate.
// It returns the time of the quickest small backup before that, and the times of those beside the refill, in rising order.
func refillOverAThinLink(t *testing.T, bytesPerSecond, backupBytes int) (usual time.Duration, beside []time.Duration) {
	const stored = 40 << 20
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewSettledCluster(t)
		defer c.Close()
		admin := c.Client("east")
		archive, err := admin.Backup(t.Context(), nodetest.Noise(1, stored), client.BackupOptions{Source: "archive"})
		require.NoError(t, err)
		link, random := &thinLink{bytesPerSecond: bytesPerSecond}, rand.New(rand.NewPCG(1, 1))
		c.CutPower(c.Machines, 100, random)
		link.start(c, c.Machines)
		require.NoError(t, admin.WaitHealthy(t.Context(), nodetest.Patience))
		time.Sleep(nodetest.SettleTime)
		stop := tinyBackups(c, backupBytes, time.Second)
		time.Sleep(10 * time.Second)
		usual = slices.Min(stop())

		c.CutPower(c.Site(1), 100, random)
		for _, m := range c.Site(1) {
			m.Disk = disktest.New()
		}
		began, before := time.Now(), link.total()
		link.start(c, c.Site(1))
		time.Sleep(5 * time.Second)
		stop = tinyBackups(c, backupBytes, time.Second)
		require.NoError(t, admin.WaitHealthy(t.Context(), 10*time.Minute))
		took := time.Since(began)
		beside = stop()
		crossed := link.total() - before
		t.Log("the refill took", took, "and", crossed, "bytes; backups took", usual, "before it, and", beside, "beside it")
		assert.LessOrEqual(t, crossed, stored*11/10)
		assert.LessOrEqual(t, took, stored*time.Second/time.Duration(bytesPerSecond)*3/2)
		slices.Sort(beside)

		c.CutPower(c.Site(0), 100, random)
		time.Sleep(nodetest.SettleTime)
		nodetest.Restores(t, c.Client("west"), archive.ID, nodetest.NoiseBytes(1, stored))
	})
	return usual, beside
}

func TestCopiesUnderWayOutlastTheRefillingCellsLeader(t *testing.T) {
	t.Parallel()
	nodetest.WithSteeredMap(t, 1, func(m *site.Map) { m.Settings.ChunkSize = 64 << 10 }, func(t *testing.T, s *nodetest.Steered) {
		const size = 1 << 20
		east, west := s.Client("east"), s.Site(1)
		for seed := range uint64(4) {
			_, err := east.Backup(t.Context(), nodetest.Noise(seed, size), client.BackupOptions{Source: fmt.Sprint("db-", seed)})
			require.NoError(t, err)
		}
		var mu sync.Mutex
		var leader *nodetest.Machine
		begun, waiting, linkOpens := map[string]int{}, 0, make(chan struct{})
		s.Steer(func(h *nodetest.HeldCall) error {
			reads := h.Method == "packs.read" || h.Method == "packs.slice"
			mu.Lock()
			switch {
			case h.Method == "rebuild.echo" && leader == nil:
				leader = h.From
			case h.Method == "packs.describe":
				begun[fmt.Sprintf("%s, pack %x", h.From.Config.Self().Name, h.Request.(*packs.DescribeRequest).Pack)]++
			case reads:
				waiting++
			}
			mu.Unlock()
			if reads {
				<-linkOpens
			}
			return h.Send()
		})
		s.Halt(west)
		for _, m := range west {
			m.Disk = disktest.New()
		}
		s.Boot(west)
		s.Await("copies are under way", func() bool {
			mu.Lock()
			defer mu.Unlock()
			return waiting > 0 && leader != nil
		})
		deposed := []*nodetest.Machine{leader}
		others := slices.DeleteFunc(slices.Clone(west), func(m *nodetest.Machine) bool { return m == leader })
		nodetest.Split(deposed, others)
		time.Sleep(site.CallTimeout / 4)
		nodetest.Join(deposed, others)
		time.Sleep(site.CallTimeout / 2)
		close(linkOpens)
		s.Healthy()
		mu.Lock()
		defer mu.Unlock()
		for which, times := range begun {
			assert.Equal(t, 1, times, "copies begun by %s", which)
		}
	})
}

// Busy processors at the twin delay most calls, by far more than a refill may. That is no queue, and no reason to go slowly.
func TestARefillIsNotThrottledByJitter(t *testing.T) {
	t.Parallel()
	const stored, trip = 8 << 20, 20 * time.Millisecond
	jitters := []int{25, 9, 115, 12, 15, 44, 0, 29, 19, 70, 11, 33, 24} // in milliseconds, as on an overloaded machine
	nodetest.WithSteeredMap(t, 1, func(*site.Map) {}, func(t *testing.T, s *nodetest.Steered) {
		_, err := s.Client("east").Backup(t.Context(), nodetest.Noise(1, stored), client.BackupOptions{Source: "archive"})
		require.NoError(t, err)
		var echoes, reads atomic.Int64
		cross := func(calls *atomic.Int64) {
			time.Sleep(trip + time.Duration(jitters[int(calls.Add(1))%len(jitters)])*time.Millisecond)
		}
		s.Steer(func(h *nodetest.HeldCall) error {
			switch {
			case h.Method == "rebuild.echo" && h.ToCell:
				cross(&echoes)
			case h.Method == "packs.read" || h.Method == "packs.slice":
				cross(&reads)
			}
			return h.Send()
		})
		west := s.Site(1)
		s.Halt(west)
		for _, m := range west {
			m.Disk = disktest.New()
		}
		began := time.Now()
		s.Boot(west)
		require.NoError(t, s.Client("east").WaitHealthy(t.Context(), 10*time.Minute))
		t.Log("the refill took", time.Since(began))
		require.Less(t, time.Since(began), time.Minute)
	})
}
