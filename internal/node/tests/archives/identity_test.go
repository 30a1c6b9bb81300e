package archives

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestAR5_TheImportOfAHeldSourceIsNoCredentialAndNoOfficer(t *testing.T) {
	inOffice(t, func(o office) {
		o.Save(nodetest.Rota(), from("ward"))
		require.NoError(o, errOf(o.HoldSources(o.Ctx, "ward", "court", "order 7")))
		dir, _ := o.written("jan", false)
		o.elsewhere(func(there office) {
			there.as("pc-1", vault.RoleSource)
			admin := there.as("ada", vault.RoleAdmin|vault.RoleSource)
			admin.imported(dir)
			time.Sleep(nodetest.SettleTime) // a node records its callers by the way

			plan, err := there.PlanRotation(o.Ctx, nil)
			require.NoError(o, err)
			require.Equal(o, 1, plan.Machines)
			require.Zero(o, there.Actions()["officer"])
			first := []client.Grant{{Name: "olga", Roles: vault.RoleCompliance}}
			require.NoError(o, errOf(admin.Invite(o.Ctx, first, time.Hour)), "the first officer needs no approval")
		})
	})
}
