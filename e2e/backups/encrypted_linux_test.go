package backups

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/e2e"
)

func ioctlAt(t *testing.T, path string, request uintptr, argument unsafe.Pointer) {
	t.Helper()
	folder := must(os.Open(path))
	defer folder.Close()
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, folder.Fd(), request, uintptr(argument))
	require.Zero(t, errno)
}

// Without its key, a folder under fscrypt lists scrambled names, and lets them be deleted.
func TestR17_AFolderWithoutItsKeyIsNamedAndSpared(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	script := `test -e /sys/fs/ext4/features/encryption && truncate -s 16M $1 && mkfs.ext4 -q -O encrypt $1 && mount -o loop $1 $2`
	if exec.CommandContext(t.Context(), "sh", "-c", script, "sh", t.TempDir()+"/image", home).Run() != nil {
		t.Skip("this user cannot mount an encrypted volume")
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(home, unix.MNT_DETACH)) })
	key := struct {
		unix.FscryptAddKeyArg
		raw [64]byte
	}{FscryptAddKeyArg: unix.FscryptAddKeyArg{Key_spec: unix.FscryptKeySpecifier{Type: unix.FSCRYPT_KEY_SPEC_TYPE_IDENTIFIER}, Raw_size: 64}}
	logIn := func() { ioctlAt(t, home, unix.FS_IOC_ADD_ENCRYPTION_KEY, unsafe.Pointer(&key)) }
	logOut := func() {
		e2e.Eventually(t, "no file holds the key", func() bool { // a child of a parallel test has them open until it starts its program
			removal := unix.FscryptRemoveKeyArg{Key_spec: key.Key_spec}
			ioctlAt(t, home, unix.FS_IOC_REMOVE_ENCRYPTION_KEY, unsafe.Pointer(&removal))
			return removal.Removal_status_flags == 0
		})
	}
	logIn()
	require.NoError(t, os.Mkdir(home+"/ana", 0o755))
	ioctlAt(t, home+"/ana", unix.FS_IOC_SET_ENCRYPTION_POLICY, unsafe.Pointer(&unix.FscryptPolicyV2{
		Version: unix.FSCRYPT_POLICY_V2, Master_key_identifier: [16]byte(key.Key_spec.U[:]),
		Contents_encryption_mode: unix.FSCRYPT_MODE_AES_256_XTS, Filenames_encryption_mode: unix.FSCRYPT_MODE_AES_256_CTS,
	}))
	hashed := home + "/ana/cache/" + strings.Repeat("f", 32) // it only looks scrambled
	e2e.WriteFile(t, home+"/ana/docs/thesis", []byte("thesis"))
	e2e.WriteFile(t, home+"/bob/notes", []byte("notes"))
	require.NoError(t, os.MkdirAll(hashed, 0o755))
	require.NoError(t, os.Symlink("docs/thesis", home+"/ana/link"))
	require.NoError(t, os.Symlink(strings.Repeat("f", 32), home+"/ana/hashed"))
	c, want := e2e.StartCluster(t), e2e.DescribeTree(t, home)
	c.Backup(home, "with")
	require.Contains(t, c.OK("ls", "latest", "ana/cache", "--source", "with"), "ffff")
	c.Backup(home, "excluding", "--exclude", "docs", "--exclude", "cache", "--exclude", "link", "--exclude", "hashed")

	// A folder that is open as the key goes keeps its plain names, but its links do not keep their targets.
	inUse := must(os.Open(home + "/ana"))
	ioctlAt(t, home, unix.FS_IOC_REMOVE_ENCRYPTION_KEY, unsafe.Pointer(&unix.FscryptRemoveKeyArg{Key_spec: key.Key_spec}))
	busy := c.Run("backup", home, "--source", "busy")
	require.NoError(t, inUse.Close())
	require.Contains(t, []int{0, 7}, busy.Code, busy.Stderr) // what the kernel could not yet forget is still readable
	logIn()
	c.OK("restore", "latest", home, "--source", "busy", "--delete")
	require.Equal(t, "docs/thesis", must(os.Readlink(home+"/ana/link")))

	logOut()
	names := func(code int, args ...string) {
		result := c.Run(args...)
		require.Equal(t, code, result.Code, result.Stderr)
		require.Regexp(t, `ana\b.* it is encrypted`, result.Stderr)
	}
	names(7, "backup", home, "--source", "without")
	c.OK("restore", "latest", home, "--source", "without", "--delete")
	names(1, "restore", "latest", home, "--source", "excluding", "--delete")

	logIn()
	e2e.WriteFile(t, home+"/bob/new", nil)
	c.OK("restore", "latest", home, "--source", "without", "--delete")
	require.Equal(t, want, e2e.DescribeTree(t, home))
}
