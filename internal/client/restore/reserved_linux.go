package restore

import (
	"github.com/lockvault/lockvault/internal/base/fileflags"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

func (t target) setReserved(x tree.Xattr) error {
	if x.Name != tree.FileFlags {
		return errForeignACL
	}
	return t.self.at(func(fd int) error { return fileflags.Add(fd, x.Value) })
}
