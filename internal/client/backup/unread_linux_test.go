package backup

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestR17_AMissingMountIsListedAlthoughItsFolderStandsForAllThatIsLeftOut(t *testing.T) {
	if !mayMount(t) {
		return
	}
	g, dir := newGateway(t, 1024), t.TempDir()
	writeFiles(t, dir, map[string]string{"srv/f": "2"})
	unmount := mountMemory(t, dir+"/srv/share")
	writeFiles(t, dir, map[string]string{"srv/share/chart": "1"})
	for i := range 100 {
		require.NoError(t, unix.Mknod(fmt.Sprint(dir, "/srv/", strings.Repeat("x", 200), i), unix.S_IFSOCK, 0))
	}
	g.paths(source.Filter{}, nil, dir)
	unmount()
	require.Contains(t, g.paths(source.Filter{}, nil, dir), "unreadable "+dir+"/srv/share")
	manifest := g.backups[1].manifest
	require.Equal(t, [][]byte{[]byte("srv")}, manifest.Coverage.LeftOut)
	require.Equal(t, []uint64{api.PathDigest("srv/share")}, manifest.Unread)
}
