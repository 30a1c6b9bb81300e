package backups

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/tools/bench/realnight"
)

// A volume in these tests has a folder m/srv with the files 1 to 90. At most mostInTurn have their turn in one night.
const (
	volumeFiles, volumeFileBytes, mostInTurn = 90, 16 << 10, 9

	fillSrv  = `for i in $(seq 90); do head -c 16K /dev/urandom >m/srv/$i; done; sleep 0.1; `
	newBtrfs = `truncate -s 300M disk; mkfs.btrfs -q disk; mkdir m; mount -o loop disk m; btrfs subvolume create m/srv
		mkdir m/out; ln -s m/out out; ` // only btrfs takes all of its own flags back
	newExt4 = `truncate -s 64M disk; mkfs.ext4 -q -b 4096 -I 256 disk; mkdir m; mount -o loop disk m; mkdir m/srv; `
	newXFS  = `truncate -s 320M disk; mkfs.xfs -q disk; mkdir m; mount -o loop disk m; mkdir m/srv; `
)

// night makes a backup, checks it against a folder, and returns how many files' worth of bytes it read.
func (m machine) night(equal, path string, flags ...string) int {
	m.t.Helper()
	var saved e2e.Saved
	m.JSON(&saved, append(m.backup(path), flags...)...)
	m.sh(`rm -rf out/restored`)
	m.OK("restore", saved.ID, m.dir+"/out/restored")
	require.Equal(m.t, e2e.DescribeTree(m.t, m.dir+"/"+equal), e2e.DescribeTree(m.t, m.dir+"/out/restored"))
	return int(saved.ReadBytes / volumeFileBytes)
}

func (m machine) asSrv() string { return "--as=" + m.dir + "/m/srv" }

func TestR28_Snapshots(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	for name, test := range map[string]func(*testing.T, *e2e.Cluster){
		"many generations on btrfs":         btrfsGenerations,
		"other bytes under the same stamps": btrfsHiddenWrite,
		"of a block device":                 blockSnapshots,
		"the live name":                     liveName,
		"what is missing":                   snapshotGaps,
		"removal":                           snapshotRemoval,
		"usage":                             snapshotUsage,
	} {
		t.Run(name, func(t *testing.T) { test(t, c) })
	}
}

// editTwice changes up to four files.
func (m machine) editTwice(random *rand.Rand) {
	edits := []string{
		`head -c 16K /dev/urandom >$a`,
		`touch -r $a ../times; head -c 99 /dev/urandom | dd of=$a conv=notrunc status=none; touch -r ../times $a`,
		`mv $a x; mv $b $a; mv x $b`,
		`cp -p --reflink=auto $b $a`,
		`fallocate --punch-hole -l 8K $a`,
		`chmod 600 $a`,
	}
	for range 2 {
		pair := random.Perm(volumeFiles)
		m.sh(fmt.Sprintf(`cd m/srv; a=%d b=%d; %s`, pair[0]+1, pair[1]+1, edits[random.IntN(len(edits))]))
	}
}

// The next backup must then find what changed since an earlier one.
func TestR28_SnapshotsRestoreAsTheyWereAfterFailedAndExpiredParents(t *testing.T) {
	t.Parallel()
	m := newMachine(t, e2e.StartCluster(t, "--max-skew", "2s", "--upload-timeout", "10s"), newBtrfs+fillSrv)
	m.night("m/srv", "m/srv", "--snapshot")
	random, snapshot := rand.New(rand.NewPCG(38, 3)), append(m.backup("m/srv"), "--snapshot")
	for night := range 6 {
		m.editTwice(random)
		if night < 2 {
			var saved e2e.Saved
			m.JSON(&saved, append(snapshot, "--keep", "1s")...)
			e2e.Eventually(t, "the expiry", func() bool {
				m.OK("gc", "--wait")
				return m.Run("ls", saved.ID).Code == 4
			})
		} else {
			m.sh(`head -c 8M /dev/urandom >m/srv/large`)
			slow := m.Command(append(snapshot, "--limit-rate", "1KiB")...)
			require.NoError(t, slow.Start())
			e2e.Eventually(t, "the snapshot", func() bool { return m.snapshots() == 1 })
			require.NoError(t, slow.Process.Kill())
			require.Error(t, slow.Wait())
			e2e.Eventually(t, "its removal", func() bool { return m.snapshots() == 0 })
			m.sh(`rm m/srv/large`)
		}
		m.editTwice(random)
		m.sh(`sleep 0.05`) // stamps that are as new as the backup prove nothing
		require.LessOrEqual(t, m.night("m/srv", "m/srv", "--snapshot"), 4+4+mostInTurn, "night %d", night)
	}
}

