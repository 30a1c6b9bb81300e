package disktest_test

import (
	"errors"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/tools/disktest"
)

// On Pebble's own file system this hangs.
func TestPowerCanFailDuringAnyCall(t *testing.T) {
	disk, ended := disktest.New(), make(chan error, 1)
	go func() {
		var err error
		for i := 0; i < 10_000 && err == nil; i++ {
			err = useEveryCall(disk)
		}
		ended <- err
	}()
	for ; len(ended) == 0; runtime.Gosched() {
		_, err := disk.CrashClone(vfs.CrashCloneCfg{}).Stat("lock")
		require.Error(t, err, "it was never synced")
	}
	require.NoError(t, <-ended)
}

func useEveryCall(disk vfs.FS) error {
	lock, err := disk.Lock("lock")
	if err != nil {
		return err
	}
	if err := errors.Join(lock.Close(), disk.Link("lock", "link")); err != nil {
		return err
	}
	file, err := disk.ReuseForWrite("link", "reused", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}
