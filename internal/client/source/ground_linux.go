package source

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/internal/client/source/btrfs"
)

// thisBoot names this run of the kernel. Where a sandbox hides its ID, the second at which it began will do.
func thisBoot() string {
	if id, err := os.ReadFile("/proc/sys/kernel/random/boot_id"); err == nil {
		return string(id)
	}
	var up unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &up) // without it, each backup has a name of its own
	return fmt.Sprint(time.Now().Add(-time.Duration(up.Nano())).Unix())
}

// thisSight names what decides which attributes this process is shown: trusted.* only with CAP_SYS_ADMIN
// outside any user namespace, and the accounts in ACLs and capabilities as its namespace numbers them.
func thisSight() string {
	var sets [2]unix.CapUserData
	_ = unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0]) // any of these may be left blank
	users, _ := os.ReadFile("/proc/self/uid_map")
	groups, _ := os.ReadFile("/proc/self/gid_map")
	return fmt.Sprintf("%t %q %q", sets[0].Effective&(1<<unix.CAP_SYS_ADMIN) != 0, users, groups)
}

// loading tells one loading of a volume from the others since the boot, or is 0. It is the inode number of the folder
// that the driver makes for it in /sys, or else of its disk's, which is new when that is plugged in again.
// A mount's ID would not do: it is new in each container and sandbox.
func (h handle) loading(device uint64) uint64 {
	var folders []string
	link := fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(device), unix.Minor(device))
	if disk, err := os.Readlink(link); err == nil {
		for _, driver := range []string{"ext4", "xfs", "f2fs"} {
			folders = append(folders, filepath.Join("/sys/fs", driver, filepath.Base(disk)))
		}
	} else if sub, _ := btrfs.Describe(int(h)); sub.FileSystem != (btrfs.UUID{}) { // before Linux 4.18 it tells no more
		id := sub.FileSystem
		folders = append(folders, fmt.Sprintf("/sys/fs/btrfs/%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:16]))
	}
	for _, folder := range append(folders, link) {
		var st unix.Stat_t
		if unix.Stat(folder, &st) == nil {
			return st.Ino
		}
	}
	return 0
}
