package changes_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR15_NoNameOfABackupCallsItsUnfinishedErasureComplete(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, admin, down := t.Context(), s.Client("west"), s.Site(0)[:3]
		earlier, id := s.Save("east", "records"), s.Save("east", "records")
		s.Save("east", "other")
		s.Halt(down)
		time.Sleep(nodetest.SettleTime)
		_, err := admin.Erase(ctx, id)
		require.ErrorIs(t, err, client.Unknown)

		again, err := admin.Resolve(ctx, id.String()[:8], "records")
		require.NoError(t, err)
		require.Equal(t, id, again)
		_, err = admin.Newest(ctx, client.NewestOptions{Source: "records", ToErase: true})
		require.ErrorIs(t, err, client.Unavailable)
		_, err = admin.Newest(ctx, client.NewestOptions{Source: "other", ToErase: true})
		require.NoError(t, err)

		s.Boot(down)
		s.Healthy()
		_, err = admin.Erase(ctx, id)
		require.ErrorIs(t, err, client.NotFound)
		newest, err := admin.Newest(ctx, client.NewestOptions{Source: "records", ToErase: true})
		require.NoError(t, err)
		require.Equal(t, earlier, newest.ID)

		cfg, err := s.Secrets.Client(vault.Identity{Name: "other", Roles: vault.RoleSource, Source: "other"})
		require.NoError(t, err)
		stranger, err := client.New(cfg, client.Options{Cache: client.NoCache{}, Network: &s.Network})
		require.NoError(t, err)
		defer stranger.Close()
		_, err = stranger.Resolve(ctx, id.String()[:8], "")
		require.ErrorIs(t, err, client.NotFound, "a source learns no other's ID")
	})
}
