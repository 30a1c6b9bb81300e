//go:build linux || darwin

package source

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// accessXattrs decide who may do what. They are read first, and even if the list cannot be had.
var accessXattrs = []string{"system.posix_acl_access", "system.posix_acl_default", "security.capability", "security.selinux"}

// readXattrs returns all the attributes that can be read and that fit in a tree, and why any others are missing.
func readXattrs(list func(into []byte) (int, error), get func(name string, into []byte) (int, error)) (xattrs []tree.Xattr, missing error) {
	listed, err := sized(list)
	if errors.Is(err, unix.ENOTSUP) || errors.Is(err, unix.ENOSYS) || errors.Is(err, ErrVanished) || err == nil && listed == "" {
		return nil, nil
	}
	names := strings.Split(strings.TrimSuffix(listed, "\x00"), "\x00")
	if err != nil {
		names, missing = slices.Clone(accessXattrs), fmt.Errorf("list them: %w", err)
	}
	names = slices.DeleteFunc(names, func(name string) bool { return tree.Xattr{Name: name}.IsACLCopy() })
	slices.SortFunc(names, func(a, b string) int {
		return cmp.Or(slices.Index(accessXattrs, b)-slices.Index(accessXattrs, a), strings.Compare(a, b))
	})
	room := tree.MaxXattrBytes
	for _, name := range slices.Compact(names) {
		value, err := sized(func(into []byte) (int, error) { return get(name, into) })
		switch size := len(name) + len(value); {
		case errors.Is(err, errNoXattr) || errors.Is(err, unix.ENOTSUP) || name == "": // removed meanwhile, or only listed
		case err != nil:
			missing = cmp.Or(missing, fmt.Errorf("read %s: %w", name, err))
		case tree.Xattr{Name: name}.IsReserved(): // root's restore would turn it into a flag that its owner may not set
			missing = cmp.Or(missing, fmt.Errorf("the name %s is reserved", name))
		case size > room || len(xattrs) == tree.MaxXattrs || len(name) > tree.MaxNameBytes:
			missing = cmp.Or(missing, errTooManyXattrs)
		default:
			xattrs, room = append(xattrs, tree.Xattr{Name: name, Value: value}), room-size
		}
	}
	slices.SortFunc(xattrs, byName)
	return xattrs, missing
}

// sized asks for a value's size, and then for the value.
func sized(read func(into []byte) (int, error)) (string, error) {
	size, err := uninterrupted(func() (int, error) { return read(nil) })
	if err != nil || size == 0 {
		return "", err
	}
	if size > pageBytes {
		awaitCollector()
	}
	value := make([]byte, 2*size)
	size, err = uninterrupted(func() (int, error) { return read(value) })
	if errors.Is(err, unix.ERANGE) { // it has grown meanwhile
		value = make([]byte, max(scratchBytes, 2*len(value)))
		size, err = uninterrupted(func() (int, error) { return read(value) })
	}
	if err != nil {
		return "", err
	}
	return string(value[:size]), nil
}
