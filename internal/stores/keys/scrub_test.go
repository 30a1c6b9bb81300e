package keys_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/stores/keys"
)

// Nobody reads the key and no node is down, so only the scrub can find this.

func TestTheScrubFindsAKeyShardThatHasRotted(t *testing.T) {
	for name, spoil := range map[string][]byte{"rotted": []byte("rot"), "zeroed": make([]byte, keys.SlotSize)} {
		t.Run(name, func(t *testing.T) {
			withUpload(t, func(w *world) {
				w.commit()
				time.Sleep(time.Minute)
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

// A site on old disks may have forgotten them all, and still hold the upload open.
func TestR16_KeyShardsThatWereLostBeforeTheirCommitAreRewrittenAtOnce(t *testing.T) {
	for _, lost := range []int{1, vault.KeyShards} {
		withUpload(t, func(w *world) {
			wraps := w.write()
			for _, node := range wraps[0].Nodes[:lost] {
				file, err := w.disks[node-1].OpenReadWrite("/keys/slots", vfs.WriteCategoryUnspecified)
				require.NoError(w, err)
				_, err = file.WriteAt(make([]byte, keys.SlotSize), 0)
				require.NoError(w, err)
				require.NoError(w, file.Sync())
				require.NoError(w, w.services[node-1].Reconcile(w.Context())) // as at a start, when there is no backup to miss it
			}
			time.Sleep(time.Minute)
			require.Len(w, w.durableSlots(), vault.KeyShards-lost)
			w.commitWith(wraps)
			w.requireWholeAfter(10 * time.Second)
		})
	}
}

// requireMendedWithin checks that one shard is missing now, and none after the wait.
func (w *world) requireMendedWithin(wait time.Duration) {
	time.Sleep(10 * time.Second)
	require.Len(w, w.durableSlots(), vault.KeyShards-1)
	w.requireWholeAfter(wait)
}

func (w *world) requireWholeAfter(wait time.Duration) {
	time.Sleep(wait)
	slots := w.durableSlots()
	require.Len(w, slots, vault.KeyShards)
	for _, slot := range slots {
		require.Equal(w, w.wrap().Secret, slot.Secret)
	}
	w.requireReadable(0)
}
