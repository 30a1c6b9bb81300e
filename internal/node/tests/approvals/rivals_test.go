package approvals

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// The first run marks the approval, and its try fails. The second takes the approval over. Then the first tries again.
func TestN74_ARunThatHasLostItsApprovalCannotTakeItBack(t *testing.T) {
	steered(t, func(o office, s *nodetest.Steered) {
		admin, alice := person(o, "root", client.RoleAdmin), person(o, "alice", client.RoleCompliance)
		grant := client.Grant{Name: "bob", Roles: client.RoleRestore}
		approve(alice, issue(admin, grant))

		firstHasIt, secondHasIt, firstEnded := make(chan struct{}), make(chan struct{}), make(chan struct{})
		var acts atomic.Int32
		s.Steer(func(call *nodetest.HeldCall) error {
			if call.Method != "enrol.log" {
				return call.Send()
			}
			switch acts.Add(1) {
			case 1:
				close(firstHasIt)
				<-secondHasIt
				return vault.Errorf(vault.Unavailable, "the registry is restarting")
			case 2:
				close(secondHasIt)
				return call.Until(firstEnded)
			}
			return call.Send()
		})
		var first error
		go func() {
			first = issue(admin, grant)
			close(firstEnded)
		}()
		<-firstHasIt
		second := issue(admin, grant)
		<-firstEnded

		require.ErrorContains(o, first, "taken over its approval")
		require.NoError(o, second)
		listed, err := o.Credentials(o.Ctx, "bob")
		require.NoError(o, err)
		require.Len(o, listed, 1)
		waiting(o, issue(admin, grant))
	})
}
