package twin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestR18_NoSuchBackupStandsThoughTheUploadCommitsLater(t *testing.T) {
	simulate(t, func(r *rig) {
		u := r.begin(east, laptop())
		erasure := newRequest(u.ID(), 0)
		require.Equal(r, vault.NotFound, r.send(west, catalog.Action_ERASE, erasure))
		_, err := r.at(east).Commit(r.Context(), u, commitOf(manyRefs(1)))
		require.NoError(r, err)
		require.Equal(r, vault.NotFound, r.send(west, catalog.Action_ERASE, erasure))
		require.Equal(r, committed, r.states(u.ID()))
	})
}

func TestNoRequestTakesTheIDUnderWhichACommitsLockIsRecorded(t *testing.T) {
	simulate(t, func(r *rig) {
		u := r.begin(east, laptop())
		erasure := newRequest(u.ID(), 0)
		erasure.Ticket.Request = u.Id
		require.Equal(r, vault.Invalid, r.send(west, catalog.Action_ERASE, erasure))
	})
}

func TestR18_WorkKeepsItsTicketFreshButRevivesNone(t *testing.T) {
	simulate(t, func(r *rig) {
		home, erasure := r.at(east), newRequest(r.backup(east, laptop()), 0)
		erasure.Ticket = view(home, func(state rsm.Reader) *api.Ticket { return home.TicketFor(state, erasure.Ticket.Request) })
		kept := home.KeepFresh(r.Context(), erasure.Ticket)
		time.Sleep(2 * requests.TicketLife)
		late := home.KeepFresh(r.Context(), erasure.Ticket)
		time.Sleep(requests.TicketLife)
		erasure.Ticket = late()
		require.Equal(r, vault.Stale, r.deliver(west, catalog.Action_ERASE, erasure))
		erasure.Ticket = kept()
		require.Zero(r, r.deliver(west, catalog.Action_ERASE, erasure))
	})
}
