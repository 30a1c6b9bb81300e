package nodetest

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

// CopyOf returns what a disk would hold after a power cut.
func CopyOf(disk *disktest.Disk) *disktest.Disk { return disk.CrashClone(vfs.CrashCloneCfg{}) }

// SlotsOn returns the key shards in a disk's data folder.
func SlotsOn(t *testing.T, disk *disktest.Disk) (slots []keys.Slot) {
	file, err := disk.Open("/data/keys/slots")
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	require.NoError(t, err)
	raw, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	for one := range slices.Chunk(raw, keys.SlotSize) {
		if slot, err := keys.ParseSlot(one); err == nil {
			slots = append(slots, slot)
		}
	}
	return slots
}
