package approvals

import (
	"testing"
	"testing/synctest"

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

func TestKnownBug_Y3_OneMachineFillsANewClusterWithLockedData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.NewClusterOf(t, nodetest.Shape{Capacity: 4 << 20})
		defer cluster.Close()
		o := office{T: t, Client: cluster.Client(""), Cluster: cluster, Ctx: t.Context()}
		require.NoError(o, o.WaitHealthy(o.Ctx, nodetest.Patience))
		backUp := func(source string, seed uint64, bytes int) error {
			options := client.BackupOptions{Source: source, Lock: client.Span{Years: 7}}
			return errOf(o.As(nodetest.MachineNamed(source)).Backup(o.Ctx, nodetest.Noise(seed, bytes), options))
		}
		var err error
		for seed := uint64(1); err == nil; seed++ {
			err = backUp("greedy", seed, 2<<20)
		}
		require.ErrorIs(o, err, client.Full)
		knowntest.Expect(t, backUp("modest", 0, 2<<20) == nil, "by default no machine can take all the room for seven years")
	})
}
