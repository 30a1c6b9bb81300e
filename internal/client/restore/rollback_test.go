//go:build linux

package restore_test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func write(t *testing.T, dir string, files map[string]string) {
	t.Helper()
	for path, content := range files {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, path)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(dir, path), []byte(content), 0o644))
	}
}

func statOf(t *testing.T, path string) *syscall.Stat_t {
	t.Helper()
	info, err := os.Lstat(path)
	require.NoError(t, err)
	return info.Sys().(*syscall.Stat_t)
}

// onceAt runs change ahead of the first call of a method.
func (g *gateways) onceAt(method string, change func()) {
	once := sync.OnceFunc(change)
	g.onCall(func(_ vault.Site, called string) error {
		if called == method {
			once()
		}
		return nil
	})
}

func TestOverwriteReusesByContentAndNeverByTimes(t *testing.T) {
	g := newGateways(t)
	big, same := random(1, 40<<20), random(2, 100<<10)
	id := g.save(g.file("big", big), folder("d", 0o755), g.file("d/same", same), g.file("d/touched", same), g.file("d/shared", same), g.file("d/late", same))
	dest, err := restoreTo(t, g.client(""), id, client.RestoreOptions{})
	require.NoError(t, err)
	want, before := contents(t, dest), statOf(t, dest+"/d/same")

	spoiled := slices.Clone(big)
	spoiled[20<<20]++
	write(t, dest, map[string]string{"big": string(spoiled)})
	require.NoError(t, os.Chtimes(dest+"/big", savedTime, savedTime))
	require.NoError(t, os.Chmod(dest+"/d/touched", 0o600))
	outside := filepath.Join(t.TempDir(), "outside")
	require.NoError(t, os.Link(dest+"/d/shared", outside))
	g.onceAt(api.Lease.Name, func() { write(t, dest, map[string]string{"d/late": "changed while the rest was fetched"}) })
	g.served.Store(0)
	result, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Overwrite: true})
	require.NoError(t, err)
	require.True(t, maps.Equal(want, contents(t, dest)))
	require.EqualValues(t, 5, result.Files)
	require.EqualValues(t, result.Bytes-chunkBytes, result.ReusedBytes)
	require.Less(t, g.served.Load(), int64(len(big)/10))
	after := statOf(t, dest+"/d/same")
	require.Equal(t, []any{before.Ino, before.Ctim}, []any{after.Ino, after.Ctim}, "it was not written again")
	require.EqualValues(t, 0o644, statOf(t, dest+"/d/touched").Mode&0o777)
	require.EqualValues(t, 1, statOf(t, outside).Nlink)
	require.Equal(t, savedTime.UnixNano(), statOf(t, dest+"/d").Mtim.Nano())
}

func TestAChunkThatChangesAfterTheSurveyIsFetched(t *testing.T) {
	g, dest, content := newGateways(t), t.TempDir(), random(1, 10*chunkBytes)
	id := g.save(g.file("a", content))
	write(t, dest, map[string]string{"a": string(content[:9*chunkBytes])})
	reads := 0
	g.onCall(func(_ vault.Site, method string) error {
		if method == api.Read.Name {
			if reads++; reads == 3 { // the tree for the survey, the tree again, the last chunk
				write(t, dest, map[string]string{"a": string(random(2, 9*chunkBytes))})
			}
		}
		return nil
	})
	result, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Overwrite: true})
	require.NoError(t, err)
	require.Zero(t, result.ReusedBytes)
	require.True(t, contents(t, dest)["a"] == string(content))
}

