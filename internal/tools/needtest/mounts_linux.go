package needtest

import (
	"os"
	"runtime"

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
