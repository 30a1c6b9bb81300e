package source

import (
	"fmt"
	"io/fs"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// laden is a top with many empty folders, each of which has a large attribute.
type laden struct {
	virtual
	listed atomic.Int64
}

const ladenFolders = 2000

var fork = []tree.Xattr{{Name: "user.fork", Value: strings.Repeat("r", 60_000)}}

func (*laden) Workers() int { return 4 }

func (l *laden) List(dir *Node) (Listing, error) {
	listing := &virtualListing{dir.Path, nil}
	for i := 0; dir.Path == "" && i < ladenFolders; i++ {
		listing.infos = append(listing.infos, FileInfo{Name: fmt.Sprintf("%04d", i), Mode: fs.ModeDir})
	}
	dir.Xattrs = fork
	l.listed.Add(1)
	return listing, nil
}

func TestAttributesOfFoldersThatAreListedAheadAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var visited, mostAhead int64
		l := new(laden)
		require.NoError(t, Walk(t.Context(), l, func(n *Node) error {
			synctest.Wait()
			require.Equal(t, fork, n.Xattrs)
			visited++
			mostAhead = max(mostAhead, l.listed.Load()-visited)
			return nil
		}))
		require.EqualValues(t, ladenFolders+1, visited)
		require.Greater(t, mostAhead, int64(nearAhead))
		require.Less(t, mostAhead*int64(len(fork[0].Value)), int64(9<<20))
	})
}