func TestDeleteEndsEqualToTheBackupAndSparesWhatItLeftOut(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	g.manifest.Store(&api.Manifest{Paths: raw(dest), Coverage: &api.Coverage{
		TopBytes: uint32(len(dest)), Exclude: [][]byte{[]byte("*.tmp")}, LeftOut: [][]byte{[]byte("d/unreadable")},
	}})
	lost := g.file("d/b", []byte("b"))
	id := g.save(g.file("a", []byte("a")), folder("d", 0o555), lost, g.file("same", []byte("same")))
	_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{ReadOptions: client.ReadOptions{Paths: []string{"same"}}})
	require.NoError(t, err)
	write(t, dest, map[string]string{"a": "x", "d/b.enc": "x", "d/unreadable": "u", "new/deep/note": "x", "new/work.tmp": "w", "gone/note": "x"})
	require.NoError(t, os.Mkdir(dest+"/lost+found", 0o700))
	outside := t.TempDir()
	write(t, outside, map[string]string{"x": "x"})
	require.NoError(t, os.Symlink(outside, dest+"/out"))
	t.Cleanup(func() { _ = os.Chmod(dest+"/d", 0o700) })

	hit := contents(t, dest)
	var actions []string
	options := client.RestoreOptions{Delete: true, DryRun: true, Changed: func(a client.Action, path string) { actions = append(actions, string(a)+" "+path) }}
	_, err = g.client("").Restore(t.Context(), id, dest, options)
	require.NoError(t, err)
	require.Equal(t, hit, contents(t, dest))
	require.Equal(t, []string{
		"metadata ", "replace a", "metadata d", "add d/b", "delete d/b.enc", "spare d/unreadable",
		"delete gone/note", "delete gone", "delete lost+found", "delete new/deep/note", "delete new/deep", "spare new/work.tmp", "delete out",
	}, actions)

	erased := g.save(g.file("a", []byte("a")))
	g.onceAt(api.Lease.Name, func() { g.backups.Delete(erased) })
	_, err = g.client("").Restore(t.Context(), erased, dest, client.RestoreOptions{Delete: true})
	require.ErrorIs(t, err, client.NotFound)
	require.Equal(t, hit, contents(t, dest))

	g.lost[east].Store(lost.Content.Extents[0].Ref, nil)
	_, err = g.client("east").Restore(t.Context(), id, dest, client.RestoreOptions{Delete: true})
	require.ErrorContains(t, err, "nothing was deleted")
	require.FileExists(t, dest+"/d/b.enc")

	result, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Delete: true})
	require.NoError(t, err)
	require.EqualValues(t, 7, result.Deleted)
	require.Equal(t, map[string]string{
		"a": "a", "d": "/", "d/b": "b", "same": "same", "d/unreadable": "u", "new": "/", "new/work.tmp": "w",
	}, contents(t, dest))
	require.Equal(t, map[string]string{"x": "x"}, contents(t, outside))
	for _, path := range []string{dest, dest + "/d"} {
		require.Equal(t, savedTime.UnixNano(), statOf(t, path).Mtim.Nano())
	}
	require.EqualValues(t, 0o555, statOf(t, dest+"/d").Mode&0o777)
}

func TestDeleteAsksBeforeItGoesByAnOlderBackup(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	g.manifest.Store(&api.Manifest{Paths: raw(dest+"/a", dest+"/b")})
	id := g.save(folder("a", 0o755), folder("b", 0o755))
	write(t, dest, map[string]string{"a/new": "", "b/new": "", "c/never-saved": ""})
	before, no := contents(t, dest), errors.New("no")
	for _, confirm := range []func() error{nil, func() error { return no }} {
		_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Delete: true, Confirm: confirm})
		require.Error(t, err)
		require.Equal(t, before, contents(t, dest))
	}
	options := client.RestoreOptions{Delete: true, Confirm: func() error { return nil }}
	for _, options.Paths = range [][]string{{dest + "/a"}, nil} {
		require.FileExists(t, dest+"/b/new")
		_, err := g.client("").Restore(t.Context(), id, dest, options)
		require.NoError(t, err)
		require.NoFileExists(t, dest+"/a/new")
	}
	require.Equal(t, map[string]string{"a": "/", "b": "/", "c": "/", "c/never-saved": ""}, contents(t, dest))
}

