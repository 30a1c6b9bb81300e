package restore

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestZ18_EachFileIsSyncedWhereSyncfsReportsNoFailure(t *testing.T) {
	top, _, err := openPath(t.TempDir())
	require.NoError(t, err)
	defer top.closeTop()
	if !top.syncsWhole() {
		t.Skip("this file system or kernel has each file synced anyway")
	}

	// With this personality, the thread is told that the kernel is 2.6. The thread ends with the test.
	const uname26 = 0x0020000
	runtime.LockOSThread()
	if _, _, refused := unix.RawSyscall(unix.SYS_PERSONALITY, uname26, 0, 0); refused != 0 {
		t.Skipf("the personality cannot be set: %v", refused)
	}
	var j job
	j.noteVolume(top)
	j.changed.Store(fewFiles + 1)
	require.True(t, j.singly())
}
