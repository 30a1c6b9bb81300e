package source

import (
	"context"
	"errors"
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

func TestC80_AFileThatAnotherThreadKeepsMovingIsSavedOrNamed(t *testing.T) {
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
		require.True(t, kept)
	}
}

// stepping is a context that tells of each step of a review, which asks for its error before each folder and each entry.
type stepping struct {
	context.Context
	step func()
}

func (s stepping) Err() error { s.step(); return nil }

const roamedFolders = 300

// namesRoamer reports whether a review names anything, if a file that the walk has missed is in another folder at each step.
func namesRoamer(t *testing.T, rename func(from, to string) error, folderAt func(step int) int) bool {
	named, _ := reviewRoamer(t, rename, folderAt)
	return named
}

func reviewRoamer(t *testing.T, rename func(from, to string) error, folderAt func(step int) int) (named, unsettled bool) {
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
			require.NoError(t, rename(file, next))
			file = next
		}
		steps++
	}
	r.Finish(stepping{t.Context(), move}, nil, 1000, func(string, error) { named = true })
	_, unsettled = r.Unsettled()
	return named, unsettled
}

func TestC80_AFileThatKeepsMovingAmongManyFoldersIsNamed(t *testing.T) {
	for _, stay := range []int{7, 31, 101} {
		random, at := rand.New(rand.NewPCG(80, 0)), 0
		require.True(t, namesRoamer(t, os.Rename, func(step int) int {
			if step%stay == 0 {
				at = random.IntN(roamedFolders)
			}
			return at
		}), "it stays for %d steps", stay)
	}
}

// inStep has the file first ahead of each look, and then behind it in a folder that it has not been in before.
func inStep(step int) int {
	const lookSteps = 1 + roamedFolders // with the top
	if step%lookSteps < roamedFolders/2 {
		return roamedFolders - 1
	}
	return step / lookSteps
}

func TestC80_AFileThatMovesInStepWithEveryLookIsNamed(t *testing.T) {
	require.True(t, namesRoamer(t, os.Rename, inStep))
}

// relink stands for every move of which the kernel tells no rename.
func relink(from, to string) error { return errors.Join(os.Link(from, to), os.Remove(from)) }

func TestC80a_AFileThatEludesEveryLookLeavesTheBackupUnsettled(t *testing.T) {
	named, unsettled := reviewRoamer(t, relink, inStep)
	require.True(t, named || unsettled)
	_, unsettled = reviewRoamer(t, relink, func(int) int { return 0 })
	require.False(t, unsettled, "the file has moved only once")
}

func TestKnownBug_C80a_AFileKeepsMovingWithoutARenameThatCanBeWatched(t *testing.T) {
	knowntest.Expect(t, namesRoamer(t, relink, inStep), "a file that moves during a backup is saved or named")
}

// namedBeside returns what the review of a walk of dir/in names, if change is called at every 61st of its steps.
// That has some numbered folders, and the old file 0/saved. The old file dir/record lies outside.
func namedBeside(t *testing.T, dir string, folders int, change func(turn int)) (named []string) {
	for i := range folders {
		require.NoError(t, os.MkdirAll(fmt.Sprint(dir, "/in/", i), 0o755))
	}
	require.NoError(t, os.WriteFile(dir+"/in/0/saved", nil, 0o644))
	require.NoError(t, os.WriteFile(dir+"/record", nil, 0o644))
	var n Node
	require.NoError(t, statNamed(dir+"/record", &n))
	time.Sleep(time.Until(Settled(&n.Entry)) + fineTick)
	d, err := OpenDisk([]string{dir + "/in"}, Filter{})
	require.NoError(t, err)
	defer d.Close()
	r, steps := d.Review(), 0
	require.NoError(t, Walk(t.Context(), d, func(n *Node) error { r.Add(n); return nil }))
	r.Finish(stepping{t.Context(), func() {
		if steps%61 == 0 {
			change(steps / 61)
		}
		steps++
	}}, nil, 1000, func(path string, _ error) { named = append(named, path) })
	return named
}

func TestC80_OrdinaryRenamesDuringEveryLookAreNoAlarm(t *testing.T) {
	dir := t.TempDir()
	require.Empty(t, namedBeside(t, dir, 100, func(turn int) {
		mail := fmt.Sprint("/mail", turn)
		for _, way := range [][]string{{"/in/1/state.tmp", "/in/1/state"}, {"/in/2/job", "/in/3/job", "/done"}, {mail, "/in/4/last"}} {
			require.NoError(t, os.WriteFile(dir+way[0], nil, 0o644))
			for i := range way[1:] {
				require.NoError(t, os.Rename(dir+way[i], dir+way[i+1]))
			}
		}
		require.NoError(t, os.Rename(fmt.Sprint(dir, "/in/", turn%2*99, "/saved"), fmt.Sprint(dir, "/in/", (turn+1)%2*99, "/saved")))
	}))
}

// One look has more renames than the kernel's queue holds by default.
func TestC80_ABusySpoolInALargeTreeIsNoAlarm(t *testing.T) {
	dir := t.TempDir()
	require.Empty(t, namedBeside(t, dir, 2000, func(int) {
		names := [2]string{dir + "/in/1/new", dir + "/in/1/work"}
		require.NoError(t, os.WriteFile(names[0], nil, 0o644))
		for i := range 280 {
			require.NoError(t, os.Rename(names[i%2], names[1-i%2]))
		}
	}))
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
