package node_test

import (
	"bytes"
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

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
)

const (
	// slowSync is what one sync took on a disk capped at 20 operations a second.
	slowSync = 450 * time.Millisecond
	// firstResend is TCP's least wait before it sends a lost packet again. The wait then doubles.
	firstResend = 200 * time.Millisecond
)

// ailment makes a process slow. A nil one is health.
type ailment struct {
	sync  time.Duration // what each sync takes; they queue
	delay time.Duration // added to all that it sends
	loss  float64       // the share of what it sends that is lost
}

var ailments = map[string]*ailment{
	"slow disk":  {sync: slowSync},
	"hung disk":  {sync: 20 * time.Second},
	"slow link":  {delay: 300 * time.Millisecond},
	"lossy link": {loss: 0.3},
}

// Clients come to every node of both sites, so the ailing one is also a gateway and a twin.
func TestASlowNodeStallsBackupsTwoSecondsAtMost(t *testing.T) {
	for name, ailing := range ailments {
		for _, leader := range []bool{false, true} {
			for seed := *first; seed < *first+*seeds; seed++ {
				t.Run(fmt.Sprint(name, "/leader=", leader, "/", seed), func(t *testing.T) {
					t.Parallel()
					synctest.Test(t, func(t *testing.T) { ailUnderLoad(t, seed, ailing, leader) })
				})
			}
		}
	}
}

func ailUnderLoad(t *testing.T, seed uint64, ailing *ailment, leader bool) {
	c, admin, leaders := healthyCluster(t)
	defer c.close()
	load := c.startLoad(seed)
	random := rand.New(rand.NewPCG(seed, 0))
	time.Sleep(time.Second + time.Duration(random.IntN(1000))*time.Millisecond)
	victims := slices.DeleteFunc(slices.Clone(c.site(0)), func(m *machine) bool { return m.name() == leaders[0] != leader })
	victim := victims[random.IntN(len(victims))]
	victim.process.ailing.Store(ailing)
	time.Sleep(2 * outage)
	slowest := load.finish()
	t.Log(t.Name(), "the slowest backup took", slowest)
	assert.LessOrEqual(t, slowest, longestStall)

	status, err := admin.Status(t.Context())
	require.NoError(t, err)
	assert.Equal(t, []string{victim.name()}, status.Sites[0].NodesSlow)
	assert.Empty(t, status.Sites[1].NodesSlow)
	assert.NotContains(t, status.Sites[0].Leaders, victim.name())

	victim.process.ailing.Store(nil)
	time.Sleep(time.Minute)
	require.NoError(t, admin.WaitHealthy(t.Context(), patience))
	status, err = admin.Status(t.Context())
	require.NoError(t, err)
	assert.Empty(t, status.Sites[0].NodesSlow)
	only := &narrowNetwork{Network: &c.network}
	only.only.Store(&victim.config.Self().Address)
	_, err = c.clientOn(siteNames[0], only).Backup(t.Context(), noise(seed, 40<<10), client.BackupOptions{Source: "laptop"})
	assert.NoError(t, err, "it serves clients again")
}

func TestNoNodeIsDemotedWhenAllAreSlow(t *testing.T) {
	for _, name := range []string{"slow disk", "slow link"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, admin, leaders := healthyCluster(t)
				defer c.close()
				load := c.startLoad(1)
				c.ail(ailments[name])
				for range 2 * outage / time.Second {
					time.Sleep(time.Second)
					status, err := admin.Status(t.Context())
					require.NoError(t, err)
					for s, at := range status.Sites {
						assert.Empty(t, at.NodesSlow)
						assert.Equal(t, leaders[s:s+1], at.Leaders)
					}
				}
				c.ail(nil)
				load.finish()
			})
		})
	}
}

// With no spare left, a slow node must still take its shards.
func TestASlowNodeIsUsedWhenNoOtherCanBe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, admin, _ := healthyCluster(t)
		defer c.close()
		load, victim := c.startLoad(1), c.site(0)[spareNodes]
		victim.process.ailing.Store(ailments["slow disk"])
		time.Sleep(outage)
		status, err := admin.Status(t.Context())
		require.NoError(t, err)
		require.Equal(t, []string{victim.name()}, status.Sites[0].NodesSlow)
		c.cutPower(c.site(0)[:spareNodes], 0, rand.New(rand.NewPCG(1, 0)))
		time.Sleep(2 * outage)
		load.finish()
	})
}

func (c *cluster) ail(ailing *ailment) {
	for _, m := range c.machines {
		m.process.ailing.Store(ailing)
	}
}

func (m *machine) name() string { return m.config.Self().Name }

// diskDelay makes the process's syncs wait their turn.
func (p *process) diskDelay() errorfs.Injector {
	var mu sync.Mutex
	var free time.Time
	return errorfs.InjectorFunc(func(op errorfs.Op) error {
		// No backup waits for the databases' syncs. They are made under locks, which would stop simulated time.
		database := strings.HasPrefix(op.Path, "/data/index") || strings.HasPrefix(op.Path, "/data/cell/state")
		if ailing := p.ailing.Load(); ailing != nil && !database && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			mu.Lock()
			wait := min(max(time.Until(free), 0), 4*slowSync) + ailing.sync
			free = time.Now().Add(wait)
			mu.Unlock()
			time.Sleep(wait)
		}
		return nil
	})
}

func (a *ailment) transit() (took time.Duration) {
	if a == nil {
		return 0
	}
	for wait := firstResend; rand.Float64() < a.loss; wait *= 2 {
		took += wait
	}
	return took + a.delay
}

// ailingConn delivers writes late and in order, without making the writer wait.
type ailingConn struct {
	net.Conn
	of     *process
	closed atomic.Bool
	mu     sync.Mutex
	last   chan struct{} // closed once all that was written has arrived; nil while nothing has been late
}

// later reports false, and does nothing, if nothing needs to wait.
func (c *ailingConn) later(deliver func()) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	transit := c.of.ailing.Load().transit()
	if transit == 0 && c.last == nil {
		return false
	}
	before, arrived := c.last, make(chan struct{})
	c.last = arrived
	time.AfterFunc(transit, func() {
		if before != nil {
			<-before
		}
		deliver()
		close(arrived)
	})
	return true
}

func (c *ailingConn) Write(p []byte) (int, error) {
	kept := bytes.Clone(p)
	if c.closed.Load() {
		return 0, net.ErrClosed
	} else if c.later(func() { _, _ = c.Conn.Write(kept) }) {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c *ailingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.closed.Load() {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *ailingConn) Close() error {
	if c.closed.Swap(true) || !c.later(func() { _ = c.Conn.Close() }) {
		return c.Conn.Close()
	}
	return c.SetReadDeadline(time.Now())
}