// snapshots counts those that backups have taken.
func (m machine) snapshots() int {
	return len(must(filepath.Glob(m.dir + "/m/.lockvault-snapshot-*/files")))
}

func btrfsGenerations(t *testing.T, c *e2e.Cluster) {
	m := newMachine(t, c, newBtrfs+`touch m/srv/1 m/srv/2; chattr +C m/srv/1 m/srv/2; `+fillSrv)
	require.Equal(t, volumeFiles, m.night("m/srv", "m/srv", "--snapshot"))
	random := rand.New(rand.NewPCG(38, 1))
	for night := range 40 {
		m.editTwice(random)
		// Tonight's edits, last night's if its backup is erased, and the two files that are overwritten in place.
		read, most := 0, 4+4+2+mostInTurn
		if night%9 == 8 {
			saved := m.List("--source", m.source())
			m.OK("erase", saved[len(saved)-1].ID, "--yes")
		}
		if night%7 == 6 {
			m.sh(`umount m; ` + patiently(`mount -o loop disk m`))
		}
		switch m.sh(`sleep 0.05`); random.IntN(3) {
		case 0:
			read = m.night("m/srv", "m/srv", "--snapshot")
		case 1:
			read = m.night("m/srv", "m/srv")
		case 2:
			m.sh(`btrfs subvolume snapshot -r m/srv m/snap`)
			read = m.night("m/snap", "m/snap", m.asSrv())
			m.sh(`btrfs subvolume delete m/snap`)
		}
		require.LessOrEqual(t, read, most, "night %d", night)
	}

	// A snapshot of another subvolume is read whole, though it has the same inodes and stamps.
	m.sh(`btrfs subvolume snapshot m/srv m/clone; btrfs subvolume snapshot -r m/clone m/snap`)
	read := m.night("m/snap", "m/snap", m.asSrv())
	require.Equal(t, m.night("m/snap", "m/snap", m.asSrv(), "--reread"), read) // some files have holes by now
}

// A write sets the times as it begins, so one that is under way at a snapshot leaves other bytes under the same stamps.
// A defragmentation does the same to the extents, and can be had at will.
func btrfsHiddenWrite(t *testing.T, c *e2e.Cluster) {
	m := newMachine(t, c, newBtrfs+fillSrv)
	m.night("m/srv", "m/srv", "--snapshot")
	total := 0
	for range 30 {
		read := m.night("m/srv", "m/srv", "--snapshot")
		require.LessOrEqual(t, read, mostInTurn)
		total += read
	}
	require.Equal(t, volumeFiles, total, "each file has one turn in 30 nights")
	require.LessOrEqual(t, m.night("m/srv", "m/srv"), mostInTurn, "the subvolume has not changed since its snapshot")

	const stamps = `stat -c '%i %s %y %z' m/srv/*`
	before := m.sh(stamps)
	m.sh(`btrfs subvolume snapshot -r m/srv m/older; btrfs filesystem defragment -czlib m/srv/*`)
	require.Equal(t, before, m.sh(stamps))
	require.Equal(t, volumeFiles, m.night("m/srv", "m/srv", "--snapshot"))
	require.Equal(t, volumeFiles, m.night("m/older", "m/older", m.asSrv()), "its extents are older than the parent's")
}

