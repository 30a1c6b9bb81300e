package mount

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKE4_KindFollowsALinkAndListedKindTouchesNothing(t *testing.T) {
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink("/proc", link))
	kind, err := Kind(filepath.Join(link, "absent"))
	require.NoError(t, err)
	require.Equal(t, "proc", kind)
	require.NotEqual(t, "proc", ListedKind(link))
	require.Equal(t, "proc", ListedKind("/proc/absent"))
	require.Empty(t, ListedKind("/absent"))
}
