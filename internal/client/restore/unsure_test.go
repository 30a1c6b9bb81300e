//go:build linux

package restore_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

func TestDeleteNamesWhatStaysInOneOfSeveralPathsThatWasAMask(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	g.madeOf("/srv", "home", "var")
	write(t, dest, map[string]string{"home/ana/thesis": "", "home/lib/rows": "", "var/new": ""})
	id := g.save(asMount(folder("home", 0o755)), folder("home/lib", 0o755), folder("var", 0o755))
	told, err := g.rollBack(t, id, dest, client.RestoreOptions{Delete: true})
	require.ErrorContains(t, err, "may have hidden this")
	require.Equal(t, []string{"delete var/new", "miss home/ana", "miss home/lib/rows", "spare home/ana", "spare home/lib/rows"}, told)
	require.FileExists(t, dest+"/home/ana/thesis")
	require.FileExists(t, dest+"/home/lib/rows")

	_, err = g.rollBack(t, id, dest, client.RestoreOptions{Delete: true, ReadOptions: client.ReadOptions{Paths: []string{"home"}}})
	require.NoError(t, err)
	require.NoDirExists(t, dest+"/home/ana")
}

// linkedVolume returns a volume with a volume, a link and a new file. It rolls back to a link whose inode number is off by so much.
func linkedVolume(t *testing.T) (string, func(off uint64) error) {
	g, dest := newGateways(t), t.TempDir()
	mountSmall(t, dest)
	mountSmall(t, dest+"/v1")
	g.madeOf("/tank")
	write(t, dest, map[string]string{"new": ""})
	require.NoError(t, os.Symlink("v1", dest+"/current"))
	return dest, func(off uint64) error {
		top, link := asMount(folder("", 0o755)), folder("current", 0o777)
		top.Inode = statOf(t, dest).Ino
		link.Kind, link.Target, link.Inode = tree.Symlink, "v1", statOf(t, dest+"/current").Ino-off
		_, err := g.rollBack(t, g.saveUnder(top, link, asMount(folder("v1", 0o755))), dest, client.RestoreOptions{Delete: true})
		return err
	}
}

func TestKnownBug_C122AVolumeOfVolumesWithAReplacedLinkIsNotRolledBack(t *testing.T) {
	_, rollBack := linkedVolume(t)
	knowntest.Expect(t, rollBack(1) == nil, "a rollback works in the very mount that was backed up")
}

func TestDeleteKnowsAVolumeOfVolumesByItsLinksToo(t *testing.T) {
	dest, rollBack := linkedVolume(t)
	require.ErrorContains(t, rollBack(1), "may have hidden this")
	require.FileExists(t, dest+"/new")
	require.NoError(t, rollBack(0))
	require.NoFileExists(t, dest+"/new")
}
