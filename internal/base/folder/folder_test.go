package folder

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/tools/disktest"
)

func TestNewFoldersSurviveAPowerCut(t *testing.T) {
	disk := disktest.New()
	require.NoError(t, Make(disk, "/srv/node/shards"))
	_, err := disk.CrashClone(vfs.CrashCloneCfg{}).Stat("/srv/node/shards")
	require.NoError(t, err)
}

func TestAClosedFolderAboveIsNoErrorButAFailingOneIs(t *testing.T) {
	for refusal, want := range map[error]error{syscall.EACCES: nil, syscall.EIO: syscall.EIO} {
		disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpenDir && op.Path == "/srv" {
				return refusal
			}
			return nil
		}))
		require.ErrorIs(t, Make(disk, "/srv/node/shards"), want)
	}
}
