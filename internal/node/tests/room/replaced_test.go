package room_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// West's configs, and all that is left on its disks, name only nodes of east that are gone.
func TestR8_AnOldOrEmptyCellFindsATwinThatWasReplaced(t *testing.T) {
	for replaced, change := range map[string]*client.Reshaping{"site": {Lost: true, WholeSite: true}, "cell": {Lost: true}, "nodes": {}} {
		for _, disks := range []string{"empty", "old"} {
			t.Run(replaced+"/"+disks, func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					c := nodetest.NewClusterOf(t, nodetest.Shape{})
					defer c.Close()
					time.Sleep(nodetest.SettleTime)
					e := &nodetest.ErasedSince{Cluster: c, Erased: c.SaveVictim("erased").ID}
					images := c.TakeImages()
					c.ReplaceEast(change.CloneVT())
					_, err := c.Client("").Erase(t.Context(), e.Erased)
					require.NoError(t, err)
					e.Kept = c.SaveVictim("kept").ID
					c.Restart(c.Site(1), func() {
						for _, m := range c.Site(1) {
							if m.Disk = images[m]; disks == "empty" {
								m.Disk = disktest.New()
							}
						}
					})
					e.IsCurrent()
					c.SaveVictim("later")
				})
			})
		}
	}
}

func TestR8_ACellThatIsOnlySlowIsNotReplacedAsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewSettledCluster(t)
		defer c.Close()
		change := &client.Reshaping{Lost: true}
		for i, m := range c.Site(0) {
			name := fmt.Sprint("new-", i)
			change.Add = append(change.Add, &site.Node{Id: uint32(len(c.Machines) + 1 + i), Name: name, Address: name + ":1"})
			m.Process.Ailing.Store(&nodetest.Ailment{Delay: 800 * time.Millisecond})
		}
		time.Sleep(nodetest.SettleTime)
		_, err := c.Client("").Reshape(t.Context(), change)
		require.ErrorContains(t, err, "is working")
	})
}
