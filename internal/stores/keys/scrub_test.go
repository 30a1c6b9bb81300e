package keys_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/stores/keys"
)

// Nobody reads the key and no node is down, so only the scrub can find these.

func TestTheScrubFindsAKeyShardThatHasRotted(t *testing.T) {
	for name, spoil := range map[string][]byte{"rotted": []byte("rot"), "zeroed": make([]byte, keys.SlotSize)} {
		t.Run(name, func(t *testing.T) {
			withUpload(t, func(w *world) {
				w.commit()
				time.Sleep(time.Minute) // past the first scrub
				file, err := w.disks[w.holders()[0]].OpenReadWrite("/keys/slots", vfs.WriteCategoryUnspecified)
				require.NoError(w, err)
				_, err = file.WriteAt(spoil, int64(keys.SlotSize-len(spoil)))
				require.NoError(w, err)
				require.NoError(w, file.Sync())
				w.requireMendedWithin(time.Hour)
			})
		})
	}
}

func TestTheScrubFindsAKeyShardThatWasLostBeforeItsCommit(t *testing.T) {
	withUpload(t, func(w *world) {
		wraps := w.write()
		at := wraps[0].Nodes[0] - 1
		file, err := w.disks[at].OpenReadWrite("/keys/slots", vfs.WriteCategoryUnspecified)
		require.NoError(w, err)
		_, err = file.WriteAt(make([]byte, keys.SlotSize), 0)
		require.NoError(w, err)
		require.NoError(w, file.Sync())
		require.NoError(w, w.services[at].Reconcile(w.Context())) // as at a start, when there is no backup to miss it
		w.commitWith(wraps)
		w.requireMendedWithin(time.Minute)
	})
}

// requireMendedWithin checks that one shard is missing now, and none after the wait.
func (w *world) requireMendedWithin(wait time.Duration) {
	time.Sleep(10 * time.Second)
	require.Len(w, w.durableSlots(), vault.TotalShards-1)
	time.Sleep(wait)
	slots := w.durableSlots()
	require.Len(w, slots, vault.TotalShards)
	for _, slot := range slots {
		require.Equal(w, w.wrap().Secret, slot.Secret)
	}
	w.requireReadable(0)
}
