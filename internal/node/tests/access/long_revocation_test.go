package access_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// locks.md: "Each cell keeps a hash-chained trail at each site, and copies it to the other site within about a second."
// An entry that just fits in a command here would not fit in the one that copies it.
func TestALongNameDoesNotStopTheTrailBeingCopied(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		id := o.Save(nodetest.Text("data"), client.BackupOptions{Source: "db"})
		admin := o.As(vault.Identity{Name: "admin", Roles: vault.RoleAdmin})
		for _, length := range []int{300, 100 << 10, rsm.MaxCommandBytes - 120} {
			_, err := admin.Revoke(o.Ctx, strings.Repeat("x", length))
			require.ErrorIs(o, err, client.Invalid)
		}
		for _, name := range nodetest.SiteNames {
			nodetest.Restores(o.T, o.Cluster.Client(name), id, []byte("text"))
		}
		time.Sleep(5 * time.Second)

		trails, err := o.VerifyAudit(o.Ctx, nil)
		require.NoError(o, err)
		status, err := o.Status(o.Ctx)
		require.NoError(o, err)
		for _, trail := range trails {
			require.Zero(o, trail.Uncopied, "entries of %s that the other site lacks; status is healthy: %t", trail.Site, status.Healthy)
		}
	})
}
