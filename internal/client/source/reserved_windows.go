package source

import (
	"errors"

	"golang.org/x/sys/windows"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

func (h handle) Stat(n *Node) error {
	n.Xattrs, n.XattrErr = nil, nil
	acl, err := h.ownACL()
	n.addReserved(tree.WindowsACL, acl, err)
	return n.fill(h.file.Stat())
}

// ownACL returns "" if the entry only inherits its folder's ACL.
func (h handle) ownACL() (string, error) {
	file := windows.Handle(h.file.Fd())
	descriptor, err := windows.GetSecurityInfo(file, windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION)
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, windows.ERROR_INVALID_FUNCTION) {
		return "", nil // the volume has no ACLs
	}
	if err != nil || descriptor == nil {
		return "", err
	}
	control, _, err := descriptor.Control()
	if err != nil || control&windows.SE_DACL_PRESENT == 0 {
		return "", err
	}
	acl, _, err := descriptor.DACL()
	if err != nil || acl == nil {
		return "", err
	}
	own := control&windows.SE_DACL_PROTECTED != 0
	for i := range uint32(acl.AceCount) {
		var entry *windows.ACCESS_ALLOWED_ACE
		if err := windows.GetAce(acl, i, &entry); err != nil {
			return "", err
		}
		own = own || entry.Header.AceFlags&windows.INHERITED_ACE == 0
	}
	if !own {
		return "", nil
	}
	return descriptor.String(), nil
}
