package backup

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/user"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// during runs a script in dir just before the folder "m" is listed.
func during(t *testing.T, dir, script string) func(*Job, *source.Disk) {
	run := sync.OnceFunc(func() {
		settle()
		require.NoError(t, exec.CommandContext(t.Context(), "/bin/sh", "-c", "cd "+dir+" && "+script).Run())
	})
	return func(job *Job, disk *source.Disk) {
		job.Tree = listMeddler{disk, func(path string) {
			if path == "m" {
				run()
			}
		}}
	}
}

func TestR17_AMissingMountIsNoticedAmongManyAndAfterOtherBackups(t *testing.T) {
	if !mayMount(t) {
		return
	}
	g, dir, other := newGateway(t, 1024), t.TempDir(), t.TempDir()
	var unmounts []func()
	home := func(i int) string { return fmt.Sprintf("%s/%0200d", dir, i) }
	for i := range 50 {
		require.NoError(t, os.Mkdir(home(i), 0o755))
		unmounts = append(unmounts, mountMemory(t, home(i)))
		writeFiles(t, home(i), map[string]string{"f": "1"})
	}
	writeFiles(t, other, map[string]string{"f": "1"})
	require.Empty(t, g.paths(source.Filter{}, nil, dir))
	job := g.job()
	job.Stream, job.StreamName = func() (io.Reader, error) { return strings.NewReader("dump"), nil }, "dump"
	_, err := Run(t.Context(), job)
	require.NoError(t, err)
	require.Empty(t, g.paths(source.Filter{}, nil, other))
	unmounts[0]()
	unmounts[49]()
	for range 2 {
		require.ElementsMatch(t, []string{"unreadable " + home(0), "unreadable " + home(49)}, g.paths(source.Filter{}, nil, dir))
	}
	require.Empty(t, g.paths(source.Filter{}, accept, dir))
	require.Empty(t, g.paths(source.Filter{}, nil, dir))
}

func TestR17_AFileMovedFromAnotherMountIsSavedOrNamed(t *testing.T) {
	if !mayMount(t) {
		return
	}
	for script, want := range map[string][]string{"mv z/scan a": {"a/scan"}, "cp -a z/scan a; touch z/new": nil, "echo new >a/new; touch z/new": nil} {
		g, dir := newGateway(t, 1024), t.TempDir()
		require.NoError(t, os.Mkdir(dir+"/z", 0o755))
		unmount := mountMemory(t, dir+"/z")
		writeFiles(t, dir, map[string]string{"a/f": "1", "m/f": "22", "z/f": "333", "z/scan": "4444"})
		settle()
		var missed []string
		for _, note := range g.paths(source.Filter{}, during(t, dir, script), dir) {
			missed = append(missed, strings.TrimPrefix(note, "unreadable "+dir+"/"))
		}
		require.Equal(t, want, missed, script)
		unmount()
	}
}

func TestHardLinksStayOneFileOrAreNamed(t *testing.T) {
	for script, whole := range map[string]bool{"ln a/f third": true, "echo more >>a/f": false} {
		g, dir := newGateway(t, 1024), t.TempDir()
		writeFiles(t, dir, map[string]string{"a/f": "1", "m/f": "2", "z/g": "3"})
		require.NoError(t, os.Link(dir+"/a/f", dir+"/z/f"))
		settle()
		g.paths(source.Filter{}, nil, dir) // so that the first name is not read again
		notes := g.paths(source.Filter{}, during(t, dir, script), dir)
		first, _ := g.entries()["a/f"].LinkKey()
		second, _ := g.entries()["z/f"].LinkKey()
		require.True(t, first == second && len(notes) == 0 || !whole && len(notes) == 1 && notes[0] == "torn "+dir+"/z/f", "%s: %v", script, notes)
	}
}

// marked takes a file for a secret if its first bytes that are not zero say so.
type marked struct{}

func (marked) MayBe(start []byte, _ int64) bool {
	return strings.HasPrefix(strings.TrimLeft(string(start), "\x00"), "secret")
}
func (marked) Is(io.Reader) bool    { return true }
func (marked) TagName() string      { return "no tag" }
func (marked) IsTag(io.Reader) bool { return false }

