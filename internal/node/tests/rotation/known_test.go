package rotation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestKnownBug_AR4_ASiteOfFedImagesCarriesAnErasureAndAQuotaPastARotation(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		id := h.Save("east", "pc")
		fed := h.inACopy(func(*config.Cluster) {
			require.NoError(t, h.Erase(id))
			require.NoError(t, h.Client("").SetQuota(h.Ctx, client.Quota{Sources: "*", Bytes: 1}))
		})
		west := h.At(nodetest.West)
		h.PutBack(west, fed[len(fed)-len(west):])
		h.Boot(west)
		h.Healthy()
		time.Sleep(nodetest.SettleTime)

		officer := h.Client("east")
		quotas, err := officer.Quotas(h.Ctx)
		require.NoError(t, err)
		_, gone := officer.Describe(h.Ctx, id)
		t.Logf("%d quotas have crossed, and asking for the backup gives: %v", len(quotas), gone)
		knowntest.Expect(t, len(quotas) == 0 && gone == nil, "nothing that a replaced secret has done costs a backup")
	})
}

func TestKnownBug_AR11_AnArchiveThatAReplacedSecretHasSealedVerifiesOffline(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		genuine, forged := h.twoArchives()
		h.Must(genuine.Verify(h.Ctx, nil))
		_, err := forged.Verify(h.Ctx, nil)
		told := err != nil || forged.Cluster != genuine.Cluster
		knowntest.Expect(t, told, "a seal shows whether the master secret in force has made it")
	})
}

// The rig's secrets have no note of the first administrator, like those of a cluster that 0.8.0 has made.
// Its "admin" stands for the thief's.
func TestKnownBug_AR12_ASecondAdminOfAnOlderClusterOutlastsARotation(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		mole := h.enrolled(h.admin, machine("mole"))
		require.NoError(t, h.ListAs(mole))
		h.admin = h.forge(h.Secrets, vault.Identity{Name: "ops", Roles: vault.RoleAdmin})
		require.NoError(t, h.rotate(h.Ctx, client.RotateOptions{NoWait: true}))
		knowntest.Expect(t, h.ListAs(mole) != nil, "a rotation ends what a copy of the secrets file has issued")
	})
}
