package source

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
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

func TestC80_AFolderThatIsMadeDuringTheBackupIsSearchedAgain(t *testing.T) {
	for _, renames := range []int{0, 4, 200} {
		dir := t.TempDir()
		require.NoError(t, os.Mkdir(dir+"/in", 0o755))
		require.NoError(t, os.WriteFile(dir+"/record", nil, 0o644))
		var n Node
		require.NoError(t, statNamed(dir+"/record", &n))
		time.Sleep(time.Until(Settled(&n.Entry)) + fineTick) // it is older than the backup
		d, err := OpenDisk([]string{dir + "/in"}, Filter{})
		require.NoError(t, err)
		t.Cleanup(d.Close)
		r := d.Review()
		require.NoError(t, Walk(t.Context(), d, func(n *Node) error { r.Add(n); return nil }))

		file := func(number int) string { return fmt.Sprint(dir, "/in/new/", number) }
		require.NoError(t, os.Mkdir(dir+"/in/new", 0o755))
		if renames > 0 {
			require.NoError(t, os.Rename(dir+"/record", file(0)))
		}
		listings, named := 0, false
		d.Secrets = afterListing(func() {
			if listings++; renames == 0 { // the folder is only being filled
				require.NoError(t, os.WriteFile(file(listings), nil, 0o644))
			} else if listings <= renames {
				require.NoError(t, os.Rename(file(listings-1), file(listings)))
			}
		})
		r.Finish(t.Context(), nil, 1000, func(string, error) { named = true })
		require.Equal(t, renames > 0, named, "with %d renames", renames)
	}
}

// On a starved machine the file can still elude every look by chance, in about one walk of a thousand. Two misses of ten are a fault.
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
	misses := 0
	for range 10 {
		d, err := OpenDisk([]string{dir}, Filter{})
		require.NoError(t, err)
		kept := false
		r := d.Review()
		require.NoError(t, Walk(t.Context(), d, func(n *Node) error {
			kept = kept || n.Err == nil && strings.HasSuffix(n.Path, "/record")
			r.Add(n)
			return nil
		}))
		r.Finish(t.Context(), nil, 1000, func(string, error) { kept = true })
		d.Close()
		if !kept {
			misses++
		}
	}
	require.LessOrEqual(t, misses, 1)
	knowntest.Expect(t, misses == 0, "a file that moves during a backup is saved or named")
}

// stepping is a context that tells of each step of a review, which asks for its error before each folder and each entry.
type stepping struct {
	context.Context
	step func()
}

func (s stepping) Err() error { s.step(); return nil }

const roamedFolders = 300

// namesRoamer reports whether a review names anything, if a file that the walk has missed is in another folder at each step.
func namesRoamer(t *testing.T, folderAt func(step int) int) (named bool) {
	dir := t.TempDir()
	folder := func(number int) string { return fmt.Sprintf("%s/in/%03d", dir, number) }
	for i := range roamedFolders {
		require.NoError(t, os.MkdirAll(folder(i), 0o755))
	}
	file, steps := dir+"/record", 0
	require.NoError(t, os.WriteFile(file, nil, 0o644))
	var n Node
	require.NoError(t, statNamed(file, &n))
	time.Sleep(time.Until(Settled(&n.Entry)) + fineTick) // it is older than the backup
	d, err := OpenDisk([]string{dir + "/in"}, Filter{})
	require.NoError(t, err)
	defer d.Close()
	r := d.Review()
	require.NoError(t, Walk(t.Context(), d, func(n *Node) error { r.Add(n); return nil }))
	move := func() {
		if next := folder(folderAt(steps)) + "/record"; next != file {
			require.NoError(t, os.Rename(file, next))
			file = next
		}
		steps++
	}
	r.Finish(stepping{t.Context(), move}, nil, 1000, func(string, error) { named = true })
	return named
}

func TestC80_AFileThatKeepsMovingAmongManyFoldersIsNamed(t *testing.T) {
	for _, stay := range []int{7, 31, 101} {
		random, at := rand.New(rand.NewPCG(80, 0)), 0
		require.True(t, namesRoamer(t, func(step int) int {
			if step%stay == 0 {
				at = random.IntN(roamedFolders)
			}
			return at
		}), "it stays for %d steps", stay)
	}
}

// In each look the file is first ahead of the review, and then behind it in a folder that it has not been in before.
func TestKnownBug_C80_AFileMovesInStepWithEveryLook(t *testing.T) {
	knowntest.Expect(t, namesRoamer(t, func(step int) int {
		const lookSteps = 1 + roamedFolders // with the top
		if step%lookSteps < roamedFolders/2 {
			return roamedFolders - 1
		}
		return step / lookSteps
	}), "a file that moves during a backup is saved or named")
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
