package keys_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

func TestKnownBug_J8_ShardsOfAnUploadThatNoLogRemembersStay(t *testing.T) {
	var keyDisks []*disktest.Disk
	withUpload(t, func(w *world) {
		w.openGroup(1, ann)
		require.Equal(w, []int{6}, w.shardsOf(ann))
		for _, disk := range w.disks[:perCell] {
			keyDisks = append(keyDisks, disk.CrashClone(vfs.CrashCloneCfg{}))
		}
	})
	var left int
	withUpload(t, func(w *world) { // the cell has lost its log, and kept its slots
		time.Sleep(time.Hour)
		for i, disk := range keyDisks {
			w.disks[i] = disk
			require.NoError(w, w.open(w.net.Nodes[i], disk).Reconcile(w.Context()))
		}
		left = w.shardsOf(ann)[0]
	})
	knowntest.Expect(t, left == 0, "no key shard outlasts its upload")
}
