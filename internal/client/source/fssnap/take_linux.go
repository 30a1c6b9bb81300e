package fssnap

import (
	"bufio"
	"crypto/rand"
	_ "embed"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/internal/client/source/btrfs"
)

//go:embed keeper.sh
var keeperScript string

// maxTries is how many snapshots are taken in the hope of one without busy files.
const maxTries = 3

// Take takes a snapshot of the file system that holds a path. warn is told of earlier ones that cannot be removed,
// and of writes that this one may lack. On btrfs it lists the files that were busy meanwhile, unless trustSyncs is set.
func Take(path string, trustSyncs bool, warn func(error)) (*Snapshot, error) {
	o, err := originOf(path)
	if err != nil {
		return nil, err
	}
	if os.Geteuid() != 0 {
		return nil, errors.New("only root can")
	}
	o.removeLeftovers(warn)
	if o.kind != "btrfs" { // LVM freezes the file system
		return o.take()
	}
	warned := false
	writeOut := func() {
		// The error may be any file's, and a disk that fails needs its backup most.
		if err := o.writeOut(); err != nil && !warned {
			warned = true
			warn(fmt.Errorf("its file system could not write everything out, so the snapshot may lack recent writes: %w", err))
		}
	}
	for tries := 1; ; tries++ {
		writeOut()
		snapshot, err := o.take()
		if err != nil || trustSyncs {
			return snapshot, err
		}
		writeOut()
		if snapshot.Busy, err = o.busyIn(snapshot); err != nil {
			return nil, errors.Join(fmt.Errorf("its busy files cannot be listed: %w", err), snapshot.Remove())
		}
		if len(snapshot.Busy) == 0 || tries == maxTries {
			return snapshot, nil
		}
		if err := snapshot.Remove(); err != nil {
			warn(fmt.Errorf("a snapshot with busy files could not be removed, so the next backup will try again: %w", err))
		}
	}
}

func (o origin) busyIn(s *Snapshot) ([]uint64, error) {
	taken, err := os.Open(s.top)
	if err != nil {
		return nil, err
	}
	defer taken.Close()
	live, err := os.Open(o.name)
	if err != nil {
		return nil, err
	}
	defer live.Close()
	return btrfs.Busy(int(taken.Fd()), int(live.Fd()))
}

func (o origin) take() (*Snapshot, error) {
	holder, err := o.newHolder()
	if err != nil {
		return nil, err
	}
	defer holder.Close() // the keeper has the lock too
	keeper := o.keeper("take", holder)
	lifeline, errIn := keeper.StdinPipe()
	answer, errOut := keeper.StdoutPipe()
	if err = errors.Join(errIn, errOut); err == nil {
		err = keeper.Start()
	}
	if err != nil {
		return nil, errors.Join(err, os.Remove(holder.Name()))
	}
	remove := func() error {
		_ = lifeline.Close() // the keeper's status says more
		return keeper.explain(keeper.Wait())
	}
	if _, err := bufio.NewReader(answer).ReadString('\n'); err != nil {
		_ = remove() // its messages are kept
		return nil, keeper.explain(err)
	}
	top := filepath.Join(holder.Name(), "files")
	return &Snapshot{Path: filepath.Join(top, o.inside), Remove: remove, top: top}, nil
}

// writeOut puts all writes so far on the disk. A btrfs snapshot holds only what is there, and its own flush can pass
// over a busy file time after time. The holders are on the origin's file system.
func (o origin) writeOut() error {
	folder, err := os.Open(o.holders)
	if err != nil {
		return err
	}
	defer folder.Close()
	return unix.Syncfs(int(folder.Fd()))
}

// keeper is a run of keeper.sh.
type keeper struct {
	*exec.Cmd
	messages strings.Builder
}

// keeper returns a run that has not started. holder is nil for a listing.
func (o origin) keeper(action string, holder *os.File) *keeper {
	name, lock := filepath.Join(o.holders, Prefix), []*os.File(nil)
	if holder != nil {
		name, lock = holder.Name(), []*os.File{holder}
	}
	//nolint:noctx // it must outlive the backup
	k := &keeper{Cmd: exec.Command("/bin/sh", "-c", keeperScript, "keeper", action, o.kind, o.name, name, o.mountOptions)}
	k.Dir, k.Stderr, k.ExtraFiles = "/", &k.messages, lock
	k.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // out of reach of a kill of the backup's process group
	return k
}

// explain replaces an error by what the keeper said, if anything.
func (k *keeper) explain(err error) error {
	if said := strings.Fields(k.messages.String()); err != nil && len(said) > 0 {
		return errors.New(strings.Join(said, " "))
	}
	return err
}

var errHeld = errors.New("another backup has taken its folder")

// newHolder tries again if another backup takes the folder for a leftover before it is locked.
func (o origin) newHolder() (holder *os.File, err error) {
	const tries = 8
	for range tries {
		holder, err = o.hold(Prefix + rand.Text())
		if !errors.Is(err, errHeld) {
			break
		}
	}
	return holder, err
}

// hold makes a holder if need be, and locks it. One that is not root's own folder counts as held.
func (o origin) hold(name string) (*os.File, error) {
	path := filepath.Join(o.holders, name)
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return nil, err
	}
	holder, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return nil, errors.Join(errHeld, err)
	}
	if !lock(holder) {
		_ = holder.Close()
		return nil, errHeld
	}
	return holder, nil
}

// lock reports whether it has locked a folder of root's that still has its name. Since it was opened,
// one backup may have removed it as a leftover, and another have made it again for the same purpose.
func lock(holder *os.File) bool {
	var opened, named unix.Stat_t
	fd := int(holder.Fd())
	if unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB) != nil || unix.Fstat(fd, &opened) != nil || unix.Lstat(holder.Name(), &named) != nil {
		return false
	}
	return named.Uid == 0 && named.Ino == opened.Ino
}

func (o origin) removeLeftovers(warn func(error)) {
	names, _ := o.keeper("list", nil).Output() // taking the snapshot will meet the error too
	for name := range strings.SplitSeq(string(names), "\n") {
		if !strings.HasPrefix(name, Prefix) {
			continue
		}
		holder, err := o.hold(name)
		if err != nil {
			continue
		}
		keeper := o.keeper("remove", holder)
		if err := keeper.explain(keeper.Run()); err != nil {
			warn(fmt.Errorf("the earlier snapshot %s could not be removed: %w", name, err))
		}
		_ = holder.Close()
	}
}
