package oldcells_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// holdersOf counts the running machines that have a shard of a backup's key.
func holdersOf(s *nodetest.Steered, id client.BackupID, machines []*nodetest.Machine) (count int) {
	for _, m := range machines {
		rig, _ := s.Rigs.Load(m)
		if service := rig.(*nodetest.SteeringRig).Keys.Load(); service != nil && slices.Contains(service.Held(), id) {
			count++
		}
	}
	return count
}

// R15: an erasure is acknowledged once each site "has destroyed at least four of the six shards".
func TestR15_AHomeOnOldDisksWipesBeforeItAcknowledgesAnErasure(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, id := s.Site(0), s.Save("east", "records")
		rollBack, never := s.Snapshot(east), make(chan struct{})
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "keys.destroy" && h.FromSite(0) {
				return h.Until(never)
			}
			return h.Send()
		})
		answer := make(chan error, 1)
		go func() {
			_, err := s.Client("east").Erase(t.Context(), id)
			answer <- err
		}()
		s.Await("the twin has finished its part", func() (finished bool) {
			s.View(s.Site(1)[0], func(r rsm.Reader) {
				gone := catalog.GetTombstone(r, id)
				finished = gone != nil && gone.Shred == nil
			})
			return finished
		})
		rollBack()
		s.Steer(nil)

		// On all but the first two nodes, overwriting a key slot takes eight seconds.
		var slow atomic.Bool
		slow.Store(true)
		defer slow.Store(false)
		s.Boot(east[:2])
		s.Mount = func(disk vfs.FS) vfs.FS {
			var writes atomic.Int32
			return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				// The first write is the one with which a node opens the file.
				if op.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(op.Path, "slots") && writes.Add(1) > 1 && slow.Load() {
					time.Sleep(8 * time.Second)
				}
				return nil
			}))
		}
		s.Boot(east[2:])
		if err := <-answer; err != nil {
			require.ErrorIs(t, err, client.Unknown)
			return
		}
		require.Less(t, holdersOf(s, id, east), vault.KeyDataShards, "the erasure was acknowledged while east had enough shards to rebuild the key")
	})
}
