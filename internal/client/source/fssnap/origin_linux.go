package fssnap

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/internal/client/source/btrfs"
)

// origin is what a snapshot is taken of.
type origin struct {
	kind string // "btrfs" or "lvm"
	name string // a subvolume's path, or a device's
	// inside is where the wanted path lies in it.
	inside string
	// holders is the folder in which holders are made.
	holders      string
	mountOptions string
}

// mountOptions has the file systems that are snapshotted on LVM. XFS refuses a second mount of one UUID.
var mountOptions = map[string]string{"ext3": "ro", "ext4": "ro", "xfs": "ro,nouuid"}

func originOf(path string) (origin, error) {
	fd, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return origin{}, err
	}
	defer unix.Close(fd)
	path, err = os.Readlink(fmt.Sprint("/proc/self/fd/", fd))
	if err != nil {
		return origin{}, err
	}
	m, err := mountOf(fd)
	if err != nil {
		return origin{}, err
	}
	if m.FSType == "btrfs" {
		return subvolumeOf(path, m.Mountpoint)
	}
	mapping := fmt.Sprintf("/sys/dev/block/%d:%d/dm/", m.Major, m.Minor)
	uuid, _ := os.ReadFile(mapping + "uuid") // other devices have neither
	name, _ := os.ReadFile(mapping + "name")
	if !strings.HasPrefix(string(uuid), "LVM-") || mountOptions[m.FSType] == "" {
		return origin{}, fmt.Errorf("it is on %s (%s), and only btrfs, or ext4 or XFS on LVM, will do", m.Source, m.FSType)
	}
	return origin{
		kind: "lvm", name: "/dev/mapper/" + strings.TrimSpace(string(name)),
		inside: filepath.Join(m.Root, path[len(m.Mountpoint):]), holders: "/run", mountOptions: mountOptions[m.FSType],
	}, nil
}

func mountOf(fd int) (*mountinfo.Info, error) {
	info, err := os.ReadFile(fmt.Sprint("/proc/self/fdinfo/", fd))
	if err != nil {
		return nil, err
	}
	table, err := mountinfo.GetMounts(nil)
	for _, m := range table {
		if strings.Contains(string(info), fmt.Sprintf("\nmnt_id:\t%d\n", m.ID)) {
			return m, nil
		}
	}
	return nil, errors.Join(errors.New("its mount is not in the table of mounts"), err)
}

// subvolumeOf puts the holders at the mount point, which leaves a subvolume below that untouched.
func subvolumeOf(path, mountPoint string) (origin, error) {
	for top := path; ; top = filepath.Dir(top) {
		var st unix.Stat_t
		switch err := unix.Stat(top, &st); {
		case err != nil:
			return origin{}, err
		case st.Ino == btrfs.TopInode:
			return origin{kind: "btrfs", name: top, inside: path[len(top):], holders: mountPoint}, nil
		case len(top) <= len(mountPoint):
			return origin{}, errors.New("only a part of its subvolume is mounted there")
		}
	}
}
