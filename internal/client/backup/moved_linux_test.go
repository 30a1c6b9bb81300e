package backup

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/internal/client/source"
)

// withBirths returns a folder, or skips the test.
func withBirths(t *testing.T, dir string) string {
	var st unix.Statx_t
	if require.NoError(t, unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_BTIME, &st)); st.Mask&unix.STATX_BTIME == 0 {
		t.Skip("this file system records no births")
	}
	return dir
}

// missedDuring returns what a backup names, if a script runs between its folders "a" and "z".
func missedDuring(t *testing.T, dir, script string, paths ...string) string {
	withBirths(t, dir)
	settle()
	notes := newGateway(t, 1024).paths(source.Filter{}, during(t, dir, "sleep 0.03; "+script), paths...)
	var missed []string
	for _, note := range notes {
		if path, ok := strings.CutPrefix(note, "unreadable "+dir+"/"); ok {
			missed = append(missed, path)
		}
	}
	return strings.Join(missed, " ")
}

func TestR17_MovedHardLinksAndEmptyFoldersAreSavedOrNamed(t *testing.T) {
	for script, want := range map[string]string{
		"mv z/today a":            "a/today",
		"mv z/today/f a/g":        "a/g",
		"mv z/box a":              "a/box",
		"mv a/yesterday a/before": "a/before", // listed, but not read yet
		"mv a/tray a/crate":       "",
		"mv z/today z/tomorrow":   "",
		"cp -al z/today z/box a":  "",
		"ln z/today/f a/g":        "",
		"mkdir a/new z/new":       "",
	} {
		dir := t.TempDir()
		writeFiles(t, dir, map[string]string{"m/f": "1", "z/today/f": "22"})
		require.NoError(t, exec.CommandContext(t.Context(), "/bin/sh", "-ec", "cd "+dir+"; mkdir -p a/tray z/box/new; cp -al z/today a/yesterday").Run())
		require.Equal(t, want, missedDuring(t, dir, script, dir), script)
	}
}

// A mount moves with the folder above it. So does a subvolume, which takes root to make.
func TestR17_AVolumeThatIsMovedDuringTheBackupIsSavedOrNamed(t *testing.T) {
	if !mayMount(t) {
		return
	}
	dir := t.TempDir()
	writeFiles(t, dir, map[string]string{"a/f": "1", "m/f": "22"})
	mountMemory(t, dir+"/z/disks/one")
	writeFiles(t, dir, map[string]string{"z/disks/one/f": "333"})
	t.Cleanup(func() { require.NoError(t, os.Rename(dir+"/a/new/disks", dir+"/z/disks")) })
	require.Equal(t, "a/new", missedDuring(t, dir, "mkdir a/new; mv z/disks a/new", dir))
}

func TestR17_AFileThatAMoveCopiesOnOneDeviceIsSavedOrNamed(t *testing.T) {
	if !mayMount(t) {
		return
	}
	for _, how := range []string{"named binds", "bound on itself", "overlay"} {
		for script, want := range map[string]string{
			"mv z/sub/scan a":              "a/scan",
			"mv z/sub/scan a; rmdir z/sub": "a/scan",
			"mv z/box a":                   "a/box",
			"cp -a z/sub/scan a; touch z/new; chmod 600 a/f": "",
		} {
			dir := t.TempDir()
			writeFiles(t, dir, map[string]string{"a/f": "1", "m/f": "22", "z/sub/scan": "333", "z/sub2/twin": "333"})
			require.NoError(t, os.Mkdir(dir+"/z/box", 0o755))
			info, err := os.Stat(dir + "/z/sub/scan")
			require.NoError(t, err)
			require.NoError(t, os.Chtimes(dir+"/z/sub2/twin", info.ModTime(), info.ModTime()))
			top := t.TempDir()
			paths := []string{top}
			switch how {
			case "named binds":
				paths = []string{top + "/a", top + "/m", top + "/z"}
				for _, path := range paths {
					mount(t, dir+strings.TrimPrefix(path, top), path, "", unix.MS_BIND, "")
				}
			case "bound on itself":
				top, paths = dir, []string{dir}
				mount(t, dir+"/z", dir+"/z", "", unix.MS_BIND, "")
			case "overlay":
				if unix.Mount("overlay", top, "overlay", 0, "userxattr,lowerdir="+dir+",upperdir="+t.TempDir()+",workdir="+t.TempDir()) != nil {
					t.Skip("this user cannot mount an overlay")
				}
				t.Cleanup(func() { _ = unix.Unmount(top, unix.MNT_DETACH) })
			}
			require.Equal(t, want, missedDuring(t, top, script, paths...), "%s: %s", how, script)
		}
	}
}

