package archive

import (
	"os"

	"golang.org/x/sys/windows"
)

// dropCached has the next reads of a file go to its medium. Windows writes out and drops the cached pages of a file
// that is opened without buffering.
func dropCached(path string) error {
	file, err := os.OpenFile(path, os.O_RDONLY|windows.O_FILE_FLAG_NO_BUFFERING, 0)
	if err != nil {
		return err
	}
	return file.Close()
}
