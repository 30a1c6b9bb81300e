package highwater

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

func erased(numbers ...byte) (all []Milestone) {
	for _, number := range numbers {
		all = append(all, Milestone{Backup: vault.BackupID{number}, Erased: true})
	}
	return all
}

func name(t *testing.T, m *Mark, numbers ...byte) {
	for _, number := range numbers {
		require.NoError(t, m.NameErasures([]vault.BackupID{{number}}))
	}
}

// tear spoils the middle of the annex that was written last.
func tear(t *testing.T, m *Mark) {
	file, err := m.fs.OpenReadWrite(m.fs.PathJoin(m.dir, pairAnnex(m.turn)), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("torn"), 4096)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestR16_ThePairTakesOverTheNamesOfErasuresAndOutlastsALossOfPower(t *testing.T) {
	disk := disktest.New()
	m := open(t, disk)
	name(t, m, 1)
	earlier, err := m.Annex(pairAnnex(1))
	require.NoError(t, err)
	require.Nil(t, earlier, "the level does not allow the pair yet")
	m.AllowPair()
	want := erased(1)
	for number := byte(2); number < 6; number++ {
		name(t, m, number)
		want = append(want, erased(number)...)
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		m = open(t, disk)
		require.Equal(t, want, m.Milestones())
	}
}

func TestR16_ATornWriteLosesNoErasureThatWasNamedBefore(t *testing.T) {
	disk := disktest.New()
	m := open(t, disk)
	name(t, m, 1)
	m.AllowPair()
	name(t, m, 2, 3)
	for range 2 {
		tear(t, m)
		m = open(t, disk)
		require.Equal(t, erased(1, 2), m.Milestones())
		name(t, m, 4)
	}
	require.Equal(t, erased(1, 2, 4), open(t, disk).Milestones())
}

func TestR16_ADroppedErasureDoesNotReturnWithTheOlderOfThePair(t *testing.T) {
	disk := disktest.New()
	m := open(t, disk)
	m.AllowPair()
	name(t, m, 1, 2, 3)
	require.NoError(t, m.KeepMilestones(func(one Milestone) bool { return one.Backup[0] == 3 }))
	tear(t, m)
	require.Equal(t, erased(3), open(t, disk).Milestones())
}

type noRenames struct{ vfs.FS }

func (noRenames) Rename(string, string) error {
	return vault.Errorf(vault.Failed, "a file was replaced")
}

func TestThePairNamesTheLastErasuresWithoutReplacingAFile(t *testing.T) {
	disk := disktest.New()
	m := open(t, noRenames{disk})
	m.AllowPair()
	for round := range byte(3) {
		ids := make([]vault.BackupID, MaxErasures-1)
		for i := range ids {
			ids[i] = vault.BackupID{round, byte(i)}
		}
		require.NoError(t, m.NameErasures(ids))
	}
	require.Len(t, m.Milestones(), MaxErasures)
	require.Equal(t, m.Milestones(), open(t, disk.CrashClone(vfs.CrashCloneCfg{})).Milestones())
}
