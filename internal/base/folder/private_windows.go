package folder

import (
	"os"

	"github.com/lockvault/lockvault/internal/base/winfile"
)

// CreatePrivate makes a new file for writing, which only its owner can read. It replaces none.
// Windows ignores a mode, so the file gets an ACL of its own.
func CreatePrivate(path string) (*os.File, error) { return winfile.CreatePrivate(path) }