func TestNeitherDeleteNorOverwriteRemovesAnythingAtOrNearAMount(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	g.manifest.Store(&api.Manifest{Paths: raw(dest), Coverage: &api.Coverage{TopBytes: uint32(len(dest))}})
	for _, path := range []string{"saved", "extra/mount", "wasFolder/mount"} {
		mountSmall(t, filepath.Join(dest, path))
	}
	write(t, dest, map[string]string{"saved/new": "", "extra/mount/x": "", "wasFolder/a": "", "wasFolder/z": ""})
	before := contents(t, dest)
	_, err := g.client("").Restore(t.Context(), g.save(g.file("wasFolder", nil)), dest, client.RestoreOptions{Overwrite: true})
	require.ErrorContains(t, err, "mounted")
	require.Equal(t, before, contents(t, dest))
	require.NoError(t, os.Mkdir(dest+"/proc", 0o755))
	require.NoError(t, syscall.Mount("tmpfs", dest+"/proc", "tmpfs", syscall.MS_RDONLY, ""))
	defer func() { require.NoError(t, syscall.Unmount(dest+"/proc", 0)) }()
	id := g.save(folder("proc", 0o555), folder("saved", 0o755))
	_, err = g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Delete: true})
	require.NoError(t, err)
	require.FileExists(t, dest+"/saved/new")
	require.FileExists(t, dest+"/extra/mount/x")
	require.NoFileExists(t, dest+"/wasFolder/a")
	_, err = g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Delete: true, ReadOptions: client.ReadOptions{Paths: []string{"saved"}}})
	require.NoError(t, err)
	require.NoFileExists(t, dest+"/saved/new")
}

func TestOverwriteLosesNothingToARenameThatFails(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	write(t, dest, map[string]string{"notes/today": "today"})
	id := g.save(g.file("notes", []byte("good")))
	g.onceAt(api.Lease.Name, func() { // a staged file that is a mount point cannot be renamed
		staged, _ := filepath.Glob(dest + "/.lockvault-restore-*/notes")
		if syscall.Mount(staged[0], staged[0], "", syscall.MS_BIND, "") == nil {
			t.Cleanup(func() { _ = syscall.Unmount(staged[0], 0) })
		}
	})
	if _, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Overwrite: true}); err == nil {
		t.Skip("this user may not mount")
	}
	require.Equal(t, "today", contents(t, dest)["notes/today"])
}

func TestOverwriteReachesIntoAnotherQuotaProject(t *testing.T) {
	g, image, dest := newGateways(t), filepath.Join(t.TempDir(), "image"), t.TempDir()
	script := `truncate -s 300M $1 && mkfs.xfs -q $1 && mount -o loop $1 $2`
	if output, err := exec.CommandContext(t.Context(), "sh", "-c", script, "sh", image, dest).CombinedOutput(); err != nil {
		t.Skipf("this needs root and xfsprogs: %s", output)
	}
	t.Cleanup(func() { _ = syscall.Unmount(dest, 0) })
	write(t, dest, map[string]string{"home/notes/n": "today", "home/old": "old", "home/extra": ""})
	require.NoError(t, exec.CommandContext(t.Context(), "xfs_io", "-c", "chproj -R 42", "-c", "chattr -D +P", dest+"/home").Run())
	id := g.save(folder("home", 0o755), g.file("home/notes", []byte("good")), g.file("home/old", []byte("new")), folder("home/d", 0o755), g.file("home/d/x", nil))
	result, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Delete: true, Confirm: func() error { return nil }})
	require.NoError(t, err)
	require.EqualValues(t, 3, result.Files)
	require.Equal(t, map[string]string{"home": "/", "home/notes": "good", "home/old": "new", "home/d": "/", "home/d/x": ""}, contents(t, dest))
	require.Equal(t, savedTime.UnixNano(), statOf(t, dest+"/home").Mtim.Nano())
}

