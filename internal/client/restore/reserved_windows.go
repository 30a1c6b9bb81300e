package restore

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/windows"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

func (t target) setReserved(x tree.Xattr) error {
	switch x.Name {
	case tree.FileFlags:
		return fmt.Errorf("set the flags %s: %w", x.Value, errors.ErrUnsupported)
	case tree.WindowsACL:
		return os.NewSyscallError("set its ACL", setDACL(t.in.pathTo(t.name), x.Value))
	}
	return errForeignACL
}

// setDACL also makes Windows pass a folder's ACL on to the entries that inherit it.
func setDACL(path, sddl string) error {
	descriptor, err := windows.SecurityDescriptorFromString(sddl)
	if err != nil {
		return err
	}
	control, _, err := descriptor.Control()
	if err != nil {
		return err
	}
	acl, _, err := descriptor.DACL()
	if err != nil {
		return err
	}
	var inheritance windows.SECURITY_INFORMATION = windows.UNPROTECTED_DACL_SECURITY_INFORMATION
	if control&windows.SE_DACL_PROTECTED != 0 {
		inheritance = windows.PROTECTED_DACL_SECURITY_INFORMATION
	}
	which := windows.DACL_SECURITY_INFORMATION | inheritance
	return windows.SetNamedSecurityInfo(path, windows.SE_FILE_OBJECT, which, nil, nil, acl, nil)
}