func blockSnapshots(t *testing.T, c *e2e.Cluster) {
	for options, volume := range map[string]string{"ro": newExt4, "ro,nouuid": newXFS} {
		t.Run(options, func(t *testing.T) {
			m := newMachine(t, c, volume+fillSrv+`mkdir snap`)
			take := `! mountpoint -q snap || umount snap; rm -f copy; fsfreeze -f m; cp disk copy || :; fsfreeze -u m
				loop=$(losetup -f --show copy); mount -o ` + options + ` $loop snap; losetup -d $loop; `
			night := func(script string) int {
				m.sh(script)
				return m.night("snap/srv", "snap/srv", m.asSrv())
			}
			require.Equal(t, volumeFiles, night(take))
			require.LessOrEqual(t, night(take), mostInTurn)
			require.LessOrEqual(t, night(`date >m/srv/5; `+take+`echo later >m/srv/5`), mostInTurn)
			require.LessOrEqual(t, night(take), mostInTurn)
			require.Zero(t, m.night("m/srv", "m/srv"))
			if volume != newExt4 {
				return
			}
			// This snapshot was taken in the middle of a write: it has the file's final stamps, but not its final bytes.
			night(`head -c 16K /dev/urandom >m/srv/7; ` + take + `umount snap; ` + spoil("copy", 7) + `cp copy half; mount -o ro,loop half snap`)
			require.NotEqual(t, m.sh(`cksum <m/srv/7`), m.sh(`cksum <snap/srv/7`))
			night(take)
		})
	}
}

// spoil changes a file's bytes on an ext4 disk that is not mounted, and nothing else.
func spoil(disk string, file int) string {
	return fmt.Sprintf(`head -c 4K /dev/urandom | dd of=%[1]s bs=4K seek=$(debugfs -R 'bmap /srv/%d 0' %[1]s) conv=notrunc; `, disk, file)
}

func liveName(t *testing.T, c *e2e.Cluster) {
	m := newMachine(t, c, newBtrfs+`cd m/srv; mkdir patients tmp share ../../elsewhere; echo 1 >patients/1; echo 2 >tmp/2
		btrfs subvolume create nested; echo 3 >nested/3; mount --bind ../../elsewhere share; echo 4 >share/4
		btrfs subvolume snapshot -r . monday`)
	srv := m.dir + "/m/srv"
	backup := append(m.backup("m/srv"), "--snapshot", "--exclude", srv+"/tmp")
	notes := m.names(7, backup...)
	require.Contains(t, notes, "unreadable: "+srv+"/nested:")
	require.Contains(t, notes, "unreadable: "+srv+"/share:")
	require.Contains(t, notes, "skipped: "+srv+"/monday:")
	require.NotContains(t, m.OK("ls", "latest", "--source", m.source()), "tmp")
	require.Contains(t, m.OK("list", "--source", m.source()), srv+"  (incomplete)")

	for range 2 { // a rollback spares what the snapshot lacks, whether that was an error or not
		m.sh(`echo spoilt >m/srv/patients/1; echo 5 >m/srv/patients/5`)
		m.names(0, m.restore("m/srv", "--delete")...)
		require.Equal(t, "1 2 3 4 1", m.sh(`cd m/srv; cat patients/* tmp/* nested/* share/* monday/patients/*`))
		m.names(0, append(backup, "--one-file-system")...)
	}
	m.OK("case", "open", "DPO-1", "--sources", m.source(), "--path", srv+"/patients/1")
	opened := m.OK("case", "show", "DPO-1")
	require.NotContains(t, opened, "lookalike")
	for _, saved := range m.List("--source", m.source()) {
		require.Contains(t, opened, saved.ID)
	}
}

func snapshotGaps(t *testing.T, c *e2e.Cluster) {
	m := newMachine(t, c, newBtrfs+`date >m/srv/1; btrfs subvolume create m/srv/db; date >m/srv/db/2
		btrfs subvolume snapshot -r m/srv/db m/srv/old; btrfs subvolume snapshot -r m/srv m/snap
		mkdir point; date >point/stray; mount --bind m/snap point`)
	assert.Contains(t, m.Run(append(m.backup("point"), "--as=/no/such/srv")...).Stderr, "unreadable: /no/such/srv/db:")
	assert.Contains(t, m.names(7, append(m.backup("point"), m.asSrv())...), "unreadable: "+m.dir+"/m/srv/old:")
	m.sh(`umount point`)
	assert.Contains(t, m.names(1, append(m.backup("point"), m.asSrv())...), "nothing is mounted")
}

