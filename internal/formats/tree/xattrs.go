package tree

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
	// WindowsACL is a DACL in SDDL.
	WindowsACL = "lockvault.acl.windows"
)

// IsReserved reports whether x is one of those.
func (x Xattr) IsReserved() bool {
	return x.Name == FileFlags || x.Name == DarwinACL || x.Name == WindowsACL
}
