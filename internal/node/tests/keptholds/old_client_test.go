package keptholds_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// The release names no placing, like those of 0.6.0.
func TestF220_AnOldClientsReleaseThatArrivesLateEndsNoLaterHold(t *testing.T) {
	var erased error
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		kind, id, officer := nodetest.HoldKinds["source"], c.Save("east", "records"), c.Client("east")
		require.NoError(t, kind.Place(c.Ctx, officer, id))
		healed, released := make(chan struct{}), make(chan error, 1)
		hand, done := nodetest.Office{T: t, Client: officer, Cluster: c.Cluster, Ctx: c.Ctx}.ByHand(vault.Identity{Name: "olga", Roles: vault.RoleCompliance})
		defer done()
		route := hand.Route.At(nodetest.East).With(remote.RetryPolicy{Patience: time.Minute, OnceReached: remote.ElectionPatience})
		nodetest.Split(c.At(nodetest.East), c.At(nodetest.West))
		go func() {
			released <- route.Change(c.Ctx, remote.Judge{}, func(to wire.Caller, ticket *api.Ticket) error {
				<-healed
				_, err := api.HoldSources.Call(c.Ctx, to, &api.SourceHoldChange{Sources: "records*", Name: "court", Reason: "settled", Release: true, Ticket: ticket})
				return err
			})
		}()
		time.Sleep(time.Second)
		placed := kind.Place(c.Ctx, c.Client("east"), id)
		c.Heal()
		close(healed)
		t.Log("the release:", <-released)
		require.ErrorIs(t, placed, client.OneSite)
		erased = c.Erase(id)
	})
	require.ErrorIs(t, erased, client.Locked, "a hold outlasts a release that began before it")
}

func TestF220_AReleaseOfABackupsHoldMustNameIt(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		id, officer := c.Save("east", "records"), c.Client("east")
		_, err := officer.Hold(c.Ctx, id, "court", "an order")
		require.NoError(t, err)
		hand, done := nodetest.Office{T: t, Client: officer, Cluster: c.Cluster, Ctx: c.Ctx}.ByHand(vault.Identity{Name: "olga", Roles: vault.RoleCompliance})
		defer done()
		var reply *api.ChangeReply
		require.NoError(t, hand.Route.Change(c.Ctx, remote.Judge{Site: id.Home()}, func(to wire.Caller, ticket *api.Ticket) (err error) {
			reply, err = api.Release.Call(c.Ctx, to, &api.ChangeRequest{Backup: id[:], Hold: "court", Reason: "settled", Ticket: ticket})
			return err
		}))
		require.Contains(t, reply.Reason, "had not seen the hold")
		require.ErrorIs(t, c.Erase(id), client.Locked)
	})
}