func snapshotRemoval(t *testing.T, c *e2e.Cluster) {
	m := newMachine(t, c, newBtrfs+fillSrv)
	start := func() (pid int, wait func() error) {
		slow := m.Command(append(m.backup("m/srv"), "--snapshot", "--limit-rate", "1KiB", "--source", "slow")...)
		slow.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		m.sh(`head -c 8M /dev/urandom >m/srv/large`)
		require.NoError(t, slow.Start())
		e2e.Eventually(t, "the snapshot", func() bool { return m.snapshots() == 1 })
		m.sh(`rm m/srv/large`)
		return slow.Process.Pid, slow.Wait
	}

	pid, wait := start()
	m.night("m/srv", "m/srv", "--snapshot")
	require.Equal(t, 1, m.snapshots(), "one that is in use is left alone")
	require.Contains(t, m.names(0, append(m.backup("m"), "--source", "whole")...), "it is a snapshot")
	require.NoError(t, unix.Kill(-pid, unix.SIGKILL))
	require.Error(t, wait())
	e2e.Eventually(t, "its removal", func() bool { return m.sh(`ls -A m`) == "out srv" })

	pid, wait = start()
	keeper := must(strconv.Atoi(m.sh(fmt.Sprint("pgrep -P ", pid))))
	require.NoError(t, unix.Kill(-keeper, unix.SIGKILL))
	require.NoError(t, unix.Kill(-pid, unix.SIGKILL))
	require.Error(t, wait())
	m.sh(`flock m/.lockvault-snapshot-* true`)
	require.Equal(t, 1, m.snapshots())
	m.night("m/srv", "m/srv", "--snapshot")
	require.Equal(t, "out srv", m.sh(`ls -A m`))
}

// These need no root.
func snapshotUsage(t *testing.T, c *e2e.Cluster) {
	c = c.In(t)
	copied, live := e2e.MakeTree(t, 1, 3, 100), "/no/such/place"
	for _, flags := range []string{"--as=", "--as=/a --snapshot", "--snapshot " + copied, "--as=" + copied + "/empty"} {
		c.Fails(2, append([]string{"backup", copied, "--source", "usage"}, strings.Fields(flags)...)...)
	}
	c.Fails(4, "backup", live, "--source", "usage", "--snapshot")
	c.Fails(4, "backup", live, "--source", "usage", "--as", copied)
	require.Contains(t, c.Fails(1, "backup", "/dev", "--source", "usage", "--snapshot"), "cannot take a snapshot")
	require.Empty(t, c.List("--source", "usage"))

	c.Restores(c.Backup(copied, "usage", "--as", live).ID, copied)
	require.NotContains(t, c.OK("backup", copied, "--as", live, "--exclude", live+"/dir1", "--dry-run"), "dir1")
	id := c.Backup(copied+"/dir0/file0", "usage-file", "--as", live+"/chart").ID
	require.Equal(t, string(must(os.ReadFile(copied+"/dir0/file0"))), c.OK("cat", id, live+"/chart"))
}

func TestTheRealNightReadsLittleWithSnapshotsAndBitmaps(t *testing.T) {
	t.Parallel()
	e2e.TakeSeat(t)
	m := newMachine(t, &e2e.Cluster{User: e2e.NewUser(t, "")}, `command -v qemu-nbd; `+newBtrfs)
	short := e2e.ShortTempDir(t) + "/m"
	require.NoError(t, os.Symlink(m.dir+"/m", short))
	var result realnight.Result
	m.WithNoLimit().JSON(&result, "bench", "night", "--real", "--on-disk", short, "--scale", "0.005", "--nights", "3", "--chunk-size", "8KiB")
	last := result.Nights[2]
	require.Less(t, last.ReadBytes, last.LogicalBytes/2, "the images and dumps alone are three quarters")
	require.Equal(t, "out srv", m.sh(`ls -A m`))
}
