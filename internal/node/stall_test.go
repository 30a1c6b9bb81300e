package node_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Time is simulated here, so a stall is made of waits alone and does not depend on the machine.
const (
	longestStall = 2 * time.Second
	spareNodes   = 3 // so that six remain after three faults
	outage       = 6 * time.Second
)

// blow is one node's failure, some time into the load.
type blow struct {
	after        time.Duration
	site         int
	leader, kill bool
}

func TestAFailedNodeStallsBackupsTwoSecondsAtMost(t *testing.T) {
	for _, scene := range []struct {
		name  string
		blows []blow
	}{
		{"paused node", []blow{{}}},
		{"paused leader", []blow{{leader: true}}},
		{"killed leader", []blow{{leader: true, kill: true}}},
		{"a kill and two pauses", []blow{{kill: true}, {after: 300 * time.Millisecond}, {after: 600 * time.Millisecond, site: 1}}},
	} {
		for seed := *first; seed < *first+*seeds; seed++ {
			t.Run(fmt.Sprint(scene.name, "/", seed), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { strikeUnderLoad(t, seed, scene.blows) })
			})
		}
	}
}

// healthyCluster also returns a client, and the name of each site's leader.
func healthyCluster(t *testing.T) (c *cluster, admin *client.Client, leaders []string) {
	c = newClusterOf(t, shape{spareNodes: spareNodes})
	admin = c.client("")
	require.NoError(t, admin.WaitHealthy(t.Context(), patience))
	status, err := admin.Status(t.Context())
	require.NoError(t, err)
	return c, admin, []string{status.Sites[0].Leaders[0], status.Sites[1].Leaders[0]}
}

// load starts a backup every so often whatever became of the last, from a new client or a connected one.
type load struct {
	backups sync.WaitGroup
	stopped atomic.Bool
	mu      sync.Mutex
	slowest time.Duration
}

func (c *cluster) startLoad(seed uint64) *load {
	l := new(load)
	regulars := []*client.Client{c.client(siteNames[0]), c.client(siteNames[1]), c.client(siteNames[0]), c.client(siteNames[1])}
	l.backups.Go(func() {
		for i := 0; !l.stopped.Load(); i++ {
			own := regulars[i%len(regulars)]
			if i%3 != 0 {
				own = c.client(siteNames[i%2])
			}
			l.backups.Go(func() {
				began := time.Now()
				_, err := own.Backup(c.t.Context(), noise(seed<<32+uint64(i), 40<<10), client.BackupOptions{Source: fmt.Sprint("source-", i)})
				assert.NoError(c.t, err)
				l.mu.Lock()
				defer l.mu.Unlock()
				l.slowest = max(l.slowest, time.Since(began))
			})
			time.Sleep(stallGap(seed))
		}
	})
	return l
}

// finish returns how long the slowest backup took.
func (l *load) finish() time.Duration {
	l.stopped.Store(true)
	l.backups.Wait()
	return l.slowest
}

func strikeUnderLoad(t *testing.T, seed uint64, blows []blow) {
	c, _, leaders := healthyCluster(t)
	defer c.close()
	load := c.startLoad(seed)
	random := rand.New(rand.NewPCG(seed, 0))
	time.Sleep(time.Second + time.Duration(random.IntN(1000))*time.Millisecond)
	var resumes []func()
	var struck []*machine
	began := time.Now()
	for _, b := range blows {
		time.Sleep(b.after - time.Since(began))
		victims := slices.DeleteFunc(slices.Clone(c.site(b.site)), func(m *machine) bool {
			return slices.Contains(struck, m) || m.name() == leaders[b.site] != b.leader
		})
		victim := victims[random.IntN(len(victims))]
		if struck = append(struck, victim); b.kill {
			c.cutPower([]*machine{victim}, 0, random)
		} else {
			resumes = append(resumes, victim.process.mute())
		}
	}
	time.Sleep(outage)
	slowest := load.finish()
	for _, resume := range resumes {
		resume()
	}
	t.Log("the slowest backup took", slowest)
	assert.LessOrEqual(t, slowest, longestStall)
}

// stallGap makes every other cluster nearly idle, where a backup finds no one who has met the fault before it.
func stallGap(seed uint64) time.Duration {
	return []time.Duration{130 * time.Millisecond, 910 * time.Millisecond}[seed%2]
}

func noiseBytes(seed uint64, size int) []byte {
	data := make([]byte, size)
	var key [32]byte
	copy(key[:], fmt.Sprint(seed))
	_, _ = io.ReadFull(rand.NewChaCha8(key), data) // it never fails
	return data
}

func noise(seed uint64, size int) client.Input {
	return client.Stream("data", bytes.NewReader(noiseBytes(seed, size)))
}

// The client is the first to meet the silence, and the cell, which was idle, still has to elect a leader.
func TestAPausedGatewayThatLeadsAnIdleCellCostsOneWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterOf(t, shape{spareNodes: spareNodes})
		defer c.close()
		admin := c.client("")
		require.NoError(t, admin.WaitHealthy(t.Context(), patience))
		status, err := admin.Status(t.Context())
		require.NoError(t, err)
		leader := c.machines[slices.IndexFunc(c.machines, func(m *machine) bool { return m.config.Self().Name == status.Sites[0].Leaders[0] })]

		network := &narrowNetwork{Network: &c.network}
		network.only.Store(&leader.config.Self().Address)
		own := c.clientOn(siteNames[0], network)
		_, err = own.Backup(t.Context(), noise(1, 40<<10), client.BackupOptions{Source: "laptop"})
		require.NoError(t, err)
		network.only.Store(nil)
		time.Sleep(time.Second)

		defer leader.process.mute()()
		began := time.Now()
		_, err = own.Backup(t.Context(), noise(2, 40<<10), client.BackupOptions{Source: "laptop"})
		require.NoError(t, err)
		t.Log("the backup took", time.Since(began))
		assert.LessOrEqual(t, time.Since(began), longestStall)
	})
}

// narrowNetwork refuses all addresses but one, while that is set.
type narrowNetwork struct {
	wire.Network
	only atomic.Pointer[string]
}

func (n *narrowNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if only := n.only.Load(); only != nil && *only != address {
		return nil, net.ErrClosed
	}
	return n.Network.Dial(ctx, address)
}
