package away_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestH1_TwoOfficersHoldsOfOneNameBothStand(t *testing.T) {
	eachHold(t, 1, func(t *testing.T, c twoSites, kind holdKind, at vault.Site, id client.BackupID) {
		alice, bob := c.issue("alice", client.RoleCompliance), c.issue("bob", client.RoleCompliance)
		c.cut()
		require.ErrorIs(t, kind.place(c.ctx, alice[at], id), client.OneSite)
		require.ErrorIs(t, kind.place(c.ctx, alice[at], id), client.OneSite, "a repeat")
		taken := kind.place(c.ctx, bob[at], id)
		require.ErrorIs(t, kind.place(c.ctx, bob[at.Other()], id), client.OneSite)
		nodetest.Join(c.at(east), c.at(west))
		require.ErrorIs(t, kind.release(c.ctx, alice[at], id), client.Denied)
		require.ErrorIs(t, kind.release(c.ctx, bob[at], id), client.Denied)
		require.ErrorIs(t, taken, client.Failed, "her hold must not pass for his")
		c.Healthy()
		require.Equal(t, []string{"court", "court"}, c.holdsOn("", id))

		waiting, err := alice[at].Approvals(c.ctx)
		require.NoError(t, err)
		for _, request := range waiting {
			if request.RequestedBy == "bob" {
				_, err = alice[at].Approve(c.ctx, request.ID)
				require.NoError(t, err)
			}
		}
		require.NoError(t, kind.release(c.ctx, bob[at], id))
		require.NoError(t, c.erase(id))
	})
}

func TestH1_AReleaseThatOutlastsACutEndsNoLaterHold(t *testing.T) {
	for _, cancelled := range []bool{false, true} {
		t.Run(fmt.Sprint("cancelled ", cancelled), func(t *testing.T) {
			withSites(t, 1, func(t *testing.T, c twoSites) {
				kind, id, officer := holdKinds["backup"], c.Save("east", "records"), c.Client("east")
				require.NoError(t, kind.place(c.ctx, officer, id))
				c.cutAtTheDecision(false)
				released := make(chan error, 1)
				go func() { released <- kind.release(c.ctx, officer, id) }()
				time.Sleep(4 * time.Second)
				_, err := c.Client("east").Hold(c.ctx, id, "court", "the second order")
				require.ErrorIs(t, err, client.OneSite)
				if c.Steer(nil); cancelled {
					c.cancelDecisionsOn(3) // the commit, the hold, and then the release's first try
				}
				c.heal()
				require.NoError(t, <-released)
				time.Sleep(nodetest.SettleTime)
				listing, err := officer.Describe(c.ctx, id)
				require.NoError(t, err)
				require.Len(t, listing.Holds, 1)
				require.Equal(t, "the second order", listing.Holds[0].Reason)
				require.ErrorIs(t, c.erase(id), client.Locked)
			})
		})
	}
}

// cancelDecisionsOn withdraws the intents of one number, as a leader does with one that has waited too long.
func (c twoSites) cancelDecisionsOn(sequence uint64) {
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
	withSites(t, 1, func(t *testing.T, c twoSites) {
		id := c.Save("east", "records")
		c.cut()
		_, err := c.Client("east").Hold(c.ctx, id, api.ObjectHold, "order 7")
		require.ErrorIs(t, err, client.Invalid)
	})
}

func TestH8_AllTheHoldsOnSourcesThatTwoSitesTakeAloneFit(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		const limit = 256
		source, reason := strings.Repeat("s", catalog.MaxNameBytes), strings.Repeat("r", catalog.MaxReasonBytes)
		name := func(i int) string { return fmt.Sprintf("%0*d", catalog.MaxNameBytes, i) }
		c.Save("east", source)
		c.cut()
		for at, siteName := range nodetest.SiteNames {
			officer := c.Client(siteName)
			for i := range limit {
				_, err := officer.HoldSources(c.ctx, source, name(at*limit+i), reason)
				require.ErrorIs(t, err, client.OneSite)
			}
			_, err := officer.HoldSources(c.ctx, source, "one more", reason)
			require.ErrorContains(t, err, "which is the limit")
		}
		c.heal()
		left, err := c.Client("").ReleaseSources(c.ctx, source, name(limit), "settled")
		require.NoError(t, err)
		require.Len(t, left, 2*limit-1)
	})
}

func TestH8_AHoldThatWasTakenAloneCanBeReleasedFromAFullBackup(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		kind, id, officer := holdKinds["backup"], c.Save("east", "records"), c.Client("east")
		for i := range catalog.MaxHolds - 1 {
			_, err := officer.Hold(c.ctx, id, fmt.Sprint("case-", i), "order")
			require.NoError(t, err)
		}
		c.cut()
		require.ErrorIs(t, kind.place(c.ctx, c.Client("west"), id), client.OneSite)
		_, err := officer.Hold(c.ctx, id, "last", "order")
		require.ErrorIs(t, err, client.OneSite)
		c.heal()
		time.Sleep(nodetest.SettleTime)
		require.Len(t, c.holdsOn("", id), catalog.MaxHolds+1)
		require.NoError(t, kind.release(c.ctx, officer, id))
	})
}
