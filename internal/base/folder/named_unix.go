//go:build unix

package folder

import (
	"io/fs"
	"syscall"
)

// differ reports whether two files are known to be different ones. os.SameFile cannot see through a wrapped FileInfo.
func differ(a, b fs.FileInfo) bool {
	x, xKnown := a.Sys().(*syscall.Stat_t)
	y, yKnown := b.Sys().(*syscall.Stat_t)
	return xKnown && yKnown && (x.Dev != y.Dev || x.Ino != y.Ino)
}
