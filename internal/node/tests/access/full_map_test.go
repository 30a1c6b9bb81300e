package access_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/cases"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// credentials.md: "Up to 20,000 revocations are held at once". retention.md: "A cluster holds up to 64 policies of up to 64 patterns each".
// All of these are in the map, which must fit in one command.
func TestPoliciesAndQuotasLeaveRoomForARevocationAndAHold(t *testing.T) {
	const policies = 64
	nodetest.InOffice(t, func(o nodetest.Office) {
		o.Save(nodetest.Text("data"), client.BackupOptions{Source: "db"})
		admin := o.As(vault.Identity{Name: "leaver", Roles: vault.RoleAdmin})
		for i := range policies {
			rules := &client.PolicyRules{Zone: "UTC", Within: int64(time.Hour), Tiers: []*client.PolicyTier{{}, {}, {}, {}}}
			for j := range 64 {
				rules.Sources = append(rules.Sources, fmt.Sprintf("%03d%s", j, strings.Repeat("x", 252)))
			}
			seen, err := admin.Policies(o.Ctx)
			require.NoError(o, err)
			_, err = admin.SetPolicy(o.Ctx, seen, fmt.Sprint(i), rules)
			require.NoError(o, err)
		}
		require.NoError(o, admin.SetQuota(o.Ctx, client.Quota{Sources: strings.Repeat("y", 250), Bytes: 1 << 40}))
		require.NoError(o, admin.Register(o.Ctx))
		_, err := o.Revoke(o.Ctx, "leaver")
		assert.NoError(o, err, "revoke")
		_, err = o.HoldSources(o.Ctx, "db", "court-order", "Order of 4 May")
		assert.NoError(o, err, "hold")
	})
}

// Two histories that meet keep all that each has.
func TestTwoOfTheLargestMapsFitInACommand(t *testing.T) {
	name := strings.Repeat("x", catalog.MaxNameBytes)
	rules := &policy.Rules{Zone: name, Sources: slices.Repeat([]string{name}, 64)}
	holds := &cases.HoldList{Holds: slices.Repeat([]*api.Hold{{Name: name, Sources: name, PlacedBy: name, Reason: strings.Repeat("x", catalog.MaxReasonBytes)}}, 256)}
	m := &site.Map{
		Policies:    &policy.Set{Policies: slices.Repeat([]*policy.Policy{{Name: name, Rules: rules, Pending: &policy.Pending{Rules: rules, By: name}}}, policy.MaxPolicies)},
		Quotas:      slices.Repeat([]*site.Quota{{Sources: name, Bytes: 1 << 60}}, 1024),
		Credentials: &site.Credentials{Revoked: slices.Repeat([]*site.Revocation{{Serial: site.NameKey(name), Until: 1 << 40, Before: 1 << 50}}, 20_000)},
		Nodes:       slices.Repeat([]*site.Node{{Name: name[:60], Address: name[:60], Rack: name[:60]}}, 2000),
		SealedHolds: make([]byte, holds.SizeVT()),
	}
	require.Less(t, 2*m.SizeVT(), rsm.Settings.MaxCommand()-rsm.MaxCommandBytes/2, "with room for its events")
}
