package keptholds_test

import (
	"bytes"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestH1_TwoOfficersHoldsOfOneNameBothStand(t *testing.T) {
	nodetest.EachHold(t, 1, func(t *testing.T, c nodetest.TwoSites, kind nodetest.HoldKind, at vault.Site, id client.BackupID) {
		alice, bob := c.Issue("alice", client.RoleCompliance), c.Issue("bob", client.RoleCompliance)
		c.Cut()
		require.ErrorIs(t, kind.Place(c.Ctx, alice[at], id), client.OneSite)
		require.ErrorIs(t, kind.Place(c.Ctx, alice[at], id), client.OneSite, "a repeat")
		taken := kind.Place(c.Ctx, bob[at], id)
		require.ErrorIs(t, kind.Place(c.Ctx, bob[at.Other()], id), client.OneSite)
		nodetest.Join(c.At(nodetest.East), c.At(nodetest.West))
		require.ErrorIs(t, kind.Release(c.Ctx, alice[at], id), client.Denied)
		require.ErrorIs(t, kind.Release(c.Ctx, bob[at], id), client.Denied)
		outcome, holds := client.Failed, []string{"court", "court"}
		if kind.OnSources { // hers may have been released at the other site
			outcome, holds = client.OneSite, append(holds, "court")
		}
		require.ErrorIs(t, taken, outcome)
		c.Healthy()
		require.Equal(t, holds, c.HoldsOn("", id), "her hold must not pass for his")

		waiting, err := alice[at].Approvals(c.Ctx)
		require.NoError(t, err)
		for _, request := range waiting {
			if request.RequestedBy == "bob" {
				_, err = alice[at].Approve(c.Ctx, request.ID)
				require.NoError(t, err)
			}
		}
		require.NoError(t, kind.Release(c.Ctx, bob[at], id))
		require.NoError(t, c.Erase(id))
	})
}

func TestH1_AReleaseThatOutlastsACutEndsNoLaterHold(t *testing.T) {
	for _, cancelled := range []bool{false, true} {
		t.Run(fmt.Sprint("cancelled ", cancelled), func(t *testing.T) {
			nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
				kind, id, officer := nodetest.HoldKinds["backup"], c.Save("east", "records"), c.Client("east")
				require.NoError(t, kind.Place(c.Ctx, officer, id))
				c.CutAtTheDecision(false)
				released := make(chan error, 1)
				go func() { released <- kind.Release(c.Ctx, officer, id) }()
				time.Sleep(4 * time.Second)
				_, err := c.Client("east").Hold(c.Ctx, id, "court", "the second order")
				require.ErrorIs(t, err, client.OneSite)
				if c.Steer(nil); cancelled {
					cancelDecisionsOn(c, 3) // the commit, the hold, and then the release's first try
				}
				c.Heal()
				require.NoError(t, <-released)
				time.Sleep(nodetest.SettleTime)
				listing, err := officer.Describe(c.Ctx, id)
				require.NoError(t, err)
				require.Len(t, listing.Holds, 1)
				require.Equal(t, "the second order", listing.Holds[0].Reason)
				require.ErrorIs(t, c.Erase(id), client.Locked)
			})
		})
	}
}

func TestF59_AReleaseThatWaitsOutACutEndsNoHoldPlacedMeanwhile(t *testing.T) {
	for _, site := range nodetest.SiteNames {
		t.Run(site, func(t *testing.T) {
			nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
				kind, id, officer := nodetest.HoldKinds["backup"], c.Save("east", "records"), c.Client("east")
				require.NoError(t, kind.Place(c.Ctx, officer, id))
				c.Cut()
				released := make(chan error, 1)
				go func() { released <- kind.Release(c.Ctx, officer, id) }()
				time.Sleep(time.Second)
				require.ErrorIs(t, kind.Place(c.Ctx, c.Client(site), id), client.OneSite)
				require.Empty(t, released, "the premise fails: the release has given up")
				c.Heal()
				require.ErrorIs(t, <-released, client.Unavailable)
				require.ErrorIs(t, c.Erase(id), client.Locked)
				require.NoError(t, kind.Release(c.Ctx, officer, id))
				require.NoError(t, c.Erase(id))
			})
		})
	}
}

// cancelDecisionsOn withdraws the intents of one number, as a leader does with one that has waited too long.
func cancelDecisionsOn(c nodetest.TwoSites, sequence uint64) {
	c.Steer(func(call *nodetest.HeldCall) error {
		command, _ := call.Request.(*catalog.Command)
		for _, part := range command.GetBatch().GetCommands() {
			if part.GetDecide().GetIntent().GetSequence() == sequence {
				part.GetDecide().Cancel = true
			}
		}
		return call.Send()
	})
}

