package source

import (
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// walkAfterCensus returns the paths that a walk visits, and how many listings that takes. meanwhile
// is called once the top folder's names have been read, while the file "z/file" lies ahead.
func walkAfterCensus(t *testing.T, meanwhile func(dir string)) (visited []string, listings int) {
	dir := t.TempDir()
	require.NoError(t, os.Mkdir(dir+"/z", 0o755))
	require.NoError(t, os.WriteFile(dir+"/z/file", nil, 0o644))
	var n Node
	require.NoError(t, statNamed(dir+"/z", &n))
	time.Sleep(time.Until(Settled(&n.Entry)) + fineTick)
	d, err := OpenDisk([]string{dir}, Filter{})
	require.NoError(t, err)
	defer d.Close()
	if v := d.places[""].handle.volume(); !v.local || v.changeTime != kept {
		t.Skip("the temporary folder keeps no change times")
	}
	var mu sync.Mutex
	d.Secrets = afterListing(func() {
		mu.Lock()
		defer mu.Unlock()
		if listings++; listings == 1 {
			meanwhile(dir)
		}
	})
	require.NoError(t, d.Review().Walk(t.Context(), d, func(n *Node) error {
		visited = append(visited, n.Path)
		return nil
	}))
	return visited, listings
}

func TestATreeThatStandsStillIsListedOnce(t *testing.T) {
	visited, listings := walkAfterCensus(t, func(string) {})
	require.Equal(t, []string{"", "z", "z/file"}, visited)
	require.Equal(t, 2, listings)
}

func TestC55_AMoveDuringTheCensusIsOverBeforeTheWalk(t *testing.T) {
	visited, _ := walkAfterCensus(t, func(dir string) { require.NoError(t, os.Rename(dir+"/z/file", dir+"/a")) })
	require.Equal(t, []string{"", "a", "z"}, visited)
}
