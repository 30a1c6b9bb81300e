package stalls_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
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
		for seed := *nodetest.First; seed < *nodetest.First+*nodetest.Seeds; seed++ {
			t.Run(fmt.Sprint(scene.name, "/", seed), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { strikeUnderLoad(t, seed, scene.blows) })
			})
		}
	}
}

// load starts a backup every so often whatever became of the last, from a new client or a connected one.
type load struct {
	backups sync.WaitGroup
	stopped atomic.Bool
	mu      sync.Mutex
	slowest time.Duration
}

func startLoad(c *nodetest.Cluster, seed uint64) *load {
	l := new(load)
	regulars := []*client.Client{c.Client(nodetest.SiteNames[0]), c.Client(nodetest.SiteNames[1]), c.Client(nodetest.SiteNames[0]), c.Client(nodetest.SiteNames[1])}
	l.backups.Go(func() {
		for i := 0; !l.stopped.Load(); i++ {
			own := regulars[i%len(regulars)]
			if i%3 != 0 {
				own = c.Client(nodetest.SiteNames[i%2])
			}
			l.backups.Go(func() {
				began := time.Now()
				_, err := own.Backup(c.T.Context(), nodetest.Noise(seed<<32+uint64(i), 40<<10), client.BackupOptions{Source: fmt.Sprint("source-", i)})
				assert.NoError(c.T, err)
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
	c, _, leaders := nodetest.HealthyCluster(t)
	defer c.Close()
	load := startLoad(c, seed)
	random := rand.New(rand.NewPCG(seed, 0))
	time.Sleep(time.Second + time.Duration(random.IntN(1000))*time.Millisecond)
	var resumes []func()
	var struck []*nodetest.Machine
	began := time.Now()
	for _, b := range blows {
		time.Sleep(b.after - time.Since(began))
		victims := slices.DeleteFunc(slices.Clone(c.Site(b.site)), func(m *nodetest.Machine) bool {
			return slices.Contains(struck, m) || name(m) == leaders[b.site] != b.leader
		})
		victim := victims[random.IntN(len(victims))]
		if struck = append(struck, victim); b.kill {
			c.CutPower([]*nodetest.Machine{victim}, 0, random)
		} else {
			resumes = append(resumes, victim.Process.Mute())
		}
	}
	time.Sleep(nodetest.Outage)
	slowest := load.finish()
	for _, resume := range resumes {
		resume()
	}
	t.Log("the slowest backup took", slowest)
	assert.LessOrEqual(t, slowest, nodetest.LongestStall)
}

// stallGap makes every other cluster nearly idle, where a backup finds no one who has met the fault before it.
func stallGap(seed uint64) time.Duration {
	return []time.Duration{130 * time.Millisecond, 910 * time.Millisecond}[seed%2]
}

// The client is the first to meet the silence, and the cell, which was idle, still has to elect a leader.
func TestAPausedGatewayThatLeadsAnIdleCellCostsOneWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewClusterOf(t, nodetest.Shape{SpareNodes: nodetest.SpareNodes})
		defer c.Close()
		admin := c.Client("")
		require.NoError(t, admin.WaitHealthy(t.Context(), nodetest.Patience))
		status, err := admin.Status(t.Context())
		require.NoError(t, err)
		leader := c.Machines[slices.IndexFunc(c.Machines, func(m *nodetest.Machine) bool { return m.Config.Self().Name == status.Sites[0].Leaders[0] })]

		network := &nodetest.NarrowNetwork{Network: &c.Network}
		network.Only.Store(&leader.Config.Self().Address)
		own := c.ClientOn(nodetest.SiteNames[0], network)
		_, err = own.Backup(t.Context(), nodetest.Noise(1, 40<<10), client.BackupOptions{Source: "laptop"})
		require.NoError(t, err)
		network.Only.Store(nil)
		time.Sleep(time.Second)

		defer leader.Process.Mute()()
		began := time.Now()
		_, err = own.Backup(t.Context(), nodetest.Noise(2, 40<<10), client.BackupOptions{Source: "laptop"})
		require.NoError(t, err)
		t.Log("the backup took", time.Since(began))
		assert.LessOrEqual(t, time.Since(began), nodetest.LongestStall)
	})
}
