//go:build linux

package restore_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func raw(texts ...string) (list [][]byte) {
	for _, text := range texts {
		list = append(list, []byte(text))
	}
	return list
}

// rollBack restores after a dry run, which must foretell what is deleted, spared and missed.
func (g *gateways) rollBack(t *testing.T, id vault.BackupID, dest string, options client.RestoreOptions) (told []string, err error) {
	t.Helper()
	options.Changed = func(action client.Action, path string) {
		if action == client.Deleted || action == client.Spared {
			told = append(told, string(action)+" "+path)
		}
	}
	options.Missed = func(path string, _ error) { told = append(told, "miss "+path) }
	options.Confirm = func() error { return nil }
	before, c := contents(t, dest), g.client("")
	options.DryRun = true
	_, foreseen := c.Restore(t.Context(), id, dest, options)
	require.Equal(t, before, contents(t, dest))
	foretold := told
	told, options.DryRun = nil, false
	_, err = c.Restore(t.Context(), id, dest, options)
	require.ElementsMatch(t, foretold, told)
	require.Equal(t, foreseen == nil, err == nil, "%v, %v", foreseen, err)
	slices.Sort(told)
	return told, err
}

func TestDeleteSparesWhatAFolderAboveANamedPathStandsFor(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	g.madeOf(dest, "", "disk/app").LeftOut = raw("disk")
	id := g.save(folder("disk", 0o755), folder("disk/app", 0o755))
	write(t, dest, map[string]string{"disk/app/credential": "skipped", "new": ""})
	told, err := g.rollBack(t, id, dest, client.RestoreOptions{Delete: true})
	require.ErrorContains(t, err, "too short to tell")
	require.Equal(t, []string{"delete new", "miss disk/app/credential", "spare disk/app/credential"}, told)
	require.FileExists(t, dest+"/disk/app/credential")
}

// A client of 0.4.0 listed an encrypted folder without its key, and recorded what it could not read under scrambled names.
func TestDeleteSparesAFolderThatAnOlderBackupListedWithoutItsKey(t *testing.T) {
	const docs, file = "KO5v-udgAOdrRrVvbTCWzvDjOGz8y7Ow", "-MYRRX4vcqYUqiDnMkPgCtHwWEVHN7Ie"
	g, dest := newGateways(t), t.TempDir()
	coverage := g.madeOf(dest, "")
	coverage.Rules, coverage.LeftOut = 0, raw("ana/"+docs+"/"+file, "bob/"+file, "eve/"+file)
	id := g.save(folder("ana", 0o755), folder("ana/"+docs, 0o755), folder("bob", 0o755), g.file("bob/notes", nil), folder("eve", 0o755))
	write(t, dest, map[string]string{"ana/docs/thesis": "", "ana/" + docs + "/" + file: "", "bob/new": "", "eve/todo": ""})
	told, err := g.rollBack(t, id, dest, client.RestoreOptions{Delete: true})
	require.ErrorContains(t, err, "too short to tell")
	require.Equal(t, []string{"delete bob/new", "miss ana/docs", "miss eve/todo", "spare ana/" + docs + "/" + file, "spare ana/docs", "spare eve/todo"}, told)
}

func TestDeleteSparesAFolderThatAMountHidFromTheBackup(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	g.madeOf(dest)
	mask, logs := folder("home", 0o500), folder("log", 0o755)
	mask.ChangeTime, logs.ChangeTime = tree.MountPoint, tree.MountPoint
	id := g.save(mask, logs, folder("log/app", 0o755))
	write(t, dest, map[string]string{"home/ana/thesis": "", "log/app/old": "", "new": ""})
	mode := statOf(t, dest+"/home").Mode
	told, err := g.rollBack(t, id, dest, client.RestoreOptions{Delete: true})
	require.NoError(t, err)
	require.Equal(t, []string{"delete new", "spare home", "spare log"}, told)
	require.Equal(t, mode, statOf(t, dest+"/home").Mode)

	told, err = g.rollBack(t, id, dest, client.RestoreOptions{Delete: true, ReadOptions: client.ReadOptions{Paths: []string{"log"}}})
	require.NoError(t, err)
	require.Equal(t, []string{"delete log/app/old"}, told)
}

func TestDeleteSparesATopThatAMountHidFromTheBackup(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	g.madeOf(dest)
	mask := folder("", 0o500)
	mask.ChangeTime = tree.MountPoint
	write(t, dest, map[string]string{"ana/thesis": ""})
	mode := statOf(t, dest).Mode
	told, err := g.rollBack(t, g.saveUnder(mask), dest, client.RestoreOptions{Delete: true})
	require.ErrorContains(t, err, "may have hidden this")
	require.Equal(t, []string{"miss ana", "spare ana"}, told)
	require.FileExists(t, dest+"/ana/thesis")
	require.Equal(t, mode, statOf(t, dest).Mode)
}

