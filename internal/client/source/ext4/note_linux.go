package ext4

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"golang.org/x/sys/unix"
)

// keptNotes is how many of a volume's last sessions keep their notes.
const keptNotes = 1000

// Record notes the last session of each watched volume that is now cleanly unmounted, or cleanly made read-only,
// and returns their devices. It looks at the given block devices, or at all if there are none.
// It must have been called while the session ran, too.
// With remountRoot, it makes a read-only "/" writable for that.
func (n Notes) Record(nodes []string, remountRoot bool) (noted []string, err error) {
	devices, err := devicesAt(nodes)
	if watched, _ := os.ReadDir(string(n)); err != nil || len(watched) == 0 {
		return nil, err
	}
	ended, err := n.endedCleanly(devices)
	if len(ended) == 0 {
		return nil, err
	}
	write := func() (err error) {
		for dev, block := range ended {
			err, noted = errors.Join(err, n.noteEnd(block)), append(noted, dev.node())
		}
		return err
	}
	var st unix.Stat_t
	if err := unix.Stat("/", &st); err != nil {
		return nil, err
	}
	root, _ := deviceNumbered(st.Dev) // it has none on btrfs
	if remountRoot && errors.Is(unix.Access(string(n), unix.W_OK), unix.EROFS) {
		_, rootEnded := ended[root]
		err = n.withWritableRoot(root, rootEnded, write)
	} else {
		err = write()
	}
	return noted, err
}

// slowDrive matches optical and floppy drives, which would hold a shutdown up.
var slowDrive = regexp.MustCompile(`/(sr|fd)\d+$`)

func devicesAt(nodes []string) (devices []device, err error) {
	if len(nodes) == 0 {
		links, err := filepath.Glob("/sys/class/block/*")
		for _, link := range links {
			folder, err := filepath.EvalSymlinks(link)
			if err == nil && !slowDrive.MatchString(link) {
				devices = append(devices, device(folder))
			}
		}
		return devices, err
	}
	for _, node := range nodes {
		var st unix.Stat_t
		if unix.Stat(node, &st) != nil || st.Mode&unix.S_IFMT != unix.S_IFBLK {
			return nil, fmt.Errorf("%s is not a block device", node)
		}
		dev, err := deviceNumbered(st.Rdev)
		if err != nil {
			return nil, err
		}
		devices = append(devices, dev)
	}
	return devices, nil
}

// watchedAmong returns the devices that have watched volumes. A snapshot or a clone has its origin's UUID.
// On LVM its name tells it apart. Elsewhere neither of the two counts.
func (n Notes) watchedAmong(devices []device) (watched []device) {
	byVolume := map[[16]byte][]device{}
	for _, dev := range devices {
		block, err := readSuperblock(dev.node(), 0)
		if err == nil && unix.Access(n.folderOf(block.Session), unix.F_OK) == nil && n.lvmNameOf(block.Session) == dev.lvmName() {
			byVolume[block.Volume] = append(byVolume[block.Volume], dev)
		}
	}
	for _, alike := range byVolume {
		if len(alike) == 1 {
			watched = append(watched, alike[0])
		}
	}
	return watched
}

// runningFile, in a volume's folder, has the last session that was seen running, and in which boot.
const runningFile = "running"

// endedCleanly marks the sessions that are running, and returns those that were marked in this boot and have now ended cleanly.
// Any other may have been another system's, or have ended in a crash whose journal has since been replayed.
func (n Notes) endedCleanly(devices []device) (map[device]superblock, error) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, err
	}
	ended := map[device]superblock{}
	for _, dev := range n.watchedAmong(devices) {
		running, flags := dev.isMounted("rw"), unix.O_EXCL // which fails if it is mounted out of sight
		if running || dev.isMounted("ro") {
			flags = 0
		}
		block, err := readSuperblock(dev.node(), flags)
		if err != nil {
			continue
		}
		markFile, mark := filepath.Join(n.folderOf(block.Session), runningFile), fmt.Sprint(string(boot), block.Session)
		marked, _ := os.ReadFile(markFile) // it may be missing
		switch {
		case running: // even if it looks clean, as it does while it is frozen
			_ = os.WriteFile(markFile, []byte(mark), 0o600) // a failure only costs its note
			n.judgeStart(dev, block.Session)
		case block.clean && string(marked) == mark:
			ended[dev] = block
		}
	}
	return ended, nil
}

// judgeStart adds to the note of the session before a running one whether the volume was untouched between the two.
// Only this boot can tell.
func (n Notes) judgeStart(dev device, running Session) {
	left, err := n.read(running.Volume, running.Count-1)
	if err != nil {
		return
	}
	left.untouched = dev.wasMountedAsLeft(left)
	_ = n.write(left) // a failure only costs that note
}

// noteEnd takes the mark away too, so that a second look cannot note a superblock that was edited after the first.
func (n Notes) noteEnd(block superblock) error {
	if err := os.Remove(filepath.Join(n.folderOf(block.Session), runningFile)); err != nil {
		return err
	}
	return n.write(note{Session: block.Session, writtenAt: block.writtenAt, sum: block.sum})
}

// withWritableRoot is for the end of a shutdown, when "/" is read-only and nothing else runs. Making it writable
// for a moment is a session too, in which nothing but notes is written. If noteRoot is set, that is noted as clean.
func (n Notes) withWritableRoot(root device, noteRoot bool, write func() error) error {
	if before, err := readSuperblock(root.node(), 0); err == nil && !before.clean {
		return errors.New("the root file system has errors, so it stays read-only")
	}
	if err := unix.Mount("", "/", "", unix.MS_REMOUNT, ""); err != nil {
		return fmt.Errorf("make / writable: %w", err)
	}
	err := write()
	if noteRoot && err == nil {
		err = n.noteOwnSession(root)
	}
	return errors.Join(err, unix.Mount("", "/", "", unix.MS_REMOUNT|unix.MS_RDONLY, ""))
}

// noteOwnSession notes the session that withWritableRoot has begun. Its last superblock cannot be known yet,
// but making a volume read-only leaves the time in that as it is.
func (n Notes) noteOwnSession(root device) error {
	now, err := readSuperblock(root.node(), 0)
	if err != nil {
		return err
	}
	left, err := n.read(now.Volume, now.Count-1)
	if err != nil {
		return err
	}
	left.untouched = true
	return errors.Join(n.write(left), n.write(note{Session: now.Session, writtenAt: now.writtenAt}))
}

// write needs no sync or rename: a note that is lost or cut short proves nothing.
func (n Notes) write(left note) error {
	_ = os.Remove(n.fileOf(Session{Volume: left.Volume, Count: left.Count - keptNotes})) // mostly there is none
	text := fmt.Appendf(nil, noteFormat, left.CheckedAt, left.MountedAt, left.writtenAt, left.sum, left.untouched)
	return os.WriteFile(n.fileOf(left.Session), text, 0o600)
}
