//go:build unix

package sites

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

const exitOneSite = 9

func TestR24_ASiteIsAway(t *testing.T) {
	c := e2e.StartCluster(t)
	folder := e2e.MakeTree(t, 1, 20, 30<<10)
	first := c.Backup(folder, "records", "--park")
	c.OK("credential", "invite", "laptop")
	c.Dev("kill", "west")

	e2e.WriteFile(t, folder+"/new", e2e.RandomBytes(2, 100<<10))
	result := c.Run("backup", folder, "--source", "records", "--park", "--json")
	require.Equal(t, exitOneSite, result.Code, result.Stderr)
	var parked struct{ ID, State string }
	require.NoError(t, json.Unmarshal([]byte(result.Stdout), &parked))
	require.Equal(t, "parked", parked.State)
	const segment = "000000010000000000000001"
	c.Fails(exitOneSite, "backup", "--source", "wal", "--once", "--park", "--stdin-name", segment, "--", "echo", "log")

	require.Len(t, c.List(), 1)
	listed := c.List("--parked", "--source", "records")
	require.Len(t, listed, 1)
	require.Equal(t, parked.ID+" parked", listed[0].ID+" "+listed[0].State)
	c.Restores(parked.ID[:8], folder)
	c.Fails(5, "cat", "latest", segment, "--by-name", "--source", "wal")
	c.Fails(5, "wal-fetch", segment, "--source", "wal")
	require.Equal(t, "log\n", c.OK("wal-fetch", segment, "--source", "wal", "--parked"))
	require.Contains(t, c.Fails(5, "wal-fetch", "000000010000000000000002", "--source", "wal", "--parked"), "--one-site")
	c.Fails(4, "wal-fetch", "000000010000000000000002", "--source", "wal", "--parked", "--one-site")
	require.EqualValues(t, 2, c.Status().Sites[0].Parked)
	require.Contains(t, c.OK("report"), "Parked at one site")
	c.Fails(exitOneSite, "hold", parked.ID, "--name", "court", "--reason", "order 7")
	c.Fails(exitOneSite, "hold", "--source", "wal", "--name", "court", "--reason", "order 7")
	c.Fails(exitOneSite, "credential", "revoke", "laptop")

	c.Dev("start", "west")
	c.WaitHealthy()
	c.Fails(3, "erase", parked.ID, "--yes")
	require.Contains(t, c.OK("holds", "--site", "west"), "court")
	require.Contains(t, c.OK("credential", "list", "laptop", "--site", "west"), "revoked")
	require.Empty(t, c.List("--parked"))
	c.Dev("kill", "east")
	c.Restores("latest", folder, "--source", "records")
	require.Equal(t, first.ID, c.List()[0].ID)
}
