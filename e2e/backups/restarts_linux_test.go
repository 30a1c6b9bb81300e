package backups

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

// Each mount is of a new copy of the disk, so that none can find the last one still loaded.
const (
	stopClean = `mount -o remount,ro m; cp disk next; umount m; mv next disk; `
	cutPower  = `sync -f m; cp disk next; umount m; mv next disk; `

	// look is what the package's udev rule does when a device appears or has been written to.
	look       = `LOCKVAULT_SUPERBLOCKS=run ./copy-superblock $loop; `
	boot       = `rm -rf run; loop=$(losetup -f --show disk); ` + look
	mountLoop  = `mount $loop m; losetup -d $loop; `
	mountAgain = boot + mountLoop
)

const trusting = "--trust-restarts"

// newWatchedVolume also returns the scripts that run note-unmounts on its disk, while that is unmounted and while it is not.
func newWatchedVolume(t *testing.T) (m machine, note, noteLive string) {
	m = newMachine(t, e2e.StartCluster(t), newExt4+fillSrv+`mkdir notes`)
	m.Env = []string{"LOCKVAULT_UNMOUNTS=" + m.dir + "/notes", "LOCKVAULT_SUPERBLOCKS=" + m.dir + "/run"}
	require.NoError(t, os.Symlink(must(filepath.Abs("../../packaging/debian/copy-superblock")), m.dir+"/copy-superblock"))
	run := strings.Join(m.Env, " ") + " " + e2e.Binary(t) + ` note-unmounts $loop; `
	return m, `cp disk seen; loop=$(losetup -f --show seen); ` + run + `losetup -d $loop; rm seen; `, `loop=$(findmnt -no SOURCE m); ` + run
}

