package source

import (
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

// afterListing is called between the listing of a folder and the look at its entries.
type afterListing func()

func (f afterListing) TagName() string        { f(); return "" }
func (afterListing) MayBe([]byte, int64) bool { return false }
func (afterListing) Is(io.Reader) bool        { return false }
func (afterListing) IsTag(io.Reader) bool     { return false }

// missedAfter returns what a review names, if a file is renamed just after each of the first listings of its folder.
func missedAfter(t *testing.T, renames int) (missed []string, name string) {
	dir := t.TempDir()
	name = dir + "/job"
	require.NoError(t, os.WriteFile(name, nil, 0o644))
	var n Node
	require.NoError(t, statNamed(name, &n))
	time.Sleep(time.Until(Settled(&n.Entry)) + fineTick) // it is older than the backup
	d, err := OpenDisk([]string{dir}, Filter{})
	require.NoError(t, err)
	defer d.Close()
	var mu sync.Mutex
	d.Secrets = afterListing(func() {
		mu.Lock()
		defer mu.Unlock()
		if strings.Count(name[len(dir):], "+") < renames {
			time.Sleep(fineTick) // so that the folder's time moves, even by a coarse clock
			require.NoError(t, os.Rename(name, name+"+"))
			name += "+"
		}
	})
	r := d.Review()
	require.NoError(t, Walk(t.Context(), d, func(n *Node) error { r.Add(n); return nil }))
	r.Finish(t.Context(), nil, 1000, func(path string, _ error) { missed = append(missed, path) })
	return missed, name
}

func TestR17_AFileThatIsRenamedAgainAsItIsSoughtIsNamed(t *testing.T) {
	for _, renames := range []int{1, 2, maxLooks} {
		missed, name := missedAfter(t, renames)
		require.Equal(t, []string{name}, missed)
	}
}

func TestI8_AFolderThatChangesDuringEverySearchIsNamed(t *testing.T) {
	missed, name := missedAfter(t, 200)
	require.Equal(t, []string{filepath.Dir(name)}, missed)
}

func TestKnownBug_C80_AFileKeepsMovingAmongManyFolders(t *testing.T) {
	const folders = 3000
	dir := t.TempDir()
	folder := func(move int) string { return dir + "/" + strconv.Itoa(move*1237%folders) }
	for i := range folders {
		require.NoError(t, os.Mkdir(folder(i), 0o755))
	}
	require.NoError(t, os.WriteFile(folder(0)+"/record", nil, 0o644))
	var n Node
	require.NoError(t, statNamed(folder(0)+"/record", &n))
	time.Sleep(time.Until(Settled(&n.Entry)) + fineTick) // it is older than the backup
	var stop atomic.Bool
	stopped := make(chan error)
	go func() {
		var err error
		for i := 0; err == nil && !stop.Load(); i++ {
			err = os.Rename(folder(i)+"/record", folder(i+1)+"/record")
			time.Sleep(time.Millisecond)
		}
		stopped <- err
	}()
	defer func() { stop.Store(true); require.NoError(t, <-stopped) }()
	kept := true
	for try := 0; kept && try < 10; try++ {
		d, err := OpenDisk([]string{dir}, Filter{})
		require.NoError(t, err)
		kept = false
		r := d.Review()
		require.NoError(t, Walk(t.Context(), d, func(n *Node) error {
			kept = kept || n.Err == nil && strings.HasSuffix(n.Path, "/record")
			r.Add(n)
			return nil
		}))
		r.Finish(t.Context(), nil, 1000, func(string, error) { kept = true })
		d.Close()
	}
	knowntest.Expect(t, kept, "a file that moves during a backup is saved or named")
}

func TestACopyThatIsDeletedAsItIsExaminedIsNotTakenForAMovedFile(t *testing.T) {
	dir, walked, old := t.TempDir(), newWalkLog(false), time.Now().AddDate(-1, 0, 0)
	require.NoError(t, os.WriteFile(dir+"/copy", nil, 0o644))
	require.NoError(t, os.Chtimes(dir+"/copy", old, old))
	d, err := OpenDisk([]string{dir}, Filter{})
	require.NoError(t, err)
	defer d.Close()
	in, n := d.places[""].handle, Node{Entry: tree.Entry{Path: "copy"}}
	require.NoError(t, in.lstat("copy", &n))
	require.NoError(t, os.Remove(dir+"/copy"))
	require.False(t, walked.wasMissed(t.Context(), d, in, &n, time.Time{}))
}
