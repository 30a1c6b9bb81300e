package source

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheWalkRecallsFilesOnlyWhileTheirFolderKeepsItsNames(t *testing.T) {
	dir := t.TempDir()
	write := func(path string, size int) { require.NoError(t, os.WriteFile(dir+"/"+path, make([]byte, size), 0o640)) }
	for _, folder := range []string{"renamed", "still", "still/below", "wide"} {
		require.NoError(t, os.Mkdir(dir+"/"+folder, 0o755))
	}
	for _, path := range []string{"renamed/a", "renamed/b", "still/edited", "still/linked", "still/old", "still/sparse"} {
		write(path, len(path))
	}
	require.NoError(t, os.Link(dir+"/still/linked", dir+"/link"))
	require.NoError(t, os.Symlink("old", dir+"/still/symlink"))
	require.NoError(t, os.Chtimes(dir+"/still/old", time.Time{}, time.Unix(-1e9, 5)))
	require.NoError(t, os.Truncate(dir+"/still/sparse", 1<<30))
	for i := range pageNames + 10 {
		write(fmt.Sprint("wide/", i), i)
	}
	var last Node
	require.NoError(t, statNamed(dir+"/wide", &last))
	time.Sleep(time.Until(Settled(&last.Entry)) + fineTick)

	d, err := OpenDisk([]string{dir}, Filter{})
	require.NoError(t, err)
	defer d.Close()
	if !d.places[""].handle.volume().showsChanges() {
		t.Skip("the temporary folder keeps no change times")
	}
	walk := func() map[string]Node {
		nodes := map[string]Node{}
		require.NoError(t, Walk(t.Context(), d, func(n *Node) error {
			n.listed = 0
			nodes[n.Path] = *n
			return nil
		}))
		return nodes
	}
	recall := newRecall()
	d.recall.Store(recall)
	before := walk()

	write("still/edited", 100)
	write("still/linked", 100)
	write("still/below/new", 100)
	require.NoError(t, os.Rename(dir+"/renamed/a", dir+"/renamed/c"))
	recall.walking.Store(true)
	recalled := walk()

	d.recall.Store(nil)
	want := walk()
	require.NotEqual(t, before["still/edited"], want["still/edited"])
	want["still/edited"] = before["still/edited"]
	require.Equal(t, want, recalled)
}
