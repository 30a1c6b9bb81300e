package ext4

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// Notes is the path of a folder that has one folder for each watched volume, and in that one file for each session
// that ended cleanly. Without that folder nothing is watched, and no device is read.
type Notes string

// SystemNotes returns this machine's. They are under /etc because /var may be unmounted when they are written.
func SystemNotes() Notes {
	return Notes(cmp.Or(os.Getenv("LOCKVAULT_UNMOUNTS"), "/etc/lockvault/unmounts"))
}

// note is what this machine saw of a session that ended cleanly.
type note struct {
	Session
	writtenAt uint32 // as in the superblock that it left
	sum       uint64 // of that superblock; 0 if it is not known
	// untouched is set once the next session is known to have begun with that superblock.
	untouched bool
}

const noteFormat = "version 1\nchecked %d\nmounted %d\nwritten %d\nsum %x\nuntouched %t\n"

func (n Notes) read(volume [16]byte, count uint16) (note, error) {
	found := note{Session: Session{Volume: volume, Count: count}}
	text, _ := os.ReadFile(n.fileOf(found.Session)) // what is missing does not parse
	_, err := fmt.Sscanf(string(text), noteFormat, &found.CheckedAt, &found.MountedAt, &found.writtenAt, &found.sum, &found.untouched)
	return found, err
}

func (n Notes) folderOf(s Session) string {
	return filepath.Join(string(n), hex.EncodeToString(s.Volume[:]))
}

func (n Notes) fileOf(s Session) string {
	return filepath.Join(n.folderOf(s), strconv.Itoa(int(s.Count)))
}

// Watch returns the session of the volume that holds an open file, and has its clean unmounts noted from now on.
func (n Notes) Watch(fd int) (Session, error) {
	if _, err := os.Stat(string(n)); err != nil {
		return Session{}, err
	}
	dev, now, err := mountedVolume(fd)
	if err != nil {
		return Session{}, err
	}
	if err := os.MkdirAll(n.folderOf(now.Session), 0o700); err != nil {
		return Session{}, err
	}
	return now.Session, n.rememberLVM(dev, now.Session)
}

// CleanSince reports whether every session that has ended, from a given one on, has ended cleanly on this machine,
// and no tool has written the superblock between two of them. fd is open on the volume.
func (n Notes) CleanSince(fd int, count uint16, mountedAt uint32) bool {
	dev, now, err := mountedVolume(fd)
	if err != nil {
		return false
	}
	lastEnded := int(now.Count)
	if dev.isMounted("rw") {
		lastEnded--
	}
	for i := int(count); i <= lastEnded; i++ {
		left, err := n.read(now.Volume, uint16(i))
		switch {
		case err != nil || left.CheckedAt != now.CheckedAt || left.Count == count && left.MountedAt != mountedAt:
			return false
		case i == lastEnded:
			return dev.wasMountedAsLeft(left)
		case !left.untouched:
			return false
		}
	}
	return false
}

// device is a block device, by its folder in /sys.
type device string

func (d device) name() string { return filepath.Base(string(d)) }
func (d device) node() string { return "/dev/" + strings.ReplaceAll(d.name(), "!", "/") }

func deviceNumbered(number uint64) (device, error) {
	folder, err := filepath.EvalSymlinks(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(number), unix.Minor(number)))
	return device(folder), err
}

func mountedVolume(fd int) (device, superblock, error) {
	var fs unix.Statfs_t
	var st unix.Stat_t
	if err := errors.Join(unix.Fstatfs(fd, &fs), unix.Fstat(fd, &st)); err != nil || fs.Type != magic {
		return "", superblock{}, cmp.Or(err, errNotExt4)
	}
	dev, err := deviceNumbered(st.Dev)
	if err != nil {
		return "", superblock{}, err
	}
	now, err := readSuperblock(dev.node(), 0)
	return dev, now, err
}

// isMounted reports whether the volume itself, whatever its mounts allow, is in a mode: "ro" or "rw".
func (d device) isMounted(mode string) bool {
	number, _ := os.ReadFile(string(d) + "/dev") // without these, it is known to be in neither
	table, _ := mountinfo.GetMounts(nil)
	return slices.ContainsFunc(table, func(m *mountinfo.Info) bool {
		return fmt.Sprintf("%d:%d\n", m.Major, m.Minor) == string(number) && slices.Contains(strings.Split(m.VFSOptions, ","), mode)
	})
}