func TestASecretIsSkippedBehindZerosAndAfterItWasNamed(t *testing.T) {
	g, dir := newGateway(t, 1024), t.TempDir()
	slots := "secret" + strings.Repeat(".", 32<<10-6)
	writeFiles(t, dir, map[string]string{"credential": "secret", "free": strings.Repeat("\x00", 4<<20) + slots, "hole": "", "plain": strings.Repeat("\x00", 128<<10)})
	file, err := os.OpenFile(dir+"/hole", os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte(slots), 1<<20)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	settle()
	guard := func(_ *Job, disk *source.Disk) { disk.Secrets = marked{} }
	require.Empty(t, g.paths(source.Filter{}, guard, dir+"/credential", dir+"/plain"))
	require.Equal(t, []string{"skipped " + dir + "/credential", "skipped " + dir + "/free", "skipped " + dir + "/hole"}, g.paths(source.Filter{}, guard, dir))
}

func TestHugeSparseFilesCostOnlyThemselves(t *testing.T) {
	if !mayMount(t) {
		return
	}
	g, dir := newGateway(t, 1024), t.TempDir()
	mountMemory(t, dir)
	writeFiles(t, dir, map[string]string{"a": "", "b": "", "c": "", "d": "", "records": "1"})
	for name, size := range map[string]int64{"a": 5 << 60, "b": 3 << 60, "c": 3 << 60, "d": 3 << 60} {
		require.NoError(t, os.Truncate(dir+"/"+name, size))
	}
	require.Equal(t, []string{"unreadable " + dir + "/a", "unreadable " + dir + "/c", "unreadable " + dir + "/d"}, g.paths(source.Filter{}, nil, dir))
	require.Contains(t, g.entries(), "records")
}

// forked gives each file a large attribute, and notes the most memory that was in use as it did.
type forked struct {
	source.Tree
	mu          *sync.Mutex
	stats, most *int
}

type forkedFile struct {
	source.File
	of forked
}

func (f forked) Open(n *source.Node) (source.File, error) {
	file, err := f.Tree.Open(n)
	return forkedFile{file, f}, err
}

func (f forkedFile) Stat(n *source.Node) error {
	err := f.File.Stat(n)
	n.Xattrs = []tree.Xattr{{Name: "user.fork", Value: strings.Repeat("r", 60<<10)}}
	f.of.mu.Lock()
	defer f.of.mu.Unlock()
	if *f.of.stats++; *f.of.stats%100 == 0 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		*f.of.most = max(*f.of.most, int(stats.HeapAlloc))
	}
	return err
}

func TestAttributesThatWaitForTheTreeAreBounded(t *testing.T) {
	g, dir, files := newGateway(t, 1024), t.TempDir(), map[string]string{}
	for i := range 500 { // one batch, so all are read before any is recorded
		files[fmt.Sprint(i)] = ""
	}
	writeFiles(t, dir, files)
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	opened, most := 0, 0
	g.paths(source.Filter{}, func(job *Job, disk *source.Disk) { job.Tree = forked{disk, new(sync.Mutex), &opened, &most} }, dir)
	require.Less(t, most-int(stats.HeapAlloc), 20<<20)
	entries := g.entries()
	for name := range files {
		require.Len(t, entries[name].Xattrs, 1)
	}
}

func TestAPathNamedInACacheBringsNothingElseOfIt(t *testing.T) {
	g, dir := newGateway(t, 1024), t.TempDir()
	writeFiles(t, dir, map[string]string{"cache/CACHEDIR.TAG": "Signature: 8a477f597d28d172789f06886806bc55", "cache/app/settings": "1", "cache/app/thumbnails": "2"})
	g.paths(source.Filter{ExcludeCaches: true}, nil, dir, dir+"/cache/app/settings")
	require.Contains(t, g.files(), "cache/app/settings")
	require.NotContains(t, g.files(), "cache/app/thumbnails")
}

