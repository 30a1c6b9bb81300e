package source

import (
	"slices"

	"golang.org/x/sys/windows"

	"github.com/lockvault/lockvault/internal/base/winfile"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

const olderSight = "below level 4"

// KeepToOlderFormat precedes a walk below format level 4. Files that it saves are read again at that level, for the rest of their metadata.
func (r *Review) KeepToOlderFormat() { r.disk.sight = olderSight }

// Fit leaves a node only the attributes that the cluster's format level has.
func (r *Review) Fit(n *Node) {
	if r.disk.sight != olderSight {
		return
	}
	all := n.Xattrs
	n.Xattrs = slices.DeleteFunc(slices.Clone(all), tree.Xattr.IsOfWindows)
	for _, x := range all {
		if x.Name == tree.WindowsSecurity {
			acl, err := ownACL(x.Value)
			n.addReserved(tree.WindowsACL, acl, err)
		}
	}
}

// ownACL returns the DACL of a descriptor in SDDL, or "" if the entry only inherits its folder's ACL.
func ownACL(saved string) (string, error) {
	descriptor, err := winfile.ParseSecurity(saved)
	if err != nil {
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
	alone, err := windows.NewSecurityDescriptor()
	if err == nil {
		err = alone.SetDACL(acl, true, false)
	}
	if err == nil {
		err = alone.SetControl(windows.SE_DACL_PROTECTED, control&windows.SE_DACL_PROTECTED)
	}
	if err != nil {
		return "", err
	}
	return alone.String(), nil
}
