package folder

import (
	"errors"
	"fmt"
	"io/fs"
)

// ErrDisplaced means that an open file has been removed, moved or replaced. What is written to it will not be found again.
var ErrDisplaced = errors.New("it was removed or replaced while it was in use")

// StillNamed returns ErrDisplaced unless path leads to the open file. Call it after a sync, before anything is confirmed.
func StillNamed[Info fs.FileInfo](disk interface{ Stat(string) (Info, error) }, file interface{ Stat() (Info, error) }, path string) error {
	open, err := file.Stat()
	if err != nil {
		return err
	}
	named, err := disk.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && differ(open, named) {
		return fmt.Errorf("%s: %w", path, ErrDisplaced)
	}
	return err
}