func TestANewVolumeCountsAsEmpty(t *testing.T) {
	g := newGateways(t)
	plain, ofAVolume := g.save(g.file("f", nil)), g.save(g.file("f", nil), folder("lost+found", 0o700), g.file("lost+found/#12", nil))
	for id, count := range map[vault.BackupID]int{plain: 2, ofAVolume: 3} {
		dest := t.TempDir()
		require.NoError(t, os.Mkdir(dest+"/lost+found", 0o700))
		before := statOf(t, dest+"/lost+found")
		_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{})
		require.NoError(t, err)
		require.Len(t, contents(t, dest), count)
		require.Equal(t, before.Ino, statOf(t, dest+"/lost+found").Ino)
	}
	dest := t.TempDir()
	write(t, dest, map[string]string{"lost+found/#12": "somebody's"})
	_, err := g.client("").Restore(t.Context(), ofAVolume, dest, client.RestoreOptions{})
	require.ErrorContains(t, err, "not empty")
}

func TestAnyDepthAndBreadthFitAnOrdinaryLimitOnOpenFiles(t *testing.T) {
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	g, dest := newGateways(t), t.TempDir()
	var entries []tree.Entry
	deepest := strings.Repeat("d/", 1500)
	for i := 1; i < len(deepest); i += 2 {
		wide := fmt.Sprint("w", i)
		entries = append(entries, folder(deepest[:i], 0o755), g.file(deepest[:i]+"/f", []byte("f")), folder(wide, 0o755), g.file(wide+"/a", nil), folder(wide+"/b", 0o755))
	}
	id, empty, c := g.save(entries...), g.save(), g.client("")
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1024, Max: limit.Max}))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)) }()
	for range 2 {
		result, err := c.Restore(t.Context(), id, dest, client.RestoreOptions{Overwrite: true})
		require.NoError(t, err)
		require.EqualValues(t, 3000, result.Files)
		require.FileExists(t, filepath.Join(dest, deepest, "f"))
		require.NoError(t, os.Remove(filepath.Join(dest, deepest, "f")))
	}
	_, err := c.Restore(t.Context(), empty, dest, client.RestoreOptions{Delete: true, Confirm: func() error { return nil }})
	require.NoError(t, err)
	require.Empty(t, contents(t, dest))
}

func TestOwnersGoByNameUnlessTheirOwnAccountsComeBack(t *testing.T) {
	self, err := user.Current()
	require.NoError(t, err)
	g, here := newGateways(t), uint32(os.Getuid())
	if here == 0 {
		self, err = user.LookupId("1")
		require.NoError(t, err)
		here = 1
	}
	acl := func(id uint32) string {
		const all = "\x06\x00\xff\xff\xff\xff"
		return "\x02\x00\x00\x00\x01\x00" + all + "\x02\x00\x06\x00" + string([]byte{byte(id), byte(id >> 8), byte(id >> 16), byte(id >> 24)}) + "\x04\x00" + all + "\x10\x00" + all + "\x20\x00" + all
	}
	moved, stranger := g.file("moved", nil), g.file("stranger", nil)
	moved.User, moved.UID, moved.Mode, moved.Xattrs = self.Username, 54321, 0o666, []tree.Xattr{{Name: tree.AccessACL, Value: acl(54321)}}
	stranger.User, stranger.UID, stranger.Mode = "nobody-of-this-name", here, 0o4755
	dest := t.TempDir()
	result, err := g.client("").Restore(t.Context(), g.save(moved, stranger), dest, client.RestoreOptions{})
	require.Equal(t, os.Geteuid() == 0 || result.Attributes.Count > 0, err != nil, err)
	require.EqualValues(t, os.Geteuid(), statOf(t, dest+"/stranger").Uid)
	require.Equal(t, here, statOf(t, dest+"/moved").Uid)
	require.Equal(t, []string{"moved", "stranger"}, []string{result.Renumbered.Path, result.Strangers.Path})
	require.EqualValues(t, 0o755, statOf(t, dest+"/stranger").Mode&0o7777)
	if value := make([]byte, len(acl(0))); result.Attributes.Count == 0 {
		_, err = unix.Getxattr(dest+"/moved", tree.AccessACL, value)
		require.NoError(t, err)
		require.Equal(t, acl(here), string(value))
	}

	if shared := g.file("shared", nil); result.Attributes.Count == 0 { // its ACL names an account that owns nothing
		shared.Mode, shared.Xattrs = 0o666, moved.Xattrs
		g.madeOf("/srv").AclAccounts = []*api.Account{{Id: 54321, Name: []byte(self.Username)}}
		dest, value := t.TempDir(), make([]byte, len(acl(0)))
		result, err = g.client("").Restore(t.Context(), g.save(shared), dest, client.RestoreOptions{})
		require.NoError(t, err)
		_, err = unix.Getxattr(dest+"/shared", tree.AccessACL, value)
		require.NoError(t, err)
		require.Equal(t, []string{acl(here), "shared"}, []string{string(value), result.Renumbered.Path})
		g.manifest.Store(nil)
	}

	for id, numeric := range map[vault.BackupID]bool{g.save(moved): true, g.save(moved, folder("etc", 0o755), g.file("etc/passwd", nil)): false} {
		dest = t.TempDir()
		result, err = g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{NumericOwners: numeric})
		require.NoError(t, err)
		require.Zero(t, result.Renumbered.Count)
		require.True(t, statOf(t, dest+"/moved").Uid == 54321 || result.Owners.Count == 1)
	}
}

