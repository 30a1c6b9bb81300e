package stalls_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

var ailments = map[string]*nodetest.Ailment{
	"slow disk":  {Sync: nodetest.SlowSync},
	"hung disk":  {Sync: 20 * time.Second},
	"slow link":  {Delay: 300 * time.Millisecond},
	"lossy link": {Loss: 0.3},
}

// Clients come to every node of both sites, so the ailing one is also a gateway and a twin.
func TestASlowNodeStallsBackupsTwoSecondsAtMost(t *testing.T) {
	for name, ailing := range ailments {
		for _, leader := range []bool{false, true} {
			for seed := *nodetest.First; seed < *nodetest.First+*nodetest.Seeds; seed++ {
				t.Run(fmt.Sprint(name, "/leader=", leader, "/", seed), func(t *testing.T) {
					t.Parallel()
					synctest.Test(t, func(t *testing.T) { ailUnderLoad(t, seed, ailing, leader) })
				})
			}
		}
	}
}

func ailUnderLoad(t *testing.T, seed uint64, ailing *nodetest.Ailment, leader bool) {
	c, admin, leaders := nodetest.HealthyCluster(t)
	defer c.Close()
	load := startLoad(c, seed)
	random := rand.New(rand.NewPCG(seed, 0))
	time.Sleep(time.Second + time.Duration(random.IntN(1000))*time.Millisecond)
	victims := slices.DeleteFunc(slices.Clone(c.Site(0)), func(m *nodetest.Machine) bool { return name(m) == leaders[0] != leader })
	victim := victims[random.IntN(len(victims))]
	victim.Process.Ailing.Store(ailing)
	time.Sleep(2 * nodetest.Outage)
	slowest := load.finish()
	t.Log(t.Name(), "the slowest backup took", slowest)
	assert.LessOrEqual(t, slowest, nodetest.LongestStall)

	status, err := admin.Status(t.Context())
	require.NoError(t, err)
	assert.Equal(t, []string{name(victim)}, status.Sites[0].NodesSlow)
	assert.Empty(t, status.Sites[1].NodesSlow)
	assert.NotContains(t, status.Sites[0].Leaders, name(victim))

	victim.Process.Ailing.Store(nil)
	time.Sleep(time.Minute)
	require.NoError(t, admin.WaitHealthy(t.Context(), nodetest.Patience))
	status, err = admin.Status(t.Context())
	require.NoError(t, err)
	assert.Empty(t, status.Sites[0].NodesSlow)
	only := &nodetest.NarrowNetwork{Network: &c.Network}
	only.Only.Store(&victim.Config.Self().Address)
	_, err = c.ClientOn(nodetest.SiteNames[0], only).Backup(t.Context(), nodetest.Noise(seed, 40<<10), client.BackupOptions{Source: "laptop"})
	assert.NoError(t, err, "it serves clients again")
}

func TestNoNodeIsDemotedWhenAllAreSlow(t *testing.T) {
	for _, name := range []string{"slow disk", "slow link"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, admin, leaders := nodetest.HealthyCluster(t)
				defer c.Close()
				load := startLoad(c, 1)
				c.Ail(ailments[name])
				for range 2 * nodetest.Outage / time.Second {
					time.Sleep(time.Second)
					status, err := admin.Status(t.Context())
					require.NoError(t, err)
					for s, at := range status.Sites {
						assert.Empty(t, at.NodesSlow)
						assert.Equal(t, leaders[s:s+1], at.Leaders)
					}
				}
				c.Ail(nil)
				load.finish()
			})
		})
	}
}

// With no spare left, a slow node must still take its shards.
func TestASlowNodeIsUsedWhenNoOtherCanBe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, admin, _ := nodetest.HealthyCluster(t)
		defer c.Close()
		load, victim := startLoad(c, 1), c.Site(0)[nodetest.SpareNodes]
		victim.Process.Ailing.Store(ailments["slow disk"])
		time.Sleep(nodetest.Outage)
		status, err := admin.Status(t.Context())
		require.NoError(t, err)
		require.Equal(t, []string{name(victim)}, status.Sites[0].NodesSlow)
		c.CutPower(c.Site(0)[:nodetest.SpareNodes], 0, rand.New(rand.NewPCG(1, 0)))
		time.Sleep(2 * nodetest.Outage)
		load.finish()
	})
}

func name(m *nodetest.Machine) string { return m.Config.Self().Name }
