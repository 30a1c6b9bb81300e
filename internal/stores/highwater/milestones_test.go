package highwater

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

func TestR16_TheLastErasuresAndOneCommitOutlastALossOfPower(t *testing.T) {
	disk := disktest.New()
	m := open(t, disk)
	var ids []vault.BackupID
	for i := range MaxErasures + 2 {
		ids = append(ids, vault.BackupID{byte(i), byte(i >> 8)})
	}
	require.NoError(t, m.RaiseCommit(Commit{Backup: ids[0], Committed: 1}))
	require.NoError(t, m.NameErasures(ids[:2]))
	require.NoError(t, m.RaiseCommit(Commit{Backup: ids[1], Committed: 2}))
	require.NoError(t, m.NameErasures(ids[2:]))
	require.NoError(t, m.NameErasures(ids[5:7]))
	var want []Milestone
	for _, id := range ids[2:] {
		want = append(want, Milestone{Backup: id, Erased: true})
	}
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	m = open(t, disk)
	require.ElementsMatch(t, append(want, Milestone{Backup: ids[1]}), m.Milestones())

	require.NoError(t, m.Reset(Level{Era: 3}))
	require.NoError(t, m.KeepMilestones(func(one Milestone) bool { return one.Backup == ids[2] }))
	require.Equal(t, []Milestone{{ids[2], 3, true}}, open(t, disk.CrashClone(vfs.CrashCloneCfg{})).Milestones())
}

func TestR16_MilestonesThatCannotBeReadProveNothing(t *testing.T) {
	disk := disktest.New()
	m := open(t, disk)
	require.NoError(t, m.NameErasures([]vault.BackupID{{1}}))
	raw, err := m.Annex(milestonesAnnex)
	require.NoError(t, err)
	for _, content := range [][]byte{nil, raw[:9:9], append([]byte{milestonesVersion + 1}, raw[1:]...)} {
		require.NoError(t, m.SetAnnex(milestonesAnnex, content))
		require.Empty(t, open(t, disk.CrashClone(vfs.CrashCloneCfg{})).Milestones())
	}
}

func TestR16_ALateRequestNamesNoEarlierCommit(t *testing.T) {
	disk := disktest.New()
	require.NoError(t, open(t, disk).RaiseCommit(Commit{Backup: vault.BackupID{9}, Committed: 9}))
	m := open(t, disk)
	require.NoError(t, m.RaiseCommit(Commit{Backup: vault.BackupID{8}, Committed: 8}))
	require.Equal(t, []Milestone{{Backup: vault.BackupID{9}}}, m.Milestones())

	// The history that counted nine is given up.
	m = open(t, disk)
	require.NoError(t, m.Reset(Level{Committed: 2}))
	require.NoError(t, m.KeepMilestones(func(Milestone) bool { return false }))
	require.NoError(t, m.RaiseCommit(Commit{Backup: vault.BackupID{3}, Committed: 3}))
	m = open(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	require.Equal(t, []Milestone{{Backup: vault.BackupID{3}}}, m.Milestones())
	require.EqualValues(t, 3, m.Value().Committed)
}

func TestAMarkOfVersionThreeKeepsItsLevelAndTheCommitInItsAnnex(t *testing.T) {
	disk, level := disktest.New(), Level{Removed: 7, Committed: 9, Packs: 4, Founded: true, Protected: [2]uint64{5, 6}, Era: 2}
	named := []Milestone{{vault.BackupID{1}, 2, true}, {vault.BackupID{2}, 2, false}}
	m, raw := open(t, disk), level.Append([]byte{3})
	for _, at := range []int{9, 26, 58} {
		raw = slices.Insert(raw, at, binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(raw[:at]))...)
	}
	_, err := m.file.WriteAt(raw, 0)
	require.NoError(t, err)
	raw, err = binary.Append([]byte{1}, binary.BigEndian, named)
	require.NoError(t, err)
	require.NoError(t, m.SetAnnex(milestonesAnnex, raw))
	for range 2 {
		m = open(t, disk)
		require.Equal(t, level, m.Value())
		require.Equal(t, named, m.Milestones())
	}
	require.NoError(t, m.RaiseCommit(Commit{Backup: vault.BackupID{3}, Era: 2, Committed: 10}))
	require.Equal(t, []Milestone{named[0], {vault.BackupID{3}, 2, false}}, open(t, disk).Milestones())
}

// stuckRenames is a disk on which no file is replaced until release is closed.
type stuckRenames struct {
	vfs.FS
	release chan struct{}
}

func (s stuckRenames) Rename(from, to string) error {
	<-s.release
	return s.FS.Rename(from, to)
}

func TestACommitDoesNotWaitForTheNamingOfErasures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := stuckRenames{disktest.New(), make(chan struct{})}
		m, named := open(t, disk), make(chan error)
		go func() { named <- m.NameErasures([]vault.BackupID{{1}}) }()
		synctest.Wait()
		require.NoError(t, m.RaiseCommit(Commit{Backup: vault.BackupID{2}, Committed: 2}))
		close(disk.release)
		require.NoError(t, <-named)
		require.Len(t, m.Milestones(), 2)
	})
}
