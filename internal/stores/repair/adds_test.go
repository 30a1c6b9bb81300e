package repair_test

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/stores/repair"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

// rotChunk spoils one chunk's pieces in some data shards of its pack, at the site of node via.
func rotChunk(c *packstest.Cluster, via int, s packstest.Stored, at int, shards ...int) {
	holders, sealed := c.Holders(via, s.Part(at, at+1)), s.Chunks[at].Sealed
	for _, index := range shards {
		piece := sealed[(len(sealed)+vault.PackDataShards-1)/vault.PackDataShards*index:][:32]
		c.Files(func(raw []byte) []byte { return bytes.ReplaceAll(raw, piece, make([]byte, len(piece))) }, holders[index])
	}
}

// halfAtWest stores a pack at east, of which west keeps all the chunks and can read all but the first.
func halfAtWest(c *packstest.Cluster) packstest.Stored {
	s := c.Store(0, 10, 1000)
	synctest.Wait() // a node's first audit or scrub would have the chunk fetched from east at once
	holders := c.Holders(packstest.West, s)
	shards := pack.Narrow.Split(nil, s.Refs[0].Pack, c.Nodes[0].Record(s.Refs[0].Pack).AllSlots().AndNot([]uint64{1}), s.Chunks[1:])
	for index, node := range holders {
		disk := c.Nodes[node].Disk()
		disk.Remove(disk.List())
		require.NoError(c, disk.Put(c.Context(), shards[index], 1, true))
	}
	return s
}

func restart(c *packstest.Cluster, node int, disk vfs.FS) {
	c.Nodes[node].Halt()
	c.Nodes[node].FS = disk
	c.Start(node)
}

func TestRepairKeepsThePiecesThatItCannotJoin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		s := halfAtWest(c)
		holders := c.Holders(0, s)
		rotChunk(c, 0, s, 1, 0) // a damaged shard keeps its sound pieces too
		away := c.Nodes[holders[3]].FS
		c.Wipe(holders[3:]...)
		time.Sleep(2 * repair.AuditIdle)
		require.EqualValues(t, 1, c.Report(0).Cell.LostPacks)

		restart(c, holders[3], away)
		time.Sleep(2 * repair.AuditIdle)
		c.MustBeWhole(0, s)
	})
}

func TestAReturningNodeHandsOverWhatItsSuccessorCouldNotRebuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		s := halfAtWest(c)
		holders := c.Holders(0, s)
		away := c.Nodes[holders[3]].FS
		c.Nodes[holders[2]].Halt()
		c.Wipe(holders[3:]...)
		time.Sleep(2 * repair.AuditIdle)
		require.NotContains(t, c.Holders(0, s), holders[2])

		c.Start(holders[2])
		time.Sleep(2 * repair.AuditIdle)
		require.Empty(t, c.Nodes[holders[2]].Disk().List())
		restart(c, holders[3], away)
		time.Sleep(2 * repair.AuditIdle)
		c.MustBeWhole(0, s)
	})
}
