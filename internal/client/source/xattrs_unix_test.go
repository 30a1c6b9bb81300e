//go:build linux || darwin

package source

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

func TestTroubleWithSomeAttributesCostsOnlyThose(t *testing.T) {
	acl := tree.Xattr{Name: "system.posix_acl_access", Value: "acl"}
	read := func(listErr error, values map[string]string) ([]tree.Xattr, error) {
		values[acl.Name] = acl.Value
		give := func(value string, into []byte) (int, error) {
			copy(into, value)
			return len(value), nil
		}
		xattrs, missing := readXattrs(func(into []byte) (int, error) {
			if listErr != nil {
				return 0, listErr
			}
			return give(strings.Join(slices.Sorted(maps.Keys(values)), "\x00")+"\x00", into)
		}, func(name string, into []byte) (int, error) {
			switch value, has := values[name]; {
			case !has:
				return 0, errNoXattr
			case value == "refused":
				return 0, unix.EACCES
			default:
				return give(value, into)
			}
		})
		require.NoError(t, (&tree.Entry{Kind: tree.File, Xattrs: xattrs}).CheckMetadata())
		return xattrs, missing
	}
	xattrs, missing := read(unix.E2BIG, map[string]string{"user.a": "1"})
	require.ErrorIs(t, missing, unix.E2BIG)
	require.Equal(t, []tree.Xattr{acl}, xattrs)

	xattrs, missing = read(nil, map[string]string{"user.a": "refused", "user.b": "2"})
	require.ErrorContains(t, missing, "user.a")
	require.Equal(t, []tree.Xattr{acl, {Name: "user.b", Value: "2"}}, xattrs)

	xattrs, missing = read(nil, map[string]string{"trusted.SGI_ACL_FILE": "copy", "trusted.SGI_ACL_DEFAULT": "copy"})
	require.NoError(t, missing)
	require.Equal(t, []tree.Xattr{acl}, xattrs)

	for count, size := range map[int]int{tree.MaxXattrs + 1: 1, 20: 60 << 10} {
		values := map[string]string{}
		for i := range count {
			values[fmt.Sprint("a.", i)] = strings.Repeat("x", size)
		}
		xattrs, missing = read(nil, values)
		require.ErrorIs(t, missing, errTooManyXattrs)
		require.Contains(t, xattrs, acl)
		require.Greater(t, len(xattrs), count/2)
	}
}
