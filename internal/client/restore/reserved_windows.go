package restore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/windows"

	"github.com/lockvault/lockvault/internal/base/winfile"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

func (t target) setReserved(x tree.Xattr) error {
	switch x.Name {
	case tree.FileFlags:
		return fmt.Errorf("set the flags %s: %w", x.Value, errors.ErrUnsupported)
	case tree.WindowsAttributes:
		return os.NewSyscallError("set its attributes", winfile.SetAttributes(t.path(), x.Value))
	case tree.WindowsSecurity:
		return setSecurity(t.path(), x.Value)
	case tree.WindowsACL:
		return os.NewSyscallError("set its ACL", setDACL(t.in.pathTo(t.name), x.Value))
	}
	return errForeignACL
}

// Windows has no flags. Its attributes are set as a whole.

func (target) hasStrayFlags(string) bool   { return false }
func (target) dropStrayFlags(string) error { return nil }

// setSecurity's error is fs.ErrPermission, which is no flaw, only if the entry lacks just what an ordinary user cannot set.
func setSecurity(path, saved string) error {
	switch err := winfile.SetSecurity(path, saved); {
	case errors.Is(err, winfile.ErrOnlyDACL):
		return fmt.Errorf("%w: %w", err, fs.ErrPermission)
	case err != nil:
		return fmt.Errorf("set its security descriptor: %v", err)
	}
	return nil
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
