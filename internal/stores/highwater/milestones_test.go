package highwater

import (
	"testing"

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
	require.NoError(t, m.NameCommit(ids[0]))
	require.NoError(t, m.NameErasures(ids[:2]))
	require.NoError(t, m.NameCommit(ids[1]))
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
	require.NoError(t, m.NameCommit(vault.BackupID{1}))
	raw, err := m.Annex(milestonesAnnex)
	require.NoError(t, err)
	for _, content := range [][]byte{nil, raw[:9:9], append([]byte{milestonesVersion + 1}, raw[1:]...)} {
		require.NoError(t, m.SetAnnex(milestonesAnnex, content))
		require.Empty(t, open(t, disk.CrashClone(vfs.CrashCloneCfg{})).Milestones())
	}
}
