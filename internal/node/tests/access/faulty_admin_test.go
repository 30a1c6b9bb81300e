package access_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestWhatNoHandlerChecksDoesNotReachTheMap(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		tier := new(client.PolicyTier)
		require.NoError(o, tier.UnmarshalVT(protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, 1<<20))))
		seen, err := o.Policies(o.Ctx)
		require.NoError(o, err)
		rules := &client.PolicyRules{Sources: []string{"*"}, Zone: "UTC", Within: int64(time.Hour), Tiers: []*client.PolicyTier{tier, {}, {}, {}}}
		_, err = o.SetPolicy(o.Ctx, seen, "padded", rules)
		require.ErrorContains(o, err, "does not know all of this request")
		set, err := o.Policies(o.Ctx)
		require.NoError(o, err)
		require.Empty(o, set.GetPolicies())

		padded := &site.Node{Id: uint32(len(o.Cluster.Machines) + 1), Name: "new", Address: "new:1", Rack: strings.Repeat("x", 1<<20)}
		_, err = o.Reshape(o.Ctx, &client.Reshaping{Add: []*site.Node{padded}})
		require.ErrorIs(o, err, client.Invalid)
	})
}

// A soft hyphen takes two bytes in a name, and six in an entry.
func TestNamesThatGrowWhenQuotedPushNoneOutOfTheTrail(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		var grants []client.Grant
		for i := range 1000 {
			grants = append(grants, client.Grant{Name: fmt.Sprintf("%03d%s", i, strings.Repeat("\u00ad", 126)), Roles: client.RoleSource})
		}
		grants[99].Name = "records-db"
		_, err := o.Invite(o.Ctx, grants, time.Hour)
		require.NoError(o, err)
		named, victim := 0, false
		for _, event := range nodetest.Collect(o.T, o.Audit(o.Ctx)) {
			named, victim = named+strings.Count(event.Detail, `" (`), victim || strings.Contains(event.Detail, "records-db")
		}
		require.True(o, victim)
		require.Equal(o, len(grants), named)
	})
}
