package shapes_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestAnOldClientsBackupIsRefusedOnlyIfItBeganAfterTheUpgrade(t *testing.T) {
	atLevel2 := func(m *site.Map) { m.Settings.FormatLevel = uint32(vault.WideLevel) }
	nodetest.WithSteeredMap(t, 1, atLevel2, func(t *testing.T, s *nodetest.Steered) {
		h, done := nodetest.Office{T: t, Client: s.Client(""), Cluster: s.Cluster, Ctx: t.Context()}.ByHand(nodetest.MachineNamed("ward"))
		defer done()
		commit := func(switches *api.Switches) error {
			_, err := h.Commit(&api.Manifest{
				Paths: [][]byte{[]byte("/srv")}, Coverage: &api.Coverage{Volumes: new(api.Volumes), Switches: switches},
			}, nodetest.FileOf("srv", 0))
			return err
		}
		h.Begin()
		_, err := s.Client("").FinishUpgrade(t.Context())
		require.NoError(t, err)
		time.Sleep(nodetest.SettleTime)
		require.NoError(t, commit(nil))

		h.Begin()
		err = commit(nil)
		require.ErrorIs(t, err, client.Failed)
		require.ErrorContains(t, err, "upgrade this client")
		h.Begin()
		require.NoError(t, commit(new(api.Switches)))
		require.Len(t, nodetest.Collect(t, s.Client("").List(t.Context(), "ward")), 2)
	})
}
