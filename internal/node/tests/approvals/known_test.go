package approvals

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestKnownBug_Y2_ACopyOfTheSecretsOutlastsEveryRevocation(t *testing.T) {
	nodetest.InOffice(t, func(o office) {
		person(o, "alice", client.RoleCompliance)
		id, thief := save(o, "db"), fromSecrets(o, "thief", vault.RoleRestore)
		require.NoError(o, thief.Register(o.Ctx))
		require.NoError(o, errOf(o.Revoke(o.Ctx, "thief")))
		require.ErrorIs(o, read(thief, id), client.Denied)
		knowntest.Expect(o.T, read(fromSecrets(o, "alias", vault.RoleRestore), id) != nil, "whoever has copied the secrets can be shut out")
	})
}
