package tree

// XattrBytes is the size of some extended attributes' names and values.
func XattrBytes(xattrs []Xattr) (size int) {
	for _, x := range xattrs {
		size += len(x.Name) + len(x.Value)
	}
	return size
}
