package restore

import (
	"encoding/binary"
	"os"

	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/internal/base/fileflags"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

func (t target) setReserved(x tree.Xattr) error {
	switch x.Name {
	case tree.FileFlags:
		return t.self.at(func(fd int) error { return fileflags.Add(fd, x.Value) })
	case tree.DarwinACL:
		// The value follows its offset and its length.
		value := binary.NativeEndian.AppendUint32(nil, 8)
		value = append(binary.NativeEndian.AppendUint32(value, uint32(len(x.Value))), x.Value...)
		which := unix.Attrlist{Bitmapcount: unix.ATTR_BIT_MAP_COUNT, Commonattr: unix.ATTR_CMN_EXTENDED_SECURITY}
		return os.NewSyscallError("set its ACL", t.in.at(func(fd int) error {
			return unix.Setattrlist(pathTo(fd, t.name), &which, value, unix.FSOPT_NOFOLLOW)
		}))
	}
	return errForeignACL
}
