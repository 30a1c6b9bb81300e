package winfile

import (
	"encoding/binary"
	"errors"
	"os"
	"sync"
	"unsafe"

	"github.com/Microsoft/go-winio"
	"golang.org/x/sys/windows"
)

func privilege(name string) func() bool {
	return sync.OnceValue(func() bool { return winio.EnableProcessPrivileges([]string{name}) == nil })
}

// Each of these turns a privilege on for the whole process, and reports whether it has it. Administrators have all three.
var (
	// MayReadAll lets every Open for reading pass over ACLs.
	MayReadAll = privilege(winio.SeBackupPrivilege)
	// MayWriteAll does the same for writing, and allows any owner to be set.
	MayWriteAll = privilege(winio.SeRestorePrivilege)
	// MayAudit gives access to the ACLs for auditing.
	MayAudit = privilege(winio.SeSecurityPrivilege)
)

const (
	ownerParts = windows.OWNER_SECURITY_INFORMATION | windows.GROUP_SECURITY_INFORMATION
	auditParts = windows.SACL_SECURITY_INFORMATION | windows.LABEL_SECURITY_INFORMATION
)

func isUnsupported(err error) bool {
	return errors.Is(err, errors.ErrUnsupported) || errors.Is(err, windows.ERROR_INVALID_FUNCTION)
}

// Security returns a file's security descriptor in the self-relative form, or "" if its volume keeps none.
// The file is open with READ_CONTROL.
func Security(file *os.File) (string, error) {
	var parts windows.SECURITY_INFORMATION = ownerParts | windows.DACL_SECURITY_INFORMATION
	if MayAudit() {
		// A file server may not know the privilege.
		if again, err := OpenAt(file, "", windows.READ_CONTROL|windows.ACCESS_SYSTEM_SECURITY); err == nil {
			defer again.Close()
			file, parts = again, parts|auditParts
		}
	}
	descriptor, err := windows.GetSecurityInfo(handleOf(file), windows.SE_FILE_OBJECT, parts)
	if isUnsupported(err) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	return string(unsafe.Slice((*byte)(unsafe.Pointer(descriptor)), descriptor.Length())), nil
}

// ParseSecurity takes what Security has returned, perhaps on another machine. It makes sure that Windows reads nothing
// past its end, and leaves the other checks to Windows.
func ParseSecurity(saved string) (*windows.SECURITY_DESCRIPTOR, error) {
	if !isWhole([]byte(saved)) {
		return nil, windows.ERROR_INVALID_SECURITY_DESCR
	}
	room := make([]uint64, (len(saved)+int(unsafe.Sizeof(windows.SECURITY_DESCRIPTOR{})))/8) // aligned, and never too short
	copy(unsafe.Slice((*byte)(unsafe.Pointer(&room[0])), len(saved)), saved)
	return (*windows.SECURITY_DESCRIPTOR)(unsafe.Pointer(&room[0])), nil
}

// isWhole reports whether a self-relative descriptor holds all of its parts. After its control bits, its header has
// the offsets of two SIDs and two ACLs. A SID gives its count of numbers, and an ACL its size.
func isWhole(raw []byte) bool {
	const headerBytes, leastPartBytes = 20, 8
	if len(raw) < headerBytes || binary.LittleEndian.Uint16(raw[2:])&windows.SE_SELF_RELATIVE == 0 {
		return false
	}
	for i := range 4 {
		offset := int64(binary.LittleEndian.Uint32(raw[4+4*i:]))
		if offset == 0 {
			continue
		}
		if offset+leastPartBytes > int64(len(raw)) {
			return false
		}
		part := raw[offset:]
		size := int(binary.LittleEndian.Uint16(part[2:]))
		if isSID := i < 2; isSID {
			size = leastPartBytes + 4*int(part[1])
		}
		if size > len(part) {
			return false
		}
	}
	return true
}

// ErrOnlyDACL says that a file has got its DACL, but not its owner and group.
var ErrOnlyDACL = errors.New("only an administrator can set its owner")

// SetSecurity gives a file just that descriptor, with the entries that it once inherited. Nothing passes to a folder's contents.
func SetSecurity(path, saved string) error {
	descriptor, err := ParseSecurity(saved)
	if err != nil {
		return err
	}
	control, _, _ := descriptor.Control() // it has been checked
	// Windows drops the marks of automatic inheritance, unless their request bits are set too. Those lie two bits lower.
	const requests = windows.SE_DACL_AUTO_INHERIT_REQ | windows.SE_SACL_AUTO_INHERIT_REQ
	if err := descriptor.SetControl(requests, control>>2&requests); err != nil {
		return err
	}
	set := func(access uint32, parts windows.SECURITY_INFORMATION) error {
		return With(path, access|windows.WRITE_DAC, func(file *os.File) error {
			return windows.SetKernelObjectSecurity(handleOf(file), parts|windows.DACL_SECURITY_INFORMATION, descriptor)
		})
	}
	privileged := MayWriteAll()
	if control&windows.SE_SACL_PRESENT != 0 && MayAudit() {
		err = set(windows.WRITE_OWNER|windows.ACCESS_SYSTEM_SECURITY, ownerParts|auditParts)
	} else {
		err = set(windows.WRITE_OWNER, ownerParts)
	}
	if err != nil && !privileged && set(0, 0) == nil {
		return ErrOnlyDACL
	}
	return err
}
