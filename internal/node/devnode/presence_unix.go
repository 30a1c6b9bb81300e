//go:build unix

package devnode

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// presenceFormat is a process ID and the serial of the orders in force in that process.
const presenceFormat = "%10d %20d\n"

// claimPresence returns a descriptor that is never closed, not even by exec, so a node
// that is stopping or restarting itself can be found until its process has ended.
func claimPresence(nodeDir string) (fd int, err error) {
	if fd, err = syscall.Open(filepath.Join(nodeDir, PresenceFile), syscall.O_RDWR|syscall.O_CREAT, 0o600); err != nil {
		return 0, fmt.Errorf("open the presence file in %q: %w", nodeDir, err)
	}
	if err := syscall.FcntlFlock(uintptr(fd), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK}); err != nil {
		return 0, fmt.Errorf("the node in %q is already running: %w", nodeDir, err)
	}
	return fd, nil
}

// Look finds the process of the node in a folder. That process itself must not
// call it: closing the file would drop its lock.
func Look(nodeDir string) (Presence, error) {
	file, err := os.Open(filepath.Join(nodeDir, PresenceFile))
	if errors.Is(err, fs.ErrNotExist) {
		return Presence{}, nil
	} else if err != nil {
		return Presence{}, err
	}
	defer file.Close()
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if err := syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock); err != nil {
		return Presence{}, fmt.Errorf("look for the node in %q: %w", nodeDir, err)
	}
	if lock.Type == syscall.F_UNLCK {
		return Presence{}, nil
	}
	if lock.Pid <= 0 {
		return Presence{}, fmt.Errorf("the node in %q runs in another container or on another machine", nodeDir)
	}
	var written Presence
	if _, err := fmt.Fscan(file, &written.PID, &written.Serial); err == nil && written.PID == int(lock.Pid) {
		return written, nil
	}
	return Presence{PID: int(lock.Pid)}, nil
}
