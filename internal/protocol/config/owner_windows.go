package config

import (
	"io/fs"
	"os"

	"github.com/lockvault/lockvault/internal/base/winfile"
)

// ownLike gives a file the ACL of the one that it replaces, so that the same accounts can read it.
func ownLike(file *os.File, replaced string, _ fs.FileInfo) error {
	return winfile.CopyAccess(replaced, file.Name())
}

// CheckOwner has nothing to check: Windows has no root.
func (*Node) CheckOwner() error { return nil }
