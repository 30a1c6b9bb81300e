//go:build unix

package access_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestACredentialForAPatternReachesTheSourcesThatMatchAndNoOthers(t *testing.T) {
	nodetest.WithSteered(t, 2, func(t *testing.T, s *nodetest.Steered) {
		ctx, admin := t.Context(), s.Client("")
		laptop, db := s.Save("east", "laptop-1"), s.Save("east", "db")
		s.Save("east", "laptop")
		grant := client.Grant{Name: "desk", Roles: client.RoleSource, Source: "laptop-*"}
		issued, err := admin.Issue(ctx, []client.Grant{grant})
		require.NoError(t, err)
		desk, err := client.New(issued[0], client.Options{Cache: client.NoCache{}, Network: &s.Network})
		require.NoError(t, err)
		defer desk.Close()

		require.Empty(t, desk.OwnSource())
		require.NoError(t, desk.WriteTar(ctx, io.Discard, laptop, client.ReadOptions{}, nil))
		require.ErrorIs(t, desk.WriteTar(ctx, io.Discard, db, client.ReadOptions{}, nil), client.Denied)
		_, err = desk.Backup(ctx, nodetest.Text("f"), client.BackupOptions{Source: "laptop-2"})
		require.NoError(t, err)
		_, err = desk.Backup(ctx, nodetest.Text("f"), client.BackupOptions{Source: "db"})
		require.ErrorIs(t, err, client.Denied)

		var listed []string
		for _, b := range nodetest.Collect(t, desk.List(ctx, "")) {
			listed = append(listed, b.Source)
		}
		require.ElementsMatch(t, []string{"laptop-1", "laptop-2"}, listed)
		require.Len(t, nodetest.Collect(t, desk.List(ctx, "laptop-1")), 1)
		_, err = desk.Describe(ctx, db)
		require.ErrorIs(t, err, client.NotFound)
		_, err = desk.Newest(ctx, client.NewestOptions{Source: "db"})
		require.ErrorIs(t, err, client.Denied)

		for _, source := range []string{"lap*top", "laptop-?", "laptop-1,db"} {
			_, err = admin.Issue(ctx, []client.Grant{{Name: "desk", Roles: client.RoleSource, Source: source}})
			require.ErrorIs(t, err, client.Invalid, "%s would reach nothing", source)
		}
		grant.Recovery = time.Hour
		_, err = admin.Issue(ctx, []client.Grant{grant})
		require.ErrorIs(t, err, client.Invalid, "a recovery credential is for one source")
	})
}
