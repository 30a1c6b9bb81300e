package index_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// storePacks stores packs of one chunk each in cell 0.
func (c *cluster) storePacks(count int) (ids []vault.ChunkID, refs []vault.Ref) {
	for range count {
		id := randomIDs(1)
		ids, refs = append(ids, id...), append(refs, c.register(c.pack(0, id))...)
	}
	return ids, refs
}

// cutPower crashes all nodes, and starts them again with a pause after each.
func (c *cluster) cutPower(pause time.Duration) {
	for _, n := range c.nodes {
		n.crash()
	}
	for _, n := range c.nodes {
		n.start()
		time.Sleep(pause)
	}
}

func TestLI10_NodesThatStartInTurnShareOneReadingOfTheTables(t *testing.T) {
	const packs = 4000
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 6)
		ids, refs := c.storePacks(packs)
		c.onTable.Store(new(func(vault.PackID) error {
			time.Sleep(time.Second) // a reading takes four minutes
			return nil
		}))
		c.cutPower(100 * time.Millisecond)
		time.Sleep(time.Hour)
		c.requireFound(ids, refs)
		require.Less(t, c.tablesRead.Load(), int64(vault.Sites*packs*5/4))
	})
}

func TestLI10_APackThatCannotBeReadYetDoesNotHaveAllOthersReadAgain(t *testing.T) {
	const packs = 2000
	simulate(t, func(t *testing.T, c *cluster) {
		ids, refs := c.storePacks(packs)
		readable := time.Now().Add(100 * time.Second)
		c.onTable.Store(new(func(id vault.PackID) error {
			if time.Sleep(10 * time.Millisecond); id == refs[0].Pack && time.Now().Before(readable) {
				return vault.Errorf(vault.Unavailable, "it is being copied from the twin")
			}
			return nil
		}))
		c.cutPower(0)
		time.Sleep(time.Hour)
		c.requireFound(ids, refs)
		require.Less(t, c.tablesRead.Load(), int64(vault.Sites*packs*3/2))
	})
}
