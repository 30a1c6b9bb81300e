package restore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Each that stayed would leave less room for the folders in use, until every call had to open all of its way again.
func TestAFolderThatWasHeldOpenLeavesThePool(t *testing.T) {
	top, _, err := openPath(t.TempDir())
	require.NoError(t, err)
	defer top.closeTop()
	require.NoError(t, top.mkdir("d"))
	folder, err := top.openFolder("d")
	require.NoError(t, err)
	folder, err = folder.steady()
	require.NoError(t, err)
	require.NoError(t, folder.close())
	require.Zero(t, top.pool.open.Len())
}

func TestFewerFilesWaitForTheirSyncUnderALowLimit(t *testing.T) {
	top, _, err := openPath(t.TempDir())
	require.NoError(t, err)
	defer top.closeTop()
	j := &job{fileLimit: 256}
	for range syncGroup {
		file, err := top.createFile("f", true)
		require.NoError(t, err)
		require.NoError(t, j.finishWith(file))
		require.Less(t, len(j.unsynced)*(maxSyncs+1), j.fileLimit/4)
	}
	require.NoError(t, j.awaitSyncs())
}
