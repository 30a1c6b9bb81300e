package mount

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"
)

const table = `
40 31 8:48 / /srv/stacked rw - ext4 /dev/sdd rw
20 1 8:0 / / rw - ext4 /dev/sda rw
21 20 8:16 / /srv/0 rw - ext4 /dev/sdb rw
22 20 8:0 /srv/bare /srv/bare rw - ext4 /dev/sda rw
23 21 8:16 / /srv/0 rw - ext4 /dev/sdb rw
24 20 8:0 /home/data /srv/bound rw - ext4 /dev/sda rw
25 20 0:40 / /srv/auto rw - autofs systemd-1 rw
26 25 8:64 / /srv/auto rw - xfs /dev/sde rw
27 20 8:80 / /mnt/hidden rw - ext4 /dev/sdf rw
28 20 0:41 / /mnt rw - tmpfs none rw
31 20 8:32 / /srv/stacked rw - ext4 /dev/sdc rw`

func TestHoldingFollowsTheKernel(t *testing.T) {
	mounts, err := mountinfo.GetMountsFromReader(strings.NewReader(strings.TrimSpace(table)), nil)
	require.NoError(t, err)
	for folder, want := range map[string][]string{
		"/":                 {"/"},
		"/srv/0":            {"/srv/0"}, // a sandbox has bound it on itself
		"/srv/0/shards":     {"/srv/0"},
		"/srv/00":           {"/"},
		"/srv/bare":         {"/"}, // a sandbox has bound the bare mount point on itself
		"/srv/bound":        {"/srv/bound"},
		"/srv/auto":         {"/srv/auto"},
		"/mnt/hidden":       {"/mnt"},
		"/srv/stacked/cell": {"/srv/stacked", "/srv/stacked"},
	} {
		require.Equal(t, want, holding(mounts, folder).Points, folder)
	}
	require.Equal(t, "/home/data", holding(mounts, "/srv/bound/cell").Root)
	require.Empty(t, holding(mounts, "/srv/bare").Root)
}

func TestHoldingFollowsLinksAndTakesFoldersThatAreNotMadeYet(t *testing.T) {
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink("/proc/sys", link))
	place, err := Holding(link + "/not/yet")
	require.NoError(t, err)
	require.True(t, strings.HasPrefix(place.Points[0], "/proc"), place)
}
