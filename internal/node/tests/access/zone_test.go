//go:build unix

package access_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestAPolicyCannotHaveAZoneThatOnlySomeSystemsKnow(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		set := func(zone string) error {
			seen, err := o.Policies(o.Ctx)
			require.NoError(o, err)
			rules := &client.PolicyRules{Sources: []string{"*"}, Zone: zone, Within: int64(time.Hour), Tiers: []*client.PolicyTier{{}, {}, {}, {}}}
			_, err = o.SetPolicy(o.Ctx, seen, "p", rules)
			return err
		}
		// Each is a file on Debian, and unknown to a node that has no zone files.
		for _, zone := range []string{"posixrules", "Europe//London", "./UTC"} {
			require.ErrorIs(o, set(zone), client.Invalid, zone)
		}
		require.NoError(o, set("posix/Europe/London"))
	})
}
