package approvals

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestF184_ARepeatWaitsForTheMarksThatItsFirstTryMissed(t *testing.T) {
	t.Parallel()
	steered(t, func(o office, s *nodetest.Steered) {
		admin, alice := person(o, "root", client.RoleAdmin), person(o, "alice", client.RoleCompliance)
		require.NoError(o, errOf(o.IssueS3Key(o.Ctx, "stolen", "db-*")))
		approve(alice, issue(admin, reader))
		s.Steer(func(call *nodetest.HeldCall) error {
			if call.Method == "rebuild.raise" {
				return vault.Errorf(vault.Unavailable, "refused by the test")
			}
			return call.Send()
		})
		assert.ErrorIs(o, issue(admin, reader), client.Unavailable, "old disks would let the approval serve again")
		require.ErrorIs(o, admin.RevokeS3Key(o.Ctx, "stolen"), client.Unknown)
		require.ErrorIs(o, admin.RevokeS3Key(o.Ctx, "stolen"), client.Unavailable, "old disks would bring the key back")
		s.Steer(nil)
		require.NoError(o, issue(admin, reader))
		require.ErrorIs(o, admin.RevokeS3Key(o.Ctx, "stolen"), client.NotFound)
	})
}

func TestF187_AnInvitationIsApprovedOnlyForAsLongAsWasAsked(t *testing.T) {
	t.Parallel()
	nodetest.InOffice(t, func(o office) {
		admin, alice := person(o, "root", client.RoleAdmin), person(o, "alice", client.RoleCompliance)
		invite := func(valid time.Duration) error { return errOf(admin.Invite(o.Ctx, []client.Grant{reader}, valid)) }
		approve(alice, invite(time.Hour))
		waiting(o, invite(300*24*time.Hour))
		require.NoError(o, invite(time.Hour))
	})
}

func TestF188_NobodyTakesAnOfficersNameAlone(t *testing.T) {
	t.Parallel()
	nodetest.InOffice(t, func(o office) {
		admin, alice := person(o, "root", client.RoleAdmin), person(o, "alice", client.RoleCompliance|client.RoleAdmin)
		for _, role := range []client.Roles{client.RoleAdmin, client.RoleAuditor} {
			grant := client.Grant{Name: "alice", Roles: role}
			approve(alice, issue(admin, grant))
			require.NoError(o, issue(admin, grant))
			require.NoError(o, issue(alice, grant), "it is her own")
		}
	})
}
