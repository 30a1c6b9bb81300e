package source

import (
	"encoding/hex"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAnOpenFileDoesNotVouchForTheTargetOfALink(t *testing.T) {
	runtime.LockOSThread() // for good: the key is in this thread's keyring
	dir := t.TempDir()
	volume, home := dir+"/m", dir+"/m/ana"
	if exec.CommandContext(t.Context(), "sh", "-c", `cd $1 && mkdir m && truncate -s 16M i && mkfs.ext4 -q -b4096 -O encrypt i && mount -o loop i m`, "sh", dir).Run() != nil {
		t.Skip("this needs the right to mount an encrypted ext4")
	}
	t.Cleanup(func() { _ = unix.Unmount(volume, unix.MNT_DETACH) })
	require.NoError(t, os.Mkdir(home, 0o755))
	folder, err := os.Open(home)
	require.NoError(t, err)
	defer folder.Close()

	policy := unix.FscryptPolicyV1{Contents_encryption_mode: unix.FSCRYPT_MODE_AES_256_XTS, Filenames_encryption_mode: unix.FSCRYPT_MODE_AES_256_CTS}
	key := unix.FscryptKey{Raw: [64]byte{1}, Size: 64}
	name := "fscrypt:" + hex.EncodeToString(policy.Master_key_descriptor[:])
	id, err := unix.AddKey("logon", name, unsafe.Slice((*byte)(unsafe.Pointer(&key)), unsafe.Sizeof(key)), unix.KEY_SPEC_THREAD_KEYRING)
	if err != nil {
		t.Skipf("this needs a keyring: %v", err)
	}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, folder.Fd(), unix.FS_IOC_SET_ENCRYPTION_POLICY, uintptr(unsafe.Pointer(&policy))); errno != 0 {
		t.Skipf("this needs fscrypt: %v", errno)
	}
	require.NoError(t, os.WriteFile(home+"/thesis", nil, 0o600))
	require.NoError(t, os.Symlink("thesis", home+"/link"))
	require.NoError(t, folder.Close())
	if exec.CommandContext(t.Context(), "sh", "-c", `cd $1 && umount m && mount -o loop i m`, "sh", dir).Run() != nil {
		t.Skip("this needs the volume mounted anew, so that the kernel forgets its keys")
	}
	inUse, err := os.Open(home + "/thesis")
	require.NoError(t, err)
	defer inUse.Close()
	folder, err = os.Open(home)
	require.NoError(t, err)
	defer folder.Close()
	_, err = unix.KeyctlInt(unix.KEYCTL_UNLINK, id, unix.KEY_SPEC_THREAD_KEYRING, 0, 0)
	require.NoError(t, err)

	if raw, _ := os.Readlink(home + "/link"); !strings.HasPrefix(raw, "AAAAAAAAAA") {
		t.Skip("the kernel still has the link's key, or is older than 5.6")
	}
	_, err = handle(folder.Fd()).plainTarget("link")
	require.ErrorIs(t, err, ErrNoKey)
}
