package revocations_test

import (
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestKnownBug_Z17_AnS3KeyOutlivesARevocationAtOneSite(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		key, err := c.Issue("ana", client.RoleAdmin)[nodetest.East].IssueS3Key(c.Ctx, "ana's", "db-*")
		require.NoError(t, err)
		c.StopSite(nodetest.West)
		east := c.Client("east")
		_, err = east.Revoke(c.Ctx, "ana")
		require.ErrorIs(t, err, client.OneSite)
		time.Sleep(nodetest.SettleTime)
		session, err := east.ObjectStore().Open(c.Ctx, key.AccessKey, "db-1")
		require.NoError(t, err)
		knowntest.Expect(t, session == nil, "the S3 keys that a credential has issued end with it")
	})
}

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
