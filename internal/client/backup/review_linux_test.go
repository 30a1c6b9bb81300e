package backup

import (
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// listMeddler acts just before a folder is listed. Nothing is listed ahead.
type listMeddler struct {
	source.Tree
	beforeList func(path string)
}

func (listMeddler) Workers() int { return 0 }

func (m listMeddler) List(dir *source.Node) (source.Listing, error) {
	m.beforeList(dir.Path)
	return m.Tree.List(dir)
}

func TestR17_AFolderMovedDuringTheBackupIsSavedOrNamed(t *testing.T) {
	for script, want := range map[string]string{
		"mv z/proj z/project":                         "", // ahead of the walk
		"mv z/proj a/proj":                            "a/proj",
		"mv z zz":                                     "zz",
		"mkdir -p a/new/er; mv z/proj a/new/er":       "a/new",
		"mv a/old a/older":                            "a/older", // listed, but not read yet
		"mv a/old a/older; mkdir a/old":               "a/older",
		"mv z/proj a/proj.tmp":                        "",
		"rm -r z/proj a/old":                          "",
		"rm a/old/f; mkdir a/new; cp -a z/proj a/new": "",
	} {
		g, dir := newGateway(t, 1024), t.TempDir()
		writeFiles(t, dir, map[string]string{"a/old/f": "1", "a/old/g": "1", "m/f": "2", "z/proj/sub/doc": "3"})
		settle()
		var missed []string
		for _, note := range g.paths(source.Filter{Exclude: []string{"*.tmp"}}, func(job *Job, disk *source.Disk) {
			job.Tree = listMeddler{disk, func(path string) {
				if path == "m" {
					settle()
					require.NoError(t, exec.CommandContext(t.Context(), "/bin/sh", "-c", "cd "+dir+" && "+script).Run())
				}
			}}
		}, dir) {
			if path, ok := strings.CutPrefix(note, "unreadable "+dir+"/"); ok {
				missed = append(missed, path)
			}
		}
		require.Equal(t, want, strings.Join(missed, " "), script)
	}
}

func TestR17_AFileMovedDuringTheBackupIsSavedOrNamed(t *testing.T) {
	var st unix.Statx_t
	if require.NoError(t, unix.Statx(unix.AT_FDCWD, t.TempDir(), 0, unix.STATX_BTIME, &st)); st.Mask&unix.STATX_BTIME == 0 {
		t.Skip("this file system records no births")
	}
	for script, want := range map[string]string{
		"mv z/doc a":                          "a/doc",
		"mv z/doc .":                          "doc",
		"mv z/doc a/f":                        "", // read under that name
		"mv z/link a":                         "a/link",
		"mv z/doc a; echo more >>a/doc":       "a/doc",
		"ln z/doc a; rm z/doc":                "a/doc",
		"mkdir a/new; mv z/doc a/new":         "a/new",
		"mv a b; mv z/doc b":                  "b",
		"mv a/f a/f.1; echo new >a/f":         "a/f.1", // listed, but not read yet
		"mv z/doc z/doc2":                     "",
		"mv a/f z":                            "",
		"mv z/doc a/doc.tmp":                  "",
		"ln z/doc a":                          "",
		"echo new >a/g; cp -a z/doc a":        "",
		"echo new >a/g; mv a/g a/f; rm z/doc": "",
	} {
		for _, ignoreInode := range []bool{false, true} {
			g, dir := newGateway(t, 1024), t.TempDir()
			writeFiles(t, dir, map[string]string{"a/f": "1", "m/f": "22", "z/doc": "333"})
			require.NoError(t, os.Symlink("nowhere", dir+"/z/link"))
			settle()
			var missed []string
			for _, note := range g.paths(source.Filter{Exclude: []string{"*.tmp"}}, func(job *Job, disk *source.Disk) {
				var once sync.Once
				disk.IgnoreInode, job.Tree = ignoreInode, listMeddler{disk, func(path string) {
					if path == "m" {
						once.Do(func() {
							settle()
							require.NoError(t, exec.CommandContext(t.Context(), "/bin/sh", "-c", "cd "+dir+" && "+script).Run())
						})
					}
				}}
			}, dir) {
				if path, ok := strings.CutPrefix(note, "unreadable "+dir+"/"); ok {
					missed = append(missed, path)
				}
			}
			require.Equal(t, want, strings.Join(missed, " "), "%s, ignoring inodes: %v", script, ignoreInode)
		}
	}
}

func TestABackupRecordsWhatItLeavesOut(t *testing.T) {
	g, dir := newGateway(t, 1024), t.TempDir()
	writeFiles(t, dir, map[string]string{
		"etc/a": "1", "srv/www/build/b": "2", "srv/www/cache/CACHEDIR.TAG": "Signature: 8a477f597d28d172789f06886806bc55", "srv/other": "3",
	})
	scope := func() *source.Scope { return source.ScopeOf(g.backups[len(g.backups)-1].manifest) }
	g.paths(source.Filter{}, nil, dir+"/etc")
	require.False(t, scope().Spares("new", false))
	require.Less(t, g.backups[0].manifest.Coverage.SizeVT(), 4+12+len(dir), "at most its own mount")

	require.NoError(t, unix.Mknod(dir+"/etc/socket", unix.S_IFSOCK|0o600, 0))
	g.paths(source.Filter{Exclude: []string{"*.tmp", "!keep.tmp", "build/", dir + "/etc/abs"}, ExcludeCaches: true}, nil, dir+"/etc", dir+"/srv/www")
	for _, path := range strings.Fields("etc/socket etc/new.tmp etc/abs/x srv/other new srv/www/build/keep.tmp srv/www/cache/x") {
		require.True(t, scope().Spares(path, false), path)
	}
	for _, path := range strings.Fields("etc/new etc/keep.tmp etc/build srv/www/x/y") {
		require.False(t, scope().Spares(path, false), path)
	}

	var sockets, patterns []string
	require.NoError(t, os.Mkdir(dir+"/etc/run", 0o755))
	for i := range 400 {
		sockets, patterns = append(sockets, fmt.Sprintf("run/%0200d", i)), append(patterns, fmt.Sprintf("%0200d.bak", i))
		require.NoError(t, unix.Mknod(filepath.Join(dir, "etc", sockets[i]), unix.S_IFSOCK|0o600, 0))
	}
	g.paths(source.Filter{}, nil, dir+"/etc")
	require.Less(t, g.backups[2].manifest.SizeVT(), 20<<10)
	for _, path := range append(sockets, "socket") {
		require.True(t, scope().Spares(path, false))
	}
	require.False(t, scope().Spares("new", false))
	g.paths(source.Filter{Exclude: patterns}, nil, dir+"/etc")
	require.Nil(t, scope(), "the patterns do not fit")
}

func TestWhenUnchangedFilesAreRead(t *testing.T) {
	g, dir := newGateway(t, 1024), t.TempDir()
	var fs unix.Statfs_t
	if require.NoError(t, unix.Statfs(dir, &fs)); fs.Type == unix.TMPFS_MAGIC {
		t.Skip("files in memory are always read")
	}
	writeFiles(t, dir, map[string]string{"f": "1"})
	settle()
	reads := func(renumber, ignoreInode bool) bool {
		m := &meddler{}
		g.paths(source.Filter{}, func(job *Job, disk *source.Disk) {
			if m.Tree, job.Tree, disk.IgnoreInode = disk, m, ignoreInode; renumber {
				job.Tree = renumbered{m}
			}
		}, dir)
		return m.bytesRead.Load() > 0
	}
	require.True(t, reads(false, false))
	require.False(t, reads(false, false))
	g.backups[0].manifest.Coverage, g.backups[1].manifest.Coverage = nil, nil
	require.True(t, reads(false, false), "an older program may have saved it stale, or it may be a credential")
	require.False(t, reads(true, true))
	require.True(t, reads(false, false), "its inode number has changed")
}

// renumbered lists other inode numbers, as some file systems do after each mount.
type renumbered struct{ source.Tree }

type renumberedListing struct{ source.Listing }

func (r renumbered) List(dir *source.Node) (source.Listing, error) {
	listing, err := r.Tree.List(dir)
	return renumberedListing{listing}, err
}

func (l renumberedListing) Stat(from int, into []source.Node) {
	l.Listing.Stat(from, into)
	for i := range into {
		into[i].Inode++
	}
}

// xattrTrouble cannot read the attributes of open files.
type xattrTrouble struct{ source.Tree }

type troubledFile struct{ source.File }

func (x xattrTrouble) Open(n *source.Node) (source.File, error) {
	f, err := x.Tree.Open(n)
	return troubledFile{f}, err
}

func (f troubledFile) Stat(n *source.Node) error {
	err := f.File.Stat(n)
	n.XattrErr = unix.E2BIG
	return err
}

func TestAFileWhoseAttributesCannotBeReadIsSavedAndNamedEachTime(t *testing.T) {
	g, dir := newGateway(t, 1024), t.TempDir()
	writeFiles(t, dir, map[string]string{"f": "precious"})
	settle()
	for range 2 {
		require.Equal(t, []string{"unreadable " + dir + "/f"}, g.paths(source.Filter{}, func(job *Job, disk *source.Disk) { job.Tree = xattrTrouble{disk} }, dir))
		g.requireFiles(map[string]string{"f": "precious"})
	}
}

func TestABackupRecordsTheNamesInItsACLs(t *testing.T) {
	g, dir := newGateway(t, 1024), t.TempDir()
	self, err := user.LookupId("0")
	require.NoError(t, err)
	writeFiles(t, dir, map[string]string{"f": "1"})
	const all = "\x06\x00\xff\xff\xff\xff"
	acl := "\x02\x00\x00\x00\x01\x00" + all + "\x02\x00\x06\x00\x00\x00\x00\x00\x04\x00" + all + "\x10\x00" + all + "\x20\x00" + all
	if err := unix.Setxattr(dir+"/f", tree.AccessACL, []byte(acl), 0); err != nil {
		t.Skip("no ACLs here:", err)
	}
	settle()
	for i := range 2 { // the second does not read the file
		g.paths(source.Filter{}, nil, dir)
		accounts := g.backups[i].manifest.Coverage.AclAccounts
		require.Len(t, accounts, 1)
		require.Equal(t, self.Username, string(accounts[0].Name))
	}
}