func TestR17_AMissingMountIsNoticedThoughTheRecordHadNoRoomForIt(t *testing.T) {
	if !mayMount(t) {
		return
	}
	g, dir := newGateway(t, 1024), t.TempDir()
	home := func(i int) string { return fmt.Sprintf("%s/%04d", dir, i) }
	var unmounts []func()
	for i := range 100 {
		if unmounts = append(unmounts, mountMemory(t, home(i))); i != 97 {
			writeFiles(t, home(i), map[string]string{"f": "1"})
		}
	}
	notes := func(adjust func(*Job, *source.Disk)) []string {
		defer func() { // as if it had room only for 10 paths and a digest
			record := g.backups[len(g.backups)-1].manifest.Coverage
			record.Mounts, record.MoreMounts = record.Mounts[:10], []uint64{1}
		}()
		return g.paths(source.Filter{}, adjust, dir)
	}
	require.Empty(t, notes(nil))
	for _, i := range []int{50, 97, 98, 99} {
		unmounts[i]()
	}
	require.NoError(t, errors.Join(os.Remove(home(50)), os.Remove(home(99)))) // as ZFS does
	for range 2 {
		require.ElementsMatch(t, []string{"unreadable " + home(50), "unreadable " + home(98), "unreadable " + home(99)}, notes(nil))
	}
	require.Empty(t, notes(accept))
	require.Empty(t, notes(nil))
}

// A log that is compressed keeps its time, as does a file that is moved between mounts.
func TestANewFileWithAnOldTimeIsNotNamedIfItCannotHaveLeftAnotherMount(t *testing.T) {
	if !mayMount(t) {
		return
	}
	g, dir := newGateway(t, 1024), t.TempDir()
	mountMemory(t, dir+"/a")
	mountMemory(t, dir+"/b")
	writeFiles(t, dir, map[string]string{"a/f": "1", "b/log": "22", "m/f": "333"})
	settle()
	require.Empty(t, g.paths(source.Filter{}, during(t, dir, "touch a/new; sleep 0.05; echo zipped >b/log.gz; touch -r b/log b/log.gz"), dir+"/a", dir+"/b", dir+"/m"))
}

func TestR17_AFileMovedOntoANameBehindTheWalkIsNamed(t *testing.T) {
	for _, ignoreInode := range []bool{false, true} {
		g, dir := newGateway(t, 1024), stampedFolder(t, map[string]string{"a/f": "1", "a/g": "1", "m/f": "22", "z/doc": "333"})
		g.opened(dir, ignoreInode) // so that a/f is not read again
		require.Equal(t, []string{"unreadable " + dir + "/a/f"}, g.paths(source.Filter{}, func(job *Job, disk *source.Disk) {
			disk.IgnoreInode = ignoreInode
			during(t, dir, "mv z/doc a/f; echo more >>a/g")(job, disk)
		}, dir))
	}
}

func TestALinkOnTheWayToANamedPathIsRecordedAsLeftOut(t *testing.T) {
	g, dir := newGateway(t, 1024), t.TempDir()
	writeFiles(t, dir, map[string]string{"disk/db/f": "1", "disk/other": "2", "srv/f": "3"})
	require.NoError(t, os.Symlink("../disk", dir+"/srv/data"))
	require.Equal(t, []string{"skipped " + dir + "/srv/data"}, g.paths(source.Filter{}, nil, dir+"/srv", dir+"/srv/data/db"))
	g.requireFiles(map[string]string{"f": "3", "data/db/f": "1"})
	scope := source.ScopeOf(g.backups[0].manifest)
	require.True(t, scope.Spares("data/other", false))
	require.False(t, scope.Spares("data/db/new", false))
}

// A rollback leaves further attributes on a file that passes for such a one.
func TestAFileWithUnprovedStampsDoesNotPassForOneThatLacksAttributes(t *testing.T) {
	g, dir := newGateway(t, 1024), t.TempDir()
	writeFiles(t, dir, map[string]string{"busy": "1"})
	writer, err := os.OpenFile(dir+"/busy", os.O_WRONLY, 0)
	require.NoError(t, err)
	g.paths(source.Filter{}, nil, dir)
	require.NoError(t, writer.Close())
	saved := g.entries()["busy"]
	require.False(t, saved.Stamped())
	require.False(t, saved.ChangeTime.Equal(tree.LacksAttributes))
}

// ladenFolders gives each folder a large attribute, and keeps its node as the walk does.
type ladenFolders struct {
	source.Tree
	listed *[]*source.Node
}

func (ladenFolders) Workers() int { return 0 }

func (l ladenFolders) List(dir *source.Node) (source.Listing, error) {
	listing, err := l.Tree.List(dir)
	dir.Xattrs, *l.listed = []tree.Xattr{{Name: "user.fork", Value: "r"}}, append(*l.listed, dir)
	return listing, err
}

