package source

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

var errTooManyXattrs = fmt.Errorf("a backup holds at most %d, of %d MiB in all", tree.MaxXattrs, tree.MaxXattrBytes>>20)

// addReserved adds a reserved attribute unless its value is empty, or notes why it could not be read.
func (n *Node) addReserved(name, value string, err error) {
	switch {
	case err != nil:
		n.XattrErr = cmp.Or(n.XattrErr, fmt.Errorf("read its flags or ACL: %w", err))
	case value == "":
	case len(n.Xattrs) == tree.MaxXattrs || tree.XattrBytes(n.Xattrs)+len(name)+len(value) > tree.MaxXattrBytes:
		n.XattrErr = cmp.Or(n.XattrErr, errTooManyXattrs)
	default:
		n.Xattrs = append(n.Xattrs, tree.Xattr{Name: name, Value: value})
		slices.SortFunc(n.Xattrs, byName)
	}
}

func byName(a, b tree.Xattr) int { return strings.Compare(a.Name, b.Name) }
