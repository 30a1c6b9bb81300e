//go:build unix

package findings_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestCH11_ARestorerOfOneSourceRunsItsPartOfAPattern(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		for _, source := range []string{"web1", "web2"} {
			o.Save(nodetest.Rota(), client.BackupOptions{Source: source})
		}
		back := o.TempDir()
		plan := &client.RecoveryPlan{Steps: []client.RecoveryStep{{Sources: []string{"web*"}, To: back + "/{source}"}}}
		restorer := o.As(vault.Identity{Name: "olga", Roles: vault.RoleRestore, Source: "web1"})
		_, err := restorer.Recover(o.Ctx, plan, client.RecoverOptions{})
		require.NoError(o, err)
		require.FileExists(o, back+"/web1/rota")
		require.NoDirExists(o, back+"/web2")
	})
}
