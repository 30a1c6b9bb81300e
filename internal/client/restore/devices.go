package restore

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

var errNoDevice = errors.New("there is no block device of that name, and a folder among the devices would be lost at the next start")

// checkNotAmongDevices refuses a destination that was meant for a disk: a new folder in /dev, or any there for an image or a stream.
func (j *job) checkNotAmongDevices(dest string) error {
	if _, err := os.Stat(dest); err == nil && !j.snapshot.Manifest.IsStream() {
		return nil
	}
	dest, err := filepath.Abs(dest)
	for ; err == nil && dest != filepath.Dir(dest); dest = filepath.Dir(dest) {
		if plain, err := filepath.EvalSymlinks(dest); err != nil {
			continue
		} else if tree.Within(plain, "/dev") && !tree.Within(plain, "/dev/shm") {
			return errNoDevice
		}
		break
	}
	return err
}
