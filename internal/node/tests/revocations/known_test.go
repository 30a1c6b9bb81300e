package revocations_test

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestKnownBug_CH11_AnOpenBackupGivesWhatItHasFetchedJustAfterARevocation(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		laptop := c.Issue("laptop", client.RoleSource)[nodetest.East]
		saved, err := laptop.Backup(c.Ctx, nodetest.Text("notes"), client.BackupOptions{Source: "laptop"})
		require.NoError(t, err)
		mounted := laptop.OpenFS(c.Ctx, saved.ID, client.ReadOptions{})
		defer mounted.Close()
		_, err = fs.ReadFile(mounted, "notes")
		require.NoError(t, err)
		require.NoError(t, c.Revoke("east"))
		_, err = fs.ReadFile(mounted, "notes")
		knowntest.Expect(t, err != nil, "a mount gives no bytes once its credential is revoked")
	})
}