// A container sees two folders of this mount as two volumes, so its mv copies the file and deletes it.
func TestC55_AFileThatAContainerMovesBetweenItsVolumesIsNamed(t *testing.T) {
	if !mayMount(t) {
		return
	}
	for script, want := range map[string]string{
		"mv z/sub/scan a":                  "a/scan",
		"cp -a z/sub/scan a; touch z/new":  "",
		"echo new >a/fresh; rm z/sub/scan": "",
	} {
		dir, container := t.TempDir(), t.TempDir()
		writeFiles(t, dir, map[string]string{"a/f": "1", "m/f": "22", "z/sub/scan": "333"})
		for _, volume := range []string{"/a", "/z"} {
			mount(t, dir+volume, container+volume, "", unix.MS_BIND, "")
		}
		require.Equal(t, want, missedDuring(t, dir, "cd "+container+"; "+script, dir), script)
	}
}

// That container has ended before the backup does.
func TestC55_AFileThatIsMovedBetweenMountsThatAreOneHereIsNamed(t *testing.T) {
	outside := t.TempDir()
	writeFiles(t, outside, map[string]string{"scan": "4444"})
	for script, want := range map[string]string{
		"cp -a z/sub/scan a; rm z/sub/scan":           "a/scan",
		"cp -a z/sub/scan a/other; rm z/sub/scan":     "a/other",
		"cp -a z/sub a; rm -r z/sub":                  "a/sub",
		"cp -a z/sub/scan z; rm z/sub/scan":           "",
		"cp -a z/sub/scan a; echo more >>z/sub/scan":  "",
		"cp -a " + outside + "/scan a; rm z/sub/scan": "",
	} {
		dir := t.TempDir()
		writeFiles(t, dir, map[string]string{"a/f": "1", "m/f": "22", "z/sub/scan": "333"})
		require.Equal(t, want, missedDuring(t, dir, script, dir), script)
	}
}

func TestC55_CopiesOfATemplateThatComeAndGoAreNoMoves(t *testing.T) {
	template := t.TempDir()
	writeFiles(t, template, map[string]string{"sub/settings": "4444"})
	for name, scripts := range map[string]map[string]string{ // by the folder that is about to be listed
		"in turn":           {"a": "rm -r w/1", "z": "cp -a $t w/2"},
		"overlapping":       {"w/1": "cp -a $t w/2; rm -r w/1"},
		"while it is read":  {"w/1/sub": "cp -a $t w/2; rm -r w/1"},
		"in another folder": {"a": "rm -r w/1", "z": "cp -a $t a/1"},
	} {
		dir := t.TempDir()
		run := func(script string) {
			require.NoError(t, exec.CommandContext(t.Context(), "/bin/sh", "-ec", "cd "+dir+"; t="+template+"; "+script).Run())
		}
		run("mkdir a w z; touch z/f; cp -a $t w/1")
		settle()
		for _, note := range newGateway(t, 1024).paths(source.Filter{}, func(job *Job, disk *source.Disk) {
			job.Tree = listMeddler{disk, func(path string) {
				if script, found := scripts[path]; found {
					delete(scripts, path)
					run("sleep 0.06; " + script)
				}
			}}
		}, withBirths(t, dir)) {
			require.NotContains(t, note, "unreadable", name)
		}
	}
}

// The name at the top is listed first, and comes last in the tree.
func TestALinkThatWasListedBeforeAChangeIsReadAgain(t *testing.T) {
	for _, script := range []string{"echo more >>z", "chmod 600 z"} {
		g, dir := newGateway(t, 1024), stampedFolder(t, map[string]string{"m/g": "1", "z": "2"})
		require.NoError(t, os.Link(dir+"/z", dir+"/m/f"))
		settle()
		g.paths(source.Filter{}, nil, dir)
		require.Empty(t, g.paths(source.Filter{}, during(t, dir, script), dir))
		first, last := g.entries()["m/f"], g.entries()["z"]
		require.Equal(t, g.files()["m/f"], g.files()["z"])
		require.Equal(t, []any{first.Mode, first.ChangeTime}, []any{last.Mode, last.ChangeTime})
	}
}