func TestR28_AVolumeIsReadAgainUnlessEachUnmountWasClean(t *testing.T) {
	t.Parallel()
	m, note, noteLive := newWatchedVolume(t)
	shutDown := noteLive + stopClean + note
	restart, hide := shutDown+mountAgain, spoil("disk", 7)
	night := func(script string) int {
		m.sh(script)
		return m.night("m/srv", "m/srv", trusting)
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
	require.LessOrEqual(t, night(shutDown+boot+`e2fsck -p $loop; `+look+mountLoop), mostInTurn)
	require.LessOrEqual(t, night(shutDown+boot+`mount -o ro $loop m; losetup -d $loop`), mostInTurn)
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

// These tools mount nothing, and the next mount overwrites what they have set in the superblock.
func TestR28_AVolumeIsReadAgainAfterAToolHasWrittenItsSuperblock(t *testing.T) {
	t.Parallel()
	m, note, noteLive := newWatchedVolume(t)
	shutDown, hide := noteLive+stopClean+note, spoil("disk", 7)
	m.night("m/srv", "m/srv", trusting)
	for _, edit := range []struct{ name, script string }{
		{"debugfs", `debugfs -w -R 'mkdir /mended' disk; ` + hide + mountAgain},
		{"a hole that debugfs punched", `debugfs -w -R 'punch /srv/7 1 1' disk; ` + mountAgain},
		{"tune2fs", `tune2fs -L other disk; ` + hide + mountAgain},
		{"before an earlier mount", `debugfs -w -R 'mkdir /earlier' disk; ` + hide + mountAgain + shutDown + mountAgain},
		{"between two looks of one shutdown", `debugfs -w -R 'mkdir /between' disk; ` + hide + note + mountAgain},
		{"after the device has appeared", hide + boot + `debugfs -w -R 'mkdir /late' $loop; ` + look + mountLoop},
		{"with no copy by udev", hide + boot + `rm -r run; ` + mountLoop},
	} {
		m.sh(shutDown + edit.script)
		require.GreaterOrEqual(t, m.night("m/srv", "m/srv", trusting), volumeFiles-1, edit.name) // the hole is not read
		m.sh(shutDown + mountAgain)
		require.LessOrEqual(t, m.night("m/srv", "m/srv", trusting), mostInTurn, "after %s", edit.name)
	}
}

// debugfs writes only the inode for this, and leaves its change time.
func TestR28_AttributesThatWereSetOnAnUnmountedDiskAreSaved(t *testing.T) {
	t.Parallel()
	m, note, noteLive := newWatchedVolume(t)
	m.night("m/srv", "m/srv", trusting)
	m.sh(noteLive + stopClean + note + `seq -f 'ea_set /srv/%g user.ward 4' 45 | debugfs -w -f - disk; ` + mountAgain)
	read := m.night("m/srv", "m/srv", trusting)
	require.GreaterOrEqual(t, read, 45)
	require.LessOrEqual(t, read, 45+mostInTurn)
}

// Only reading the file can show this edit: see journal/bugs/N34a-edit-of-an-unmounted-disk.md.
func TestR28_AnEditThatLeavesNoTraceIsSavedWithin30Nights(t *testing.T) {
	t.Parallel()
	m, note, noteLive := newWatchedVolume(t)
	m.night("m/srv", "m/srv", trusting)
	script := noteLive + stopClean + note
	for file := 1; file <= volumeFiles; file++ {
		script += spoil("disk", file)
	}
	m.sh(script + mountAgain)
	for range 29 {
		m.OK(append(m.backup("m/srv"), trusting)...)
	}
	m.night("m/srv", "m/srv", trusting)
}

// debugfs writes only the inodes for these edits, and leaves their times. The first extent of each is in block[3] to block[5].
func TestR28_AFileThatWasGivenOtherBlocksOnAnUnmountedDiskIsSaved(t *testing.T) {
	t.Parallel()
	m, note, noteLive := newWatchedVolume(t)
	shutDown := noteLive + stopClean + note
	const edits = `for i in $(seq 10); do
		debugfs -w -R "set_inode_field /srv/$i block[5] $(debugfs -R "bmap /srv/$((i + 20)) 0" disk)" disk
		debugfs -w -R "set_inode_field /srv/$((i + 10)) block[4] $((32768 + $(debugfs -R "blocks /srv/$i" disk | wc -w)))" disk
	done; ` // ten get their neighbours' blocks, and ten have theirs marked as unwritten
	sources := []string{"first", "second"} // each must find the edits for itself
	for range 2 {                          // the second night reads nothing, and hands on what the first has found
		for _, source := range sources {
			m.OK(append(m.backup("m/srv"), "--source", source)...)
		}
	}
	m.sh(shutDown + edits + mountAgain)
	for _, source := range sources {
		read := m.night("m/srv", "m/srv", trusting, "--source", source)
		require.GreaterOrEqual(t, read, 10) // unwritten blocks may count as holes
		require.LessOrEqual(t, read, 20+mostInTurn)
	}
	m.sh(shutDown + mountAgain)
	require.LessOrEqual(t, m.night("m/srv", "m/srv", trusting, "--source", "first"), mostInTurn)

	require.NoError(t, os.RemoveAll(m.Cache))
	m.sh(shutDown + spoil("disk", 77) + mountAgain)
	require.GreaterOrEqual(t, m.night("m/srv", "m/srv", trusting, "--source", "first"), volumeFiles-10, "without the cache there is no proof")
}

func TestI8_AnEditOfAnUnmountedDiskIsSavedAtOnce(t *testing.T) {
	t.Parallel()
	m, note, noteLive := newWatchedVolume(t)
	m.night("m/srv", "m/srv")
	m.sh(noteLive + stopClean + note + spoil("disk", 7) + mountAgain)
	require.Equal(t, volumeFiles, m.night("m/srv", "m/srv"))
}

func TestF143_AnEditOfAnUnmountedBtrfsWithoutChecksumsIsSavedAtOnce(t *testing.T) {
	t.Parallel()
	m := newMachine(t, e2e.StartCluster(t), newBtrfs+fillSrv+`mkdir m/srv/vm; chattr +C m/srv/vm
		fill() { for i in 1 2 3; do (echo as-it-was; head -c 16K /dev/urandom) >m/srv/$1$i; done; }
		fill vm/disk; mount -o remount,nodatasum m; fill plain; sleep 0.1`)
	nights := func() (most int) {
		return max(m.night("m/srv", "m/srv"), m.night("m/srv", "m/srv", "--snapshot", "--source", "snapshots"))
	}
	nights()
	// Another test's mount namespace may hold the old disk, and btrfs would then give the copy another UUID.
	// Removing the mount point ends its mounts everywhere.
	unload := `export loaded=/sys/fs/btrfs/$(blkid -p -o value -s UUID disk); test -d $loaded; ` + stopClean +
		`rmdir m; mkdir m; ` + patiently(`! test -d $loaded`)
	m.sh(unload + `for at in $(grep -abo as-it-was disk | cut -d: -f1); do printf edited | dd of=disk bs=1 seek=$at conv=notrunc; done
		` + patiently(`mount -o loop disk m`) + `grep -q edited m/srv/vm/disk1; grep -q edited m/srv/plain1`)
	require.LessOrEqual(t, nights(), 6+mostInTurn)
}
