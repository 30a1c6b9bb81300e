package config

import (
	"io/fs"
	"os"
)

// ownLike leaves the file the access that it inherits from its folder.
func ownLike(*os.File, fs.FileInfo) error { return nil }

// CheckOwner has nothing to check: Windows has no root.
func (*Node) CheckOwner() error { return nil }
