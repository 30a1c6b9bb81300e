package source

import (
	"encoding/binary"
	"errors"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/internal/base/fileflags"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

func (h handle) statWithFlags(n *Node) error {
	acl, err := h.acl()
	n.addReserved(tree.DarwinACL, acl, err)
	var st unix.Stat_t
	if err := check(func() error { return unix.Fstat(int(h), &st) }); err != nil {
		return err
	}
	n.fill(&st)
	n.addReserved(tree.FileFlags, fileflags.Names(st.Flags), nil)
	return nil
}

// acl returns "" if there is none.
func (h handle) acl() (string, error) {
	buffer := scratch.Get().(*[scratchBytes]byte)
	defer scratch.Put(buffer)
	wanted := unix.Attrlist{Bitmapcount: unix.ATTR_BIT_MAP_COUNT, Commonattr: unix.ATTR_CMN_EXTENDED_SECURITY}
	//nolint:staticcheck // package unix has no wrapper for this call
	_, _, errno := unix.Syscall6(unix.SYS_FGETATTRLIST,
		uintptr(h), uintptr(unsafe.Pointer(&wanted)), uintptr(unsafe.Pointer(buffer)), scratchBytes, 0, 0)
	switch errno {
	case 0:
	case unix.ENOTSUP, unix.EINVAL: // the volume has no ACLs
		return "", nil
	default:
		return "", errno
	}
	// The answer is its own length, then the value's offset from that second field, and the value's length.
	start := 4 + int(binary.NativeEndian.Uint32(buffer[4:]))
	length := int(binary.NativeEndian.Uint32(buffer[8:]))
	if start+length > len(buffer) {
		return "", errors.New("the ACL is too long")
	}
	return string(buffer[start : start+length]), nil
}
