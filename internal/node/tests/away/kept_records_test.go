package away_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestF22_AcceptOldRevivesNoS3Key(t *testing.T) {
	for at, siteName := range nodetest.SiteNames {
		t.Run(siteName, func(t *testing.T) {
			withSites(t, 1, func(t *testing.T, c twoSites) {
				admin, survivor := c.Client(""), vault.Site(at)
				requireKeys := func(siteName string) {
					keys, err := c.Client(siteName).S3Keys(c.ctx)
					require.NoError(t, err)
					require.Len(t, keys, 1)
					require.Equal(t, "successor", keys[0].Name)
				}
				_, err := admin.IssueS3Key(c.ctx, "leaked", "*")
				require.NoError(t, err)
				rollBack := c.Snapshot(c.Machines)
				_, err = admin.IssueS3Key(c.ctx, "successor", "*")
				require.NoError(t, err)
				require.NoError(t, admin.RevokeS3Key(c.ctx, "leaked"))

				rollBack()
				c.BootAndSettle(c.at(survivor))
				_, err = admin.AcceptOld(c.ctx, siteName, "the disks are lost")
				require.NoError(t, err)
				requireKeys(siteName)
				c.start(survivor.Other())
				requireKeys(nodetest.SiteNames[survivor.Other()])
			})
		})
	}
}

func TestR16_ACellZeroThatStartsAfreshKeepsS3KeysAndRevocations(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		admin := c.Client("")
		_, err := admin.IssueS3Key(c.ctx, "archive", "*")
		require.NoError(t, err)
		laptop := c.issue("laptop", client.RoleSource)
		_, err = admin.Revoke(c.ctx, "laptop")
		require.NoError(t, err)
		c.Halt(c.Machines)
		c.SwapData(c.Machines, nil)
		c.BootAndSettle(c.Machines)
		_, err = admin.StartAfresh(c.ctx, "east", "the disks are lost")
		require.NoError(t, err)
		c.Healthy()
		require.ErrorIs(t, c.listAs(laptop[east]), client.Denied)
		keys, err := admin.S3Keys(c.ctx)
		require.NoError(t, err)
		require.Len(t, keys, 1)
	})
}
