//go:build unix

package folder

import "os"

// CreatePrivate makes a new file for writing, which only its owner can read. It replaces none.
func CreatePrivate(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
}
