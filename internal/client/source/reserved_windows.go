package source

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lockvault/lockvault/internal/base/winfile"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// Stat reads the stamps last, so that they show any change to the attributes meanwhile.
func (h handle) Stat(n *Node) error {
	n.Xattrs, n.XattrErr = nil, nil
	security, err := winfile.Security(h.file)
	n.addReserved(tree.WindowsSecurity, security, err)
	streams, streamErr := h.readStreams()
	info, err := winfile.Stat(h.file)
	if err != nil {
		return named(err)
	}
	h.fill(n, info)
	n.addReserved(tree.WindowsAttributes, info.AttributeNames(), nil)
	n.addReserved(tree.WindowsLink, info.LinkKind(), nil)
	n.Xattrs, n.XattrErr = append(n.Xattrs, streams...), cmp.Or(n.XattrErr, streamErr)
	slices.SortFunc(n.Xattrs, byName)
	return nil
}

// The reserved attributes take at most this much of an entry's room: a descriptor has up to 64 KiB.
const reservedCount, reservedBytes = 3, 65 << 10

// readStreams returns the alternate streams that fit in a tree, as attributes, and why any others are missing.
func (h handle) readStreams() (xattrs []tree.Xattr, missing error) {
	streams, err := winfile.Streams(h.file)
	if err != nil {
		return nil, fmt.Errorf("list its alternate streams: %w", err)
	}
	room := int64(tree.MaxXattrBytes - reservedBytes)
	for _, stream := range streams {
		name := tree.StreamPrefix + stream.Name
		size := int64(len(name)) + stream.Size
		if size > room || len(xattrs) == tree.MaxXattrs-reservedCount {
			missing = cmp.Or(missing, fmt.Errorf("its alternate stream %q does not fit: %w", stream.Name, errTooManyXattrs))
		} else if content, err := winfile.ReadStream(h.file, stream); err != nil {
			missing = cmp.Or(missing, fmt.Errorf("read its alternate stream %q: %v", stream.Name, named(err)))
		} else {
			xattrs, room = append(xattrs, tree.Xattr{Name: name, Value: content}), room-size
		}
	}
	return xattrs, missing
}
