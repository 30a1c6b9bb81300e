package browse

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func TestF129_AMountServesAParkedBackupByItsID(t *testing.T) {
	needFUSE(t)
	t.Parallel()
	c, dir := e2e.StartCluster(t), t.TempDir()
	c.Dev("kill", "west")
	c.Fails(9, "backup", "--park", "--stdin-name", "rows", "--source", "db", "--", "echo", "tuesday")
	serve(t, c.User, dir, "mount", dir)
	rows, err := os.ReadFile(dir + "/db/" + c.List("--parked")[0].ID + "/rows")
	require.NoError(t, err)
	require.Equal(t, "tuesday\n", string(rows))
	require.NoFileExists(t, dir+"/db/latest/rows")
}
