package tree

import "strings"

// XattrBytes is the size of some extended attributes' names and values.
func XattrBytes(xattrs []Xattr) (size int) {
	for _, x := range xattrs {
		size += len(x.Name) + len(x.Value)
	}
	return size
}

// Reserved attributes hold metadata that no system shows as an extended attribute.
const (
	// FileFlags lists the flags of chattr or chflags. See package fileflags.
	FileFlags = "lockvault.flags"
	// DarwinACL is a kauth_filesec, as getattrlist gives it.
	DarwinACL = "lockvault.acl.darwin"
	// WindowsACL is a DACL in SDDL. From format level 4 on, WindowsSecurity takes its place.
	WindowsACL = "lockvault.acl.windows"

	// WindowsAttributes lists attributes such as "hidden". See package winfile for it and the next two, which all need level 4.
	WindowsAttributes = windowsPrefix + "attributes"
	// WindowsLink tells a junction from a symlink to a folder, and from one to a file.
	WindowsLink = windowsPrefix + "link"
	// WindowsSecurity is a whole security descriptor, in the self-relative form.
	WindowsSecurity = windowsPrefix + "security"

	windowsPrefix = "lockvault.windows."
)

// StreamPrefix makes an ordinary attribute's name out of that of an alternate data stream, as ntfs-3g does.
const StreamPrefix = "user."

// IsOfWindows reports whether x is a reserved attribute that Windows has gained at level 4.
func (x Xattr) IsOfWindows() bool { return strings.HasPrefix(x.Name, windowsPrefix) }

// IsReserved reports whether x is one of the reserved attributes.
func (x Xattr) IsReserved() bool {
	return x.Name == FileFlags || x.Name == DarwinACL || x.Name == WindowsACL || x.IsOfWindows()
}
