//go:build unix

package locks

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func TestQ5_NoErasureGoesByTheStartOfAnIDWhileASiteIsSilent(t *testing.T) {
	t.Parallel()
	c, folder := e2e.StartCluster(t), t.TempDir()
	e2e.WriteFile(t, folder+"/chart", []byte("text"))
	id := c.Backup(folder, "ward").ID
	c.Dev("kill", "east")
	require.Contains(t, c.Fails(5, "erase", id[:8], "--yes"), "give the whole ID")
	require.Contains(t, c.Fails(5, "redact", id[:8], "--path", "chart", "--yes"), "give the whole ID")
	c.Restores(id[:8], folder)
}
