//go:build unix

package casework_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func saveLabelled(t *testing.T, c *client.Client) client.BackupID {
	saved, err := c.Backup(t.Context(), nodetest.Rota(), client.BackupOptions{Source: "ward", Labels: map[string]string{"kind": "rota"}})
	require.NoError(t, err)
	return saved.ID
}

func TestABackupThatIsRedactedAfterItsRowWasListedStillHasLabels(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		id := saveLabelled(o.T, o.Client)
		_, _, err := o.Redact(o.Ctx, id, []string{"notes"})
		require.NoError(o, err)
		reader, done := o.ByHand(nodetest.MachineNamed("ward"))
		defer done()
		reply, err := api.GetDetails.Call(o.Ctx, reader.Route, &api.DetailsRequest{Backups: [][]byte{id[:]}})
		require.NoError(o, err)
		require.Equal(o, map[string]string{"kind": "rota"}, reply.Details[0].GetManifest().GetLabels())
	})
}

func TestLabelsComeFromTheSiteThatCanReadTheKey(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		saveLabelled(t, s.Client(""))
		for _, options := range []client.ListOptions{{Labels: []string{"kind=rota"}}, {Details: true}} {
			var first sync.Once
			var unable vault.Site
			s.Steer(func(h *nodetest.HeldCall) error {
				if h.Method == "keys.fetch" {
					if first.Do(func() { unable = h.From.Config.Self().SiteID() }); h.FromSite(unable) {
						return vault.Unavailable
					}
				}
				return h.Send()
			})
			listed := nodetest.Collect(t, s.Client("").Backups(t.Context(), options))
			require.Len(t, listed, 1)
			require.NotNil(t, listed[0].Details)
		}
	})
}
