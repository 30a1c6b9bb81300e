package source

import (
	"os"

	"golang.org/x/sys/unix"
)

const (
	noAccessTime = 0
	errNoXattr   = unix.ENOATTR
)

func (handle) shortPath(_, osPath string) string { return osPath }
func (handle) madeByKernel(string) bool          { return false }

// WidenPipe does nothing on this system.
func WidenPipe(*os.File) {}
