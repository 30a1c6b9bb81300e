//go:build unix

package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/pki"
)

func TestF151_AnAgentRenewsItsCredential(t *testing.T) {
	t.Parallel()
	c, ends := e2e.StartCluster(t), time.Now().AddDate(0, 0, 9).Unix()
	aged := c.As(vault.Identity{Name: "pc", Serial: pki.NewSerial(), Roles: vault.RoleSource, Source: "pc", Expires: ends})
	startAgent(c, "pc", t.TempDir(), "--config", aged.Config)
	e2e.Eventually(t, "the renewal", func() bool {
		config, err := client.LoadConfig(aged.Config)
		require.NoError(t, err)
		self, err := config.Identity()
		require.NoError(t, err)
		return self.Expires > ends
	})
}
