package approvals

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestF401_ResumingAnOfficerRevivesNoApproval(t *testing.T) {
	steered(t, func(o office, s *nodetest.Steered) {
		admin, alice := person(o, "root", client.RoleAdmin), person(o, "alice", client.RoleCompliance)
		bob := client.Grant{Name: "bob", Roles: client.RoleRestore}
		recovery := func() error {
			return issue(admin, client.Grant{Name: "spare", Roles: client.RoleSource, Source: "db", Recovery: time.Hour})
		}
		approve(alice, issue(admin, bob))
		away := func() {
			s.Halt(s.Site(1))
			time.Sleep(nodetest.SettleTime)
		}
		away()
		approve(alice, recovery())
		require.ErrorIs(o, errOf(admin.Revoke(o.Ctx, "alice")), client.OneSite)
		s.Boot(s.Site(1))
		s.Healthy()
		require.NoError(o, errOf(admin.Resume(o.Ctx, "alice")))

		approve(alice, issue(admin, bob))
		require.NoError(o, issue(admin, bob), "a new grant serves")
		away()
		approve(alice, recovery())
		require.NoError(o, recovery())
	})
}

func TestF402_AGrantUnderFastClocksEndsWhenTheyArePutRight(t *testing.T) {
	steered(t, func(o office, s *nodetest.Steered) {
		admin, alice := person(o, "root", client.RoleAdmin), person(o, "alice", client.RoleCompliance)
		bob := client.Grant{Name: "bob", Roles: client.RoleRestore}
		skew := func(days int) {
			s.Skew(slices.Concat(s.Site(0), s.Site(1)), time.Duration(days)*24*time.Hour)
			time.Sleep(nodetest.SettleTime)
		}
		skew(100)
		approve(alice, issue(admin, bob))
		skew(0)
		skew(20)
		approve(alice, issue(admin, bob))
		require.NoError(o, issue(admin, bob))
	})
}

func TestF386_AGrantAtEitherSiteServesThoughTheirClocksDiffer(t *testing.T) {
	steered(t, func(o office, s *nodetest.Steered) {
		admin := person(o, "root", client.RoleAdmin)
		person(o, "alice", client.RoleCompliance)
		made := 0
		for wrong := range nodetest.SiteNames {
			for _, by := range []time.Duration{48 * time.Hour, -48 * time.Hour, 0} {
				s.Skew(s.Site(wrong), by)
				time.Sleep(nodetest.SettleTime)
				for _, at := range nodetest.SiteNames {
					made++
					grant := client.Grant{Name: fmt.Sprint("bob", made), Roles: client.RoleRestore}
					require.NoError(o, errOf(s.Client(at).Approve(o.Ctx, waiting(o, issue(admin, grant)))))
					require.NoError(o, issue(admin, grant), "granted at %s, with site %d off by %v", at, wrong, by)
				}
			}
		}
	})
}
