package keptholds_test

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
			nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
				admin, survivor := c.Client(""), vault.Site(at)
				requireKeys := func(siteName string) {
					keys, err := c.Client(siteName).S3Keys(c.Ctx)
					require.NoError(t, err)
					require.Len(t, keys, 1)
					require.Equal(t, "successor", keys[0].Name)
				}
				_, err := admin.IssueS3Key(c.Ctx, "leaked", "*")
				require.NoError(t, err)
				rollBack := c.Snapshot(c.Machines)
				_, err = admin.IssueS3Key(c.Ctx, "successor", "*")
				require.NoError(t, err)
				require.NoError(t, admin.RevokeS3Key(c.Ctx, "leaked"))

				rollBack()
				c.BootAndSettle(c.At(survivor))
				_, err = admin.AcceptOld(c.Ctx, siteName, "the disks are lost")
				require.NoError(t, err)
				requireKeys(siteName)
				c.StartSite(survivor.Other())
				requireKeys(nodetest.SiteNames[survivor.Other()])
			})
		})
	}
}

func TestR16_ACellZeroThatStartsAfreshKeepsS3KeysAndRevocations(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		admin := c.Client("")
		_, err := admin.IssueS3Key(c.Ctx, "archive", "*")
		require.NoError(t, err)
		laptop := c.Issue("laptop", client.RoleSource)
		_, err = admin.Revoke(c.Ctx, "laptop")
		require.NoError(t, err)
		c.Halt(c.Machines)
		c.SwapData(c.Machines, nil)
		c.BootAndSettle(c.Machines)
		_, err = admin.StartAfresh(c.Ctx, "east", "the disks are lost")
		require.NoError(t, err)
		c.Healthy()
		require.ErrorIs(t, c.ListAs(laptop[nodetest.East]), client.Denied)
		keys, err := admin.S3Keys(c.Ctx)
		require.NoError(t, err)
		require.Len(t, keys, 1)
	})
}
