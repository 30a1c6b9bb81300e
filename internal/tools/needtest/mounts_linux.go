package needtest

import (
	"flag"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// OwnMounts starts this test program again in a mount namespace of its own, if the user may have one.
// Every package whose tests mount something calls it before they run.
//
// A new namespace copies all the mounts that it can see, and a copy keeps its file system loaded.
// So a test in another package could make this one's umount leave a disk unwritten and in use.
func OwnMounts() {
	const inside = "LOCKVAULT_TEST_HAS_OWN_MOUNTS"
	if os.Getenv(inside) != "" {
		return
	}
	runtime.LockOSThread() // only this thread enters the namespace, and exec ends the others
	defer runtime.UnlockOSThread()
	program, err := os.Executable()
	if err != nil || unix.Unshare(unix.CLONE_NEWNS) != nil {
		return
	}
	_ = unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "") // it fails in a chroot, where mounts may then be shared as before
	panic(unix.Exec(program, os.Args, append(os.Environ(), inside+"=1")))
}

// MayMount reports whether this process has a mount namespace of its own. If not, it has run the test in one that has.
func MayMount(t *testing.T) bool {
	const inside = "LOCKVAULT_TEST_MAY_MOUNT"
	if os.Getenv(inside) != "" {
		return true
	}
	again := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") { // the package's own, such as -seeds
			again.Args = append(again.Args, "-"+f.Name+"="+f.Value.String())
		}
	})
	var output strings.Builder
	again.Env, again.Stdout, again.Stderr = append(os.Environ(), inside+"=1"), &output, &output
	again.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: unix.CLONE_NEWUSER, Unshareflags: unix.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	if err := again.Start(); err != nil {
		t.Skipf("this user cannot have a mount namespace: %v", err)
	}
	err := again.Wait()
	require.NoError(t, err, output.String())
	if t.Log(output.String()); strings.Contains(output.String(), "--- SKIP: "+t.Name()+" ") {
		t.SkipNow()
	}
	return false
}
