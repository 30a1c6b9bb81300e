package winfile

import (
	"os"
	"time"

	"golang.org/x/sys/windows"
)

const (
	// A file counts as busy if it changes again within quietTime of its last change.
	quietTime, lookEvery = time.Second, 10 * time.Millisecond
	// requiringOplock is FILE_OPEN_REQUIRING_OPLOCK. An open that conflicts with such a handle waits for it, and does not fail.
	requiringOplock = 0x10000
)

// MayHaveWriter opens a file for a moment without sharing it with writers. That is refused while any program has it
// open for writing, or has it mapped so. A writer that comes in that moment waits, where the volume has oplocks.
// Elsewhere it would fail, so a file whose times show a busy writer is not opened so at all.
func MayHaveWriter(file *os.File) bool {
	changed := func() (time.Time, error) {
		info, err := Stat(file)
		return info.Changed, err
	}
	if isBusy(changed) {
		return true
	}
	const share, options = shareAll &^ windows.FILE_SHARE_WRITE, windows.FILE_OPEN_REPARSE_POINT | requiringOplock
	alone, err := request{windows.FILE_READ_DATA, share, windows.FILE_OPEN, options}.at(file, "")
	return err != nil || alone.Close() != nil
}

// isBusy watches a file that has only just changed, until it changes again or has been quiet.
func isBusy(changed func() (time.Time, error)) bool {
	last, err := changed()
	if err != nil {
		return true
	}
	for time.Since(last).Abs() < quietTime {
		time.Sleep(lookEvery)
		if now, err := changed(); err != nil || !now.Equal(last) {
			return true
		}
	}
	return false
}
