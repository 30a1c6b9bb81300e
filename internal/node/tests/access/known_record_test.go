//go:build unix

package access_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestKnownBug_A4_WholeMachinesGoBackAndTheTwinNeverHeardOfARevocation(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, east, admin, id := t.Context(), s.Site(0), s.Client("east"), s.Save("east", "web")
		issued, err := admin.Issue(ctx, []client.Grant{{Name: "web", Roles: client.RoleSource, Recovery: time.Hour}})
		require.NoError(t, err)
		images := s.CopyDisks(east)
		s.Halt(s.Site(1))
		_, err = admin.RevokeRecovery(ctx, "web")
		require.NoError(t, err)
		s.PutBack(east, images)
		s.BootAndSettle(east)
		holder, err := client.New(issued[0], client.Options{Site: "east", Cache: client.NoCache{}, Network: &s.Network})
		require.NoError(t, err)
		defer holder.Close()
		knowntest.Expect(t, holder.WriteTar(ctx, io.Discard, id, client.ReadOptions{}, nil) != nil, "a revoked recovery credential restores nothing")
	})
}

func TestKnownBug_A25_ASiteThatIsReplacedEndsAGoodRecoveryCredential(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		read := recoverer(t, s, "web", time.Hour)
		time.Sleep(time.Minute)
		require.NoError(t, read())
		s.ReplaceEast(&client.Reshaping{Lost: true, WholeSite: true})
		knowntest.Expect(t, read() == nil, "a recovery credential works for its stated life")
	})
}
