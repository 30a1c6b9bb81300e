package backups

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func TestI10_APreallocatedFileKeepsItsHardLinkAndIsEqualToItself(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	inFolder := "cd " + t.TempDir() + "; "
	c.Shell(inFolder + `mkdir srv; fallocate -l 100M srv/a; head -c 100000 /dev/urandom 1<>srv/a; ln srv/a srv/z; sync srv/a
		lockvault backup srv --source db 3>>srv/a
		lockvault backup srv --source db --reread`)
	saved := c.List()
	require.NotContains(t, c.OK("diff", saved[0].ID, saved[1].ID, "--json"), `"modified"`)
	c.Shell(inFolder + "lockvault restore " + saved[0].ID + " back; test back/a -ef back/z")
}