func TestH9_OneSiteRefusesTheNameThatS3KeysCanLift(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		id := c.Save("east", "records")
		c.Cut()
		_, err := c.Client("east").Hold(c.Ctx, id, api.ObjectHold, "order 7")
		require.ErrorIs(t, err, client.Invalid)
	})
}

func TestH8_AllTheHoldsOnSourcesThatTwoSitesTakeAloneFit(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		const limit = 256
		source, reason := strings.Repeat("s", catalog.MaxNameBytes), strings.Repeat("r", catalog.MaxReasonBytes)
		name := func(i int) string { return fmt.Sprintf("%0*d", catalog.MaxNameBytes, i) }
		c.Save("east", source)
		c.Cut()
		for at, siteName := range nodetest.SiteNames {
			officer := c.Client(siteName)
			for i := range limit {
				_, err := officer.HoldSources(c.Ctx, source, name(at*limit+i), reason)
				require.ErrorIs(t, err, client.OneSite)
			}
			_, err := officer.HoldSources(c.Ctx, source, "one more", reason)
			require.ErrorContains(t, err, "which is the limit")
		}
		c.Heal()
		left, err := c.Client("").ReleaseSources(c.Ctx, source, name(limit), "settled")
		require.NoError(t, err)
		require.Len(t, left, 2*limit-1)
	})
}

func TestH8_AHoldThatWasTakenAloneCanBeReleasedFromAFullBackup(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		kind, id, officer := nodetest.HoldKinds["backup"], c.Save("east", "records"), c.Client("east")
		for i := range catalog.MaxHolds - 1 {
			_, err := officer.Hold(c.Ctx, id, fmt.Sprint("case-", i), "order")
			require.NoError(t, err)
		}
		c.Cut()
		require.ErrorIs(t, kind.Place(c.Ctx, c.Client("west"), id), client.OneSite)
		_, err := officer.Hold(c.Ctx, id, "last", "order")
		require.ErrorIs(t, err, client.OneSite)
		c.Heal()
		time.Sleep(nodetest.SettleTime)
		require.Len(t, c.HoldsOn("", id), catalog.MaxHolds+1)
		require.NoError(t, kind.Release(c.Ctx, officer, id))
	})
}

// The release is held up on its way, so the node that serves it knows nothing of the cut, like one that it has moved to.
func TestF220_AReleaseEndsNoHoldThatWasPlacedSinceItBegan(t *testing.T) {
	nodetest.EachHold(t, 1, func(t *testing.T, c nodetest.TwoSites, kind nodetest.HoldKind, at vault.Site, id client.BackupID) {
		requireOvertaken(t, c, c.Client("east"), kind, at, id)
	})
}

func TestF220_SoItIsWithAMapFromBeforeTheUpgrade(t *testing.T) {
	beforeUpgrade := func(m *site.Map) { m.Settings.FormatLevel = uint32(vault.GuardLevel - 1) }
	nodetest.WithSteeredMap(t, 1, beforeUpgrade, func(t *testing.T, s *nodetest.Steered) {
		c := nodetest.TwoSites{Steered: s, Ctx: t.Context()}
		c.Must(c.Client("").FinishUpgrade(c.Ctx))
		requireOvertaken(t, c, c.Client("east"), nodetest.HoldKinds["backup"], nodetest.West, c.Save("east", "records"))
	})
}

func requireOvertaken(t *testing.T, c nodetest.TwoSites, officer *client.Client, kind nodetest.HoldKind, at vault.Site, id client.BackupID) {
	require.NoError(t, kind.Place(c.Ctx, officer, id))
	healed, released := make(chan struct{}), make(chan error, 1)
	var first atomic.Pointer[api.TicketRequest]
	c.Steer(func(call *nodetest.HeldCall) error {
		if asked, ok := call.Request.(*api.TicketRequest); ok {
			first.CompareAndSwap(nil, asked.CloneVT())
			if bytes.Equal(asked.Request, first.Load().Request) {
				return call.Until(healed)
			}
		}
		return call.Send()
	})
	go func() { released <- kind.Release(c.Ctx, officer, id) }()
	time.Sleep(time.Second)
	c.Cut()
	placed := kind.Place(c.Ctx, c.Client(nodetest.SiteNames[at]), id)
	require.Empty(t, released, "the premise fails: the release has ended")
	c.Heal()
	close(healed)
	require.ErrorIs(t, placed, client.OneSite)
	require.ErrorIs(t, <-released, client.Unavailable)
	require.ErrorIs(t, c.Erase(id), client.Locked)
	require.NoError(t, kind.Release(c.Ctx, officer, id))
	require.NoError(t, c.Erase(id))
}
