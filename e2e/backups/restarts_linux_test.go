package backups

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

// Each mount is of a new copy of the disk, so that none can find the last one still loaded.
const (
	stopClean  = `mount -o remount,ro m; cp disk next; umount m; mv next disk; `
	cutPower   = `sync -f m; cp disk next; umount m; mv next disk; `
	mountAgain = `mount -o loop disk m; `
)

// newWatchedVolume also returns the scripts that run note-unmounts on its disk, while that is unmounted and while it is not.
func newWatchedVolume(t *testing.T) (m machine, note, noteLive string) {
	m = newMachine(t, e2e.StartCluster(t), newExt4+fillSrv+`mkdir notes`)
	m.Env = []string{"LOCKVAULT_UNMOUNTS=" + m.dir + "/notes"}
	run := m.Env[0] + " " + e2e.Binary(t) + ` note-unmounts $loop; `
	return m, `cp disk seen; loop=$(losetup -f --show seen); ` + run + `losetup -d $loop; rm seen; `, `loop=$(findmnt -no SOURCE m); ` + run
}

func TestR28_AVolumeIsReadAgainUnlessEachUnmountWasClean(t *testing.T) {
	t.Parallel()
	m, note, noteLive := newWatchedVolume(t)
	shutDown := noteLive + stopClean + note
	restart, hide := shutDown+mountAgain, spoil("disk", 7)
	night := func(script string) int {
		m.sh(script)
		return m.night("m/srv", "m/srv")
	}
	require.Equal(t, volumeFiles, night(""))
	require.Zero(t, night(""))

	total := night(restart)
	require.LessOrEqual(t, total, mostInTurn)
	for range 29 {
		total += night("")
	}
	require.Equal(t, volumeFiles, total, "each file has one turn in the 30 nights after a restart")
	require.Zero(t, night("")+night("")+night(""))
	require.LessOrEqual(t, night(restart+`date >m/srv/new; `+restart+restart), mostInTurn)
	require.LessOrEqual(t, night(shutDown+`e2fsck -p disk; `+mountAgain), mostInTurn)
	require.LessOrEqual(t, night(shutDown+`mount -o ro,loop disk m`), mostInTurn)
	m.sh(`umount m; cp disk next; mv next disk; ` + mountAgain)

	for _, doubt := range []struct{ name, script string }{
		{"no note", stopClean + hide + mountAgain},
		{"a crash", cutPower + hide + note + mountAgain},
		{"a crash after an early note", noteLive + cutPower + hide + mountAgain},
		{"a crash after a note of the frozen volume", `fsfreeze -f m; (` + noteLive + `) || :; fsfreeze -u m; ` + cutPower + hide + mountAgain},
		{"a crash before a clean restart", cutPower + hide + mountAgain + restart},
		{"a crash after a clean restart", restart + cutPower + hide + mountAgain},
		{"a rescue system", shutDown + mountAgain + stopClean + hide + mountAgain},
		{"a crash, and a shutdown after the journal's replay", cutPower + `e2fsck -p disk; ` + hide + note + mountAgain},
		{"another system's mount, and then a shutdown", shutDown + mountAgain + stopClean + hide + note + mountAgain},
		{"a full check", shutDown + `sleep 1; e2fsck -fp disk; ` + hide + mountAgain},
		{"a disk that went back to the middle of its session", `sync -f m; cp disk old; date >m/x; ` + shutDown + `mv old disk; ` + hide + mountAgain},
	} {
		t.Log(doubt.name)
		require.Equal(t, volumeFiles, night(doubt.script), doubt.name)
		require.LessOrEqual(t, night(restart), mostInTurn, "after %s", doubt.name)
	}
}

// debugfs mounts nothing, and the next mount overwrites the one field of the superblock that it sets.
func TestKnownBug_N34a_AnEditOfAnUnmountedDiskIsSavedAtOnce(t *testing.T) {
	t.Parallel()
	m, note, noteLive := newWatchedVolume(t)
	m.night("m/srv", "m/srv")
	m.sh(noteLive + stopClean + note + `debugfs -w -R 'mkdir /mended' disk; ` + spoil("disk", 7) + mountAgain)
	m.OK(m.backup("m/srv")...)
	saved := m.OK("cat", "latest", "7", "--source", m.source())
	knowntest.Expect(t, saved == string(must(os.ReadFile(m.dir+"/m/srv/7"))), "the backup has the file's bytes")
}