func TestAFolderLetsGoOfItsAttributesOnceItIsRecorded(t *testing.T) {
	g, dir := newGateway(t, 1024), t.TempDir()
	writeFiles(t, dir, map[string]string{"a/b/f": "1"})
	var listed []*source.Node
	g.paths(source.Filter{}, func(job *Job, disk *source.Disk) { job.Tree = ladenFolders{disk, &listed} }, dir)
	require.Len(t, listed, 3)
	for _, n := range listed {
		require.Empty(t, n.Xattrs)
		require.Len(t, g.entries()[n.Path].Xattrs, 1)
	}
}

// Two branches of a union may use one inode number, and a long file's entry does not show its bytes.
func TestLongFilesAreJoinedOnlyIfTheirChangeTimeMovedDuringTheBackup(t *testing.T) {
	began := time.Now()
	for changed, joined := range map[time.Time]bool{began.Add(-time.Hour): false, began.Add(time.Second): true} {
		r := &run{began: began}
		first := source.Node{Entry: tree.Entry{Kind: tree.File, Linked: true, Inode: 7, ChangeTime: began.Add(-2 * time.Hour), Content: tree.Content{Level: 1}}}
		second := first
		second.ChangeTime = changed
		saved := second.Entry
		require.False(t, r.joinLinks(&first.Entry, &first) || r.joinLinks(&saved, &second))
		require.Equal(t, joined, saved.ChangeTime.Equal(first.ChangeTime))
	}
}

func TestR17_AMountForWhichNoDigestHadRoomIsMissedAfterOtherBackups(t *testing.T) {
	const count = 120
	if !mayMount(t) {
		return
	}
	g, dir, other := newGateway(t, 1024), t.TempDir(), t.TempDir()
	home := func(i int) string { return fmt.Sprintf("%s/homes/%0200d", dir, i) }
	unmounts := map[int]func(){}
	add := func(i int) {
		unmounts[i] = mountMemory(t, home(i))
		writeFiles(t, home(i), map[string]string{"f": "1"})
	}
	g.layout.Settings.FormatLevel = uint32(vault.GuardLevel) // at which the parent is the source's last backup
	for i := range count {
		add(i)
	}
	writeFiles(t, other, map[string]string{"f": "1"})
	afterOthers := func(adjust func(*Job, *source.Disk)) []string {
		defer func() {
			g.backups[len(g.backups)-1].manifest.Coverage.MoreMounts = nil // as if thousands of others had taken their room
			_, err := g.stream(t.Context(), strings.NewReader("a dump"))
			require.NoError(t, err)
			require.Empty(t, g.paths(source.Filter{}, nil, other))
			g.backups[len(g.backups)-1].manifest.Coverage.MoreMounts = nil
		}()
		return g.paths(source.Filter{}, adjust, dir)
	}
	require.Empty(t, afterOthers(nil))
	add(count)
	require.Empty(t, afterOthers(nil))

	unmounts[100]()
	unmounts[101]()
	add(count + 1)
	for range 2 {
		require.ElementsMatch(t, []string{"unreadable " + home(100), "unreadable " + home(101)}, afterOthers(nil))
	}
	add(100)
	add(101)
	require.Empty(t, afterOthers(nil))

	unmounts[110]()
	require.NoError(t, os.Remove(home(110))) // as ZFS does, so nothing shows its name
	for range 2 {
		require.Equal(t, []string{"unreadable " + dir + "/homes"}, afterOthers(nil))
	}
	add(110)
	require.Empty(t, afterOthers(nil))
	unmounts[110]()
	require.Empty(t, afterOthers(accept))
	require.Empty(t, afterOthers(nil))
}

func TestAStreamHasItsOwnersNames(t *testing.T) {
	g := newGateway(t, 1024)
	_, err := g.stream(t.Context(), strings.NewReader("a dump"))
	require.NoError(t, err)
	me, err := user.LookupId(fmt.Sprint(os.Getuid()))
	if err != nil {
		t.Skip("this user has no name")
	}
	var names []string
	for _, e := range g.entries() {
		names = append(names, e.User)
	}
	require.Contains(t, names, me.Username)
}
