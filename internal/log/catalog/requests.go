package catalog

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// The catalog lends its run time and its audit trail to the requests of all the cell's machines (R18).

// TicketValid reports whether a request could act under a ticket now.
func TicketValid(r rsm.Reader, t *api.Ticket) bool { return requests.Valid(r, t, Now(r).RunTime) }

// Fulfil is another machine's last step before it carries a request out: it marks the request as used,
// and records its events. It changes nothing for one that may not act, or that is a repeat. q may be nil.
func Fulfil(store rsm.Writer, at *rsm.Entry, q *requests.Request) (repeat bool, err error) {
	if repeat, err = q.Used(store); repeat || err != nil {
		return repeat, err
	}
	if err := q.Admit(store, Now(store).RunTime); err != nil {
		return false, err
	}
	q.Use(store)
	for _, event := range q.GetEvents() {
		(&machine{Writer: store, at: at}).record(event)
	}
	return false, nil
}

// intendUnder is intend for a client's request. One whose intent was cancelled may try again while it has a ticket.
func (m *machine) intendUnder(t *api.Ticket, id vault.BackupID, in *Intent) error {
	q := &requests.Request{Ticket: t}
	if _, err := q.Used(m); err != nil {
		return err
	}
	if err := q.Admit(m, int64(m.meta.runTime)); err != nil {
		return err
	}
	// The twin may have lost the copy's key since it stored it (R16). Earlier releases logged no tickets, and must replay as they did.
	if t != nil && in.wellFormed() {
		if in.Round = m.copyOf(in).GetRound(); in.Copy != nil {
			in.Token = t.Token
		}
	}
	if err := m.intend(id, in); err != nil {
		return err
	}
	q.Use(m)
	return nil
}

// commitUnderTicket is commit. The upload's own end is its verdict, which a home may forget, and which may never be logged.
func (m *machine) commitUnderTicket(id vault.BackupID, c *Commit) error {
	if t := c.GetTicket(); t != nil && storedUpload(m, id) != nil && !requests.Valid(m, t, int64(m.meta.runTime)) {
		return errLateCommit(id)
	}
	return m.commit(id, c)
}

func errLateCommit(id vault.BackupID) error {
	return vault.Errorf(vault.Unavailable, "the commit of upload %s took too long to arrive, or its cell has restarted since it was sent", id)
}

// refuseEvenAbsent is refuse, also for an ID that is no backup. It may yet become one while a copy of the request is on its way.
func (m *machine) refuseEvenAbsent(id vault.BackupID, c *Refuse) error {
	if err := m.refuse(id, c); err != nil {
		return err
	}
	if c.Absent && liveBackup(m, id) == nil && UnloggedAbsence(m, id, c.Intent.Request) {
		m.Set(verdictKey(id, c.Intent.Request), encode(&Verdict{Ended: true, Refusal: c.Refusal}))
	}
	return nil
}

// UnloggedAbsence reports whether "no such backup" must be logged before a request is told it.
func UnloggedAbsence(r rsm.Reader, id vault.BackupID, request []byte) bool {
	return GetVerdict(r, id, request) == nil && !WasRemoved(r, id)
}
