package node_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

// replaceEast gives east new nodes throughout.
func (c *cluster) replaceEast(change *client.Reshaping) {
	ctx, admin, old, random := c.t.Context(), c.client(""), slices.Clone(c.site(0)), rand.New(rand.NewPCG(1, 1))
	for i, m := range old {
		name := fmt.Sprint("new-", i)
		change.Add = append(change.Add, &site.Node{Id: uint32(len(c.machines) + 1 + i), Name: name, Address: name + ":1"})
		if !change.Lost {
			change.Drain = append(change.Drain, uint32(m.config.ID))
		}
	}
	if change.Lost {
		c.cutPower(old, 0, random)
	}
	var err error
	c.secrets.Map, err = admin.Reshape(ctx, change)
	require.NoError(c.t, err)
	for i, n := range change.Add {
		cfg, err := c.secrets.Node(n.NodeID(), "/data")
		require.NoError(c.t, err)
		c.machines[i] = &machine{config: cfg, disk: disktest.New()}
	}
	c.startAndSettle(c.site(0))
	require.NoError(c.t, admin.WaitHealthy(ctx, patience))
	if !change.Lost {
		c.cutPower(old, 0, random)
	}
}

// West's configs, and all that is left on its disks, name only nodes of east that are gone.
func TestR8_AnOldOrEmptyCellFindsATwinThatWasReplaced(t *testing.T) {
	for replaced, change := range map[string]*client.Reshaping{"site": {Lost: true, WholeSite: true}, "cell": {Lost: true}, "nodes": {}} {
		for _, disks := range []string{"empty", "old"} {
			t.Run(replaced+"/"+disks, func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					c := newClusterOf(t, shape{})
					defer c.close()
					time.Sleep(settleTime)
					e := &erasedSince{cluster: c, erased: c.saveVictim("erased").ID}
					images := c.takeImages()
					c.replaceEast(change.CloneVT())
					_, err := c.client("").Erase(t.Context(), e.erased)
					require.NoError(t, err)
					e.kept = c.saveVictim("kept").ID
					c.restart(c.site(1), func() {
						for _, m := range c.site(1) {
							if m.disk = images[m]; disks == "empty" {
								m.disk = disktest.New()
							}
						}
					})
					e.isCurrent()
					c.saveVictim("later")
				})
			})
		}
	}
}

func TestR8_ACellThatIsOnlySlowIsNotReplacedAsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newSettledCluster(t)
		defer c.close()
		change := &client.Reshaping{Lost: true}
		for i, m := range c.site(0) {
			name := fmt.Sprint("new-", i)
			change.Add = append(change.Add, &site.Node{Id: uint32(len(c.machines) + 1 + i), Name: name, Address: name + ":1"})
			m.process.ailing.Store(&ailment{delay: 800 * time.Millisecond})
		}
		time.Sleep(settleTime)
		_, err := c.client("").Reshape(t.Context(), change)
		require.ErrorContains(t, err, "is working")
	})
}
