package backups

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/client/cache"
)

func TestI4a_TheSubvolumesThatAReceivedSnapshotLacksAreNamed(t *testing.T) {
	t.Parallel()
	m := newMachine(t, e2e.StartCluster(t), newBtrfs+`cd m; echo 1 >srv/file; btrfs subvolume create srv/db; echo 2 >srv/db/data
		mkdir srv/deep; btrfs subvolume create srv/deep/mail; btrfs subvolume snapshot -r srv srv/yesterday
		btrfs subvolume snapshot -r srv snap; mkdir copies; btrfs send -f sent snap; btrfs receive -f sent copies
		sleep 0.1; btrfs subvolume create srv/later; mkdir srv/plain`)
	backup := append(m.backup("m/copies/snap"), m.asSrv())
	received := m.Run(backup...)
	require.Equal(t, 7, received.Code, received.Stderr)
	require.Contains(t, received.Stderr, "/srv/db")
	require.Contains(t, received.Stderr, "/srv/deep/mail")
	m.OK(append(backup, "--exclude", "db", "--exclude", "mail/")...)
	m.OK(append(backup, "--one-file-system")...)
	require.Contains(t, m.names(7, append(m.backup("m/snap"), m.asSrv())...), "/srv/db")
}

func TestI4a_ASubvolumeIsNamedThoughAFolderAboveItHasBeenRenamed(t *testing.T) {
	t.Parallel()
	m := newMachine(t, e2e.StartCluster(t), newBtrfs+`cd m; echo 1 >srv/file; mkdir srv/deep; btrfs subvolume create srv/deep/mail
		btrfs subvolume snapshot -r srv snap; mkdir copies; btrfs send -f sent snap; btrfs receive -f sent copies; mkdir srv/new; mv srv/deep srv/new/renamed
		sleep 0.1; btrfs subvolume create srv/new/later; ln -s .. srv/new/loop`)
	backup := append(m.backup("m/copies/snap"), m.asSrv())
	require.Contains(t, m.names(7, backup...), "/srv/new/renamed/mail")
	for _, flag := range []string{"--exclude=mail", "--exclude=renamed/", "--exclude=**/mail/*", "--one-file-system"} {
		m.OK(append(backup, flag)...)
	}
}

func TestI6a_AFileOnACommandsInputIsNotSavedCutShort(t *testing.T) {
	t.Parallel()
	const half = 64 << 10
	c, path, whole := e2e.StartCluster(t), t.TempDir()+"/dump", e2e.RandomBytes(1, 2*half)
	e2e.WriteFile(t, path, whole)
	// The filter is given the file's path, so that it can cut the file between two of its reads.
	saveThrough := func(filter string) (code int) {
		dump, err := os.Open(path)
		require.NoError(t, err)
		defer dump.Close()
		backup := c.Command("backup", "--source", "db", "--stdin-name", "dump", "--", "sh", "-c", filter, path)
		backup.Stdin = dump
		said, err := backup.CombinedOutput()
		code = backup.ProcessState.ExitCode()
		require.Contains(t, []int{0, 1}, code, "%v: %s", err, said)
		return code
	}
	require.Zero(t, saveThrough(`head -c 64K; cat`))

	require.Zero(t, saveThrough(`head -c 64K; chmod 600 "$0"; cat`))
	require.Equal(t, 1, saveThrough(`touch -r "$0" "$0.time"; head -c 64K; echo 1<>"$0"; touch -r "$0.time" "$0"; cat`))
	require.Equal(t, 1, saveThrough(`head -c 64K; : >"$0"; cat`))
	require.Equal(t, string(whole), c.OK("cat", "latest", "dump", "--source", "db"))
	require.Len(t, c.List(), 2)
}

func TestI6a_AnInputThatNobodyWritesFailsNoCommand(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	c.Shell(`cd ` + t.TempDir() + `; head -c 5001 /dev/urandom >disk; exec 7>>disk
		lockvault backup --source s --stdin-name word -- echo word 0>>disk
		dd iflag=direct bs=1M <disk >/dev/null || exit 0 # this file system lacks it
		lockvault backup --source s --stdin-name disk -- dd iflag=direct bs=1M <disk`)
}

func TestF150_ACheckCanFailASnapshot(t *testing.T) {
	t.Parallel()
	m := newMachine(t, e2e.StartCluster(t), newBtrfs+`echo 1 >m/srv/file`)
	c, err := client.Open(m.Config, client.Options{Cache: cache.Folder{Path: t.TempDir()}})
	require.NoError(t, err)
	defer c.Close()
	input := client.Snapshot(m.dir + "/m/srv").Checked(func() error { return os.ErrClosed })
	_, err = c.Backup(t.Context(), input, client.BackupOptions{Source: "checked"})
	require.ErrorContains(t, err, os.ErrClosed.Error())
	require.Empty(t, m.List())
}