func TestARollbackLeavesTheMetadataOfAFolderThatTheBackupDidNotRead(t *testing.T) {
	for name, live := range map[string]func(t *testing.T, path string) []tree.Entry{
		"unread": func(t *testing.T, path string) []tree.Entry { require.NoError(t, os.Mkdir(path, 0o700)); return nil },
		"a mount that was missing": func(t *testing.T, path string) []tree.Entry {
			mountSmall(t, path)
			return []tree.Entry{folder("hr/stray", 0o755)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			g, dest := newGateways(t), t.TempDir()
			g.madeOf("/share").LeftOut = raw("hr", "many")
			g.incomplete.Store(true)
			id := g.save(append(live(t, dest+"/hr"), folder("hr", 0o755), folder("many", 0o750), g.file("many/read", nil))...)
			write(t, dest, map[string]string{"hr/pay": "pay", "many/read": ""})
			require.NoError(t, os.Chmod(dest+"/hr", 0o710))
			hasAttribute := unix.Setxattr(dest+"/hr", "user.mine", []byte("1"), 0) == nil
			foretold := map[string]client.Action{}
			_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{
				Delete: true, DryRun: true, Changed: func(action client.Action, path string) { foretold[path] = action },
			})
			require.NoError(t, err)
			require.NotEqual(t, client.Adjusted, foretold["hr"])
			require.Equal(t, client.Adjusted, foretold["many"])
			_, err = g.rollBack(t, id, dest, client.RestoreOptions{Delete: true})
			require.NoError(t, err)
			require.EqualValues(t, 0o710, statOf(t, dest+"/hr").Mode&0o7777)
			require.EqualValues(t, 0o750, statOf(t, dest+"/many").Mode&0o7777, "it only stands for what was left out in it")
			if _, err = unix.Getxattr(dest+"/hr", "user.mine", nil); hasAttribute {
				require.NoError(t, err)
			}
		})
	}
}

func TestARollbackLeavesAFoldersAttributesThatTheBackupCouldNotRead(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	g.incomplete.Store(true)
	lacking := folder("d", 0o750)
	lacking.ChangeTime = tree.LacksAttributes
	write(t, dest, map[string]string{"d/f": ""})
	if unix.Setxattr(dest+"/d", "user.mine", []byte("1"), 0) != nil {
		t.Skip("this file system has no attributes")
	}
	_, err := g.rollBack(t, g.save(lacking, g.file("d/f", nil)), dest, client.RestoreOptions{Overwrite: true})
	require.NoError(t, err)
	_, err = unix.Getxattr(dest+"/d", "user.mine", nil)
	require.NoError(t, err)
}
