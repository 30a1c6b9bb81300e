package restore_test

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/fileflags"
	"github.com/lockvault/lockvault/internal/client/restore"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

func flagged(e tree.Entry, flags string) tree.Entry {
	e.Xattrs = []tree.Xattr{{Name: tree.FileFlags, Value: flags}}
	return e
}

func flagsOf(t *testing.T, path string) string {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer func() { _ = file.Close() }()
	bits, err := fileflags.Get(int(file.Fd()))
	if err != nil {
		t.Skip("this volume has no flags:", err)
	}
	return fileflags.Names(bits)
}

func TestFlagsComeBackAndDoNotHinderTheRestore(t *testing.T) {
	g, dir := newGateways(t), t.TempDir()
	t.Cleanup(func() { _ = exec.Command("chattr", "-R", "-ia", dir).Run() })
	if exec.CommandContext(t.Context(), "sh", "-ec", `chattr +i "$0"; chattr -i "$0"`, dir).Run() != nil {
		t.Skip("this needs root, and a volume with such flags")
	}
	links := g.links("one", "two")
	id := g.save(flagged(g.file("log", []byte("1")), "noatime,sappnd"), flagged(links[0], "schg"),
		flagged(folder("sealed", 0o755), "nodump,schg"), g.file("sealed/plain", []byte("2")), flagged(links[1], "schg"))
	want := map[string]string{"log": "noatime,sappnd", "one": "schg", "two": "schg", "sealed": "nodump,schg", "sealed/plain": ""}
	restoreAndCheck := func(options client.RestoreOptions) {
		result, err := g.client("").Restore(t.Context(), id, dir+"/copy", options)
		require.NoError(t, err)
		require.Zero(t, result.Attributes)
		for path, flags := range want {
			require.Equal(t, flags, flagsOf(t, dir+"/copy/"+path), path)
		}
	}
	restoreAndCheck(client.RestoreOptions{})

	require.NoError(t, exec.CommandContext(t.Context(), "chattr", "-ia", dir+"/copy/log", dir+"/copy/one").Run())
	restoreAndCheck(client.RestoreOptions{Overwrite: true}) // the log is kept as it is, and still gets its flag

	// NC8: what has gained another flag meanwhile does not stop a rollback.
	require.NoError(t, exec.CommandContext(t.Context(), "sh", "-ec",
		`cd "$0"; chattr +d log; chattr -i one sealed; chattr +iA sealed; touch extra`, dir+"/copy").Run())
	want["log"], want["sealed"] = "nodump,noatime,sappnd", "nodump,noatime,schg"
	restoreAndCheck(client.RestoreOptions{Delete: true, AnyFolder: true, Confirm: func() error { return nil }})
	require.NoFileExists(t, dir+"/copy/extra")
}

func TestNC8_ARollbackClearsTheFlagsThatWereSetSince(t *testing.T) {
	g, top := newGateways(t), t.TempDir()+"/top"
	id := g.save(g.file("file", []byte("1")), flagged(folder("folder", 0o755), "noatime"), g.file("folder/gone", []byte("2")))
	_, err := g.client("").Restore(t.Context(), id, top, client.RestoreOptions{})
	require.NoError(t, err)
	require.NoError(t, os.Remove(top+"/folder/gone"))
	if exec.CommandContext(t.Context(), "chattr", "-R", "+dA", top).Run() != nil {
		t.Skip("this needs a volume with such flags")
	}
	var listed []string
	rollback := client.RestoreOptions{Delete: true, AnyFolder: true, DryRun: true, Confirm: func() error { return nil }}
	rollback.Changed = func(_ restore.Action, path string) { listed = append(listed, path) }
	_, err = g.client("").Restore(t.Context(), id, top, rollback)
	require.NoError(t, err)
	require.Subset(t, listed, []string{"file", "folder"})

	rollback.DryRun = false
	_, err = g.client("").Restore(t.Context(), id, top, rollback)
	require.NoError(t, err)
	for path, flags := range map[string]string{"file": "", "folder": "noatime", "folder/gone": ""} {
		require.Equal(t, flags, flagsOf(t, top+"/"+path), path)
	}
}

func TestARestoreNamesTheFlagsAndACLsThatItCannotPutBack(t *testing.T) {
	g := newGateways(t)
	for name, why := range map[string]string{
		tree.FileFlags: "set the flags uchg", tree.DarwinACL: "another operating system", tree.WindowsACL: "another operating system",
	} {
		e, dest := g.file("record", []byte("1")), t.TempDir()
		e.Xattrs = []tree.Xattr{{Name: name, Value: "uchg"}}
		result, err := g.client("").Restore(t.Context(), g.save(e), dest, client.RestoreOptions{})
		require.ErrorIs(t, err, restore.ErrPathsMissed)
		require.ErrorContains(t, err, why)
		require.Equal(t, "record", result.Attributes.Path)
		require.FileExists(t, dest+"/record")
	}
}

func TestAUserGetsTheFlagsThatNeedNoPrivilegeAndANoteOfTheRest(t *testing.T) {
	if !asUserWhoMounts(t) {
		return
	}
	g, dest := newGateways(t), t.TempDir()
	flagsOf(t, dest)
	result, err := g.client("").Restore(t.Context(), g.save(flagged(g.file("log", nil), "nodump,sappnd")), dest, client.RestoreOptions{})
	require.NoError(t, err)
	require.ErrorContains(t, result.Attributes.Why, "set the flags sappnd")
	require.Equal(t, "nodump", flagsOf(t, dest+"/log"))
}

func TestAStorageHintThatTheVolumeLacksIsOnlyNoted(t *testing.T) {
	g := newGateways(t)
	id := g.save(flagged(g.file("image", []byte("1")), "nocow,dax")) // no file system has both
	result, err := g.client("").Restore(t.Context(), id, t.TempDir(), client.RestoreOptions{})
	require.NoError(t, err)
	require.ErrorIs(t, result.Attributes.Why, fileflags.ErrOnlyHints)
}

func TestAnACLOfWindowsFailsNoRestoreOfAFileThatOnlyItsOwnerMayRead(t *testing.T) {
	g := newGateways(t)
	for _, name := range []string{tree.WindowsACL, tree.WindowsSecurity} {
		e := g.file("record", []byte("1"))
		e.Mode, e.Xattrs = 0o600, []tree.Xattr{{Name: name, Value: "D:"}, {Name: tree.WindowsAttributes, Value: "hidden"}}
		slices.SortFunc(e.Xattrs, func(a, b tree.Xattr) int { return strings.Compare(a.Name, b.Name) })
		result, err := g.client("").Restore(t.Context(), g.save(e), t.TempDir(), client.RestoreOptions{})
		require.NoError(t, err)
		require.EqualValues(t, 1, result.Attributes.Count)
	}
}