func TestAFileThatAMountHidFromTheBackupIsReplacedOnlyByName(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	g.madeOf("/etc")
	mask := g.file("key", nil)
	mask.ChangeTime = tree.MountPoint
	id := g.save(mask)
	write(t, dest, map[string]string{"key": "real"})
	told, err := g.rollBack(t, id, dest, client.RestoreOptions{Overwrite: true})
	require.ErrorContains(t, err, "may have hidden this")
	require.Equal(t, []string{"miss key"}, told)
	require.Equal(t, map[string]string{"key": "real"}, contents(t, dest))

	_, err = g.rollBack(t, id, dest, client.RestoreOptions{Overwrite: true, ReadOptions: client.ReadOptions{Paths: []string{"key"}}})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"key": ""}, contents(t, dest))
}

func TestDeleteGoesByWhatARedactedCopyStillRecords(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	// The top is among the paths only to say where it is: the root's entry is implied.
	coverage := g.madeOf(dest, "way/app", "")
	coverage.Partial, coverage.Exclude = true, raw("db/")
	root, err := g.store.Build([]tree.Entry{{Kind: tree.Dir, Mode: 0o755, Implied: true}, folder("way", 0o755), folder("way/app", 0o755)})
	require.NoError(t, err)
	id := g.save()
	g.backups.Store(id, root)
	write(t, dest, map[string]string{"way/app/db/data": "", "way/app/new": "", "way/beside": ""})
	told, err := g.rollBack(t, id, dest, client.RestoreOptions{Delete: true})
	require.NoError(t, err)
	require.Equal(t, []string{"delete way/app/new", "spare way/app/db", "spare way/beside"}, told)
}

func TestAFolderGivesWayOnlyIfTheBackupSpeaksForAllInIt(t *testing.T) {
	for _, options := range []client.RestoreOptions{{Overwrite: true}, {Delete: true}} {
		g, dest := newGateways(t), t.TempDir()
		g.madeOf(dest).Exclude = raw("*.key")
		id := g.save(g.file("current", []byte("v1")), g.file("other", []byte("v1")))
		write(t, dest, map[string]string{"current/deep/tls.key": "secret", "current/page": "", "other/deep/page": ""})
		told, err := g.rollBack(t, id, dest, options)
		require.ErrorContains(t, err, "current/deep/tls.key")
		require.Equal(t, []string{"delete other/deep", "delete other/deep/page", "miss current"}, told)
		require.Equal(t, map[string]string{
			"current": "/", "current/deep": "/", "current/deep/tls.key": "secret", "current/page": "", "other": "v1",
		}, contents(t, dest))
	}
}

func TestALinkThatTheBackupMayHaveFollowedIsNeverReplaced(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	id := g.save(folder("lib", 0o755), folder("lib/systemd", 0o755), g.file("lib/systemd/unit", []byte("unit")))
	write(t, dest, map[string]string{"usr/lib/ld.so": "loader", "usr/lib/systemd/unit": "unit"})
	require.NoError(t, os.Symlink("usr/lib", dest+"/lib"))
	before := contents(t, dest)
	for _, c := range []struct{ named, chosen []string }{
		{named: []string{"etc", "lib/systemd"}}, {named: []string{"", "lib/systemd"}}, {named: []string{"etc", "lib"}}, {chosen: []string{"lib/systemd"}},
	} {
		g.madeOf(dest, c.named...)
		told, err := g.rollBack(t, id, dest, client.RestoreOptions{Delete: true, ReadOptions: client.ReadOptions{Paths: c.chosen}})
		require.Error(t, err, c)
		require.Equal(t, []string{"miss lib"}, told)
		require.Equal(t, before, contents(t, dest))
	}
}

func TestWithoutOverwriteNothingIsReplaced(t *testing.T) {
	g := newGateways(t)
	id := g.save(folder(".snapshot", 0o755), g.file(".snapshot/a", nil), g.file(".snapshot/notes", []byte("old")), g.file("a", nil), g.file("notes", []byte("old")))
	for _, mine := range []string{"notes", ".snapshot/notes"} {
		dest := t.TempDir()
		require.NoError(t, os.Mkdir(dest+"/.snapshot", 0o755))
		g.onceAt(api.Lease.Name, func() { write(t, dest, map[string]string{mine: "today's work"}) })
		_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{})
		require.ErrorContains(t, err, "not empty")
		requireHolds(t, dest+"/"+mine, "today's work")

		require.NoError(t, os.Remove(filepath.Join(dest, mine)))
		result, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{})
		require.NoError(t, err)
		require.Equal(t, result.Bytes, result.ReusedBytes)
		require.Len(t, contents(t, dest), 5)
	}
}

func TestDeleteOutlastsAnOutageOrFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for failing := 1; failing <= 5; failing++ {
			g, dest := newGateways(t), t.TempDir()
			g.manifest.Store(&api.Manifest{Paths: raw(dest)})
			id := g.save(g.file("a", []byte("a")))
			write(t, dest, map[string]string{"ransom-note": ""})
			reads, until := 0, time.Time{}
			g.onCall(func(_ vault.Site, method string) error {
				if method != api.Read.Name {
					return nil
				}
				if reads++; reads == failing {
					until = time.Now().Add(20 * time.Second)
				}
				if time.Now().Before(until) {
					return vault.Errorf(vault.Unavailable, "too few of its nodes answer")
				}
				return nil
			})
			if _, err := g.client("east").Restore(t.Context(), id, dest, client.RestoreOptions{Delete: true, Confirm: func() error { return nil }}); err == nil {
				require.NoFileExists(t, dest+"/ransom-note", "read %d", failing)
			}
		}
	})
}

func TestDeleteReachesIntoAFolderThatCannotBeListed(t *testing.T) {
	if os.Geteuid() == 0 {
		t.Skip("root can list any folder")
	}
	g, dest := newGateways(t), t.TempDir()
	g.madeOf(dest)
	write(t, dest, map[string]string{"drop/new": ""})
	t.Cleanup(func() { _ = os.Chmod(dest+"/drop", 0o700) })
	_, err := g.client("").Restore(t.Context(), g.save(folder("drop", 0o333)), dest, client.RestoreOptions{Delete: true})
	require.NoError(t, err)
	require.NoFileExists(t, dest+"/drop/new")
	require.EqualValues(t, 0o333, statOf(t, dest+"/drop").Mode&0o777)
}

func TestDeleteSparesAVolumesOwnFoldersAndSaysSo(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	g.madeOf(dest)
	mountSmall(t, dest)
	write(t, dest, map[string]string{".snapshot/nightly": "", "new": ""})
	require.NoError(t, os.Mkdir(dest+"/lost+found", 0o700))
	told, err := g.rollBack(t, g.save(), dest, client.RestoreOptions{Delete: true})
	require.NoError(t, err)
	require.Equal(t, []string{"delete new", "spare .snapshot", "spare lost+found"}, told)
	require.DirExists(t, dest+"/lost+found")
}

func TestAFileKeepsTheAttributesThatItsBackupCouldNotRead(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	g.incomplete.Store(true)
	lacking, whole := g.file("lacking", []byte("a")), g.file("whole", []byte("b"))
	lacking.ChangeTime, whole.ChangeTime = time.Unix(0, 0), savedTime
	id := g.save(lacking, whole)
	_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{})
	require.NoError(t, err)
	for _, name := range []string{"lacking", "whole"} {
		if unix.Setxattr(dest+"/"+name, "user.more", []byte("x"), 0) != nil {
			t.Skip("this file system has no extended attributes")
		}
	}
	_, err = g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Overwrite: true})
	require.NoError(t, err)
	_, err = unix.Getxattr(dest+"/lacking", "user.more", nil)
	require.NoError(t, err)
	_, err = unix.Getxattr(dest+"/whole", "user.more", nil)
	require.ErrorIs(t, err, unix.ENODATA)
}

func TestDeleteDoubtsAFolderThatAnOlderBackupMayHaveMadeOfALink(t *testing.T) {
	g := newGateways(t)
	id := g.save(folder("data", 0o755), folder("data/db", 0o755), folder("real", 0o755), folder("real/db", 0o755), g.file("real/f", nil))
	for rules, want := range [][]string{
		{"delete data/db/new", "delete real/new", "miss data/other", "spare data/other"},
		{"delete data/db/new", "delete data/other", "delete real/new"},
	} {
		dest := t.TempDir()
		g.madeOf(dest, "", "data/db", "real/db").Rules = uint32(rules)
		write(t, dest, map[string]string{"data/other": "", "data/db/new": "", "real/new": ""})
		told, _ := g.rollBack(t, id, dest, client.RestoreOptions{Delete: true})
		require.Equal(t, want, told)
	}
}
