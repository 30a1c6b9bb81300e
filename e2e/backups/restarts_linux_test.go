package backups

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

// Each mount is of a new copy of the disk, so that none can find the last one still loaded.
const (
	stopClean = `mount -o remount,ro m; cp disk next; umount m; mv next disk; `
	cutPower  = `sync -f m; cp disk next; umount m; mv next disk; `
	// The loop device is made first, so that mount cannot reuse the last one.
	mountAgain = `loop=$(losetup -f --show disk); mount $loop m; losetup -d $loop; `
)

const trusting = "--trust-restarts"

func TestR28_TrustedRestartsReadTheChangedFilesAndAThirtieth(t *testing.T) {
	t.Parallel()
	m := newMachine(t, e2e.StartCluster(t), newExt4+fillSrv)
	night := func(script string, flags ...string) int {
		m.sh(script)
		return m.night("m/srv", "m/srv", flags...)
	}
	require.Equal(t, volumeFiles, night("", trusting))

	total := 0
	for i := range 30 {
		read := night([]string{stopClean + mountAgain, "", cutPower + mountAgain, "", ""}[i%5], trusting)
		require.LessOrEqual(t, read, mostInTurn, "night %d", i)
		total += read
	}
	require.Equal(t, volumeFiles, total, "each file has one turn in 30 nights")
	require.LessOrEqual(t, night(`echo changed | dd of=m/srv/7 conv=notrunc; `+stopClean+mountAgain, trusting), 1+mostInTurn)
	require.Equal(t, volumeFiles, night(stopClean+`e2fsck -fp disk; tune2fs -U random disk; `+mountAgain, trusting), "another volume is not trusted")
}

// Only reading the file can show this edit: see journal/bugs/N34a-edit-of-an-unmounted-disk.md.
// The round goes on when the flag is dropped.
func TestR28_AnEditThatLeavesNoTraceIsSavedWithin30Nights(t *testing.T) {
	t.Parallel()
	m := newMachine(t, e2e.StartCluster(t), newExt4+fillSrv)
	m.night("m/srv", "m/srv", trusting)
	script := stopClean
	for file := 1; file <= volumeFiles; file++ {
		script += spoil("disk", file)
	}
	m.sh(script + mountAgain)
	m.OK(append(m.backup("m/srv"), trusting)...)
	for range 28 {
		m.OK(m.backup("m/srv")...)
	}
	require.LessOrEqual(t, m.night("m/srv", "m/srv"), mostInTurn)
	require.Zero(t, m.night("m/srv", "m/srv"))
}

func TestI8_AnEditOfAnUnmountedDiskIsSavedAtOnce(t *testing.T) {
	t.Parallel()
	m := newMachine(t, e2e.StartCluster(t), newExt4+fillSrv)
	m.night("m/srv", "m/srv")
	for i, stop := range []string{stopClean, cutPower} {
		m.sh(stop + spoil("disk", 7+i) + mountAgain)
		require.Equal(t, volumeFiles, m.night("m/srv", "m/srv"))
	}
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
