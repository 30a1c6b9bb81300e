package approvals

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/audit"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

const (
	// One reply holds all the approvals, with their texts.
	maxApprovals = 256
	maxTextBytes = 32 << 10

	idBytes = 5

	notTheJudge = -1
	// The run time moves in ticks. The requests of one tick follow it by a nanosecond each, and stay within tickLead.
	tickLead = int64(time.Millisecond)
)

// ledger decides on an act within one change to the records. Whatever it writes has an audit event.
type ledger struct {
	tx        *records.Tx
	now       int64
	runTime   int64 // of the cell that judges these approvals, or notTheJudge
	approvals *table[api.Approval, *api.Approval]
	limit     int // of approvals
	events    []*audit.Event
}

func openLedger(tx *records.Tx, now, runTime int64, stands func(*api.Approval) bool) *ledger {
	l := &ledger{tx: tx, now: now, runTime: runTime, limit: maxApprovals}
	l.approvals = load(tx, record.Approval, func(a *api.Approval) bool { return !l.lapsed(a) })
	l.takeBackEnded(stands)
	return l
}

// lapsed goes by the date or the run time, whichever ends first. The judge also drops an approval that was asked for and
// granted under dates that now lie ahead. Either date alone, or the other site's view, may only show that the sites' clocks differ.
func (l *ledger) lapsed(a *api.Approval) bool {
	if a.Ends() <= l.now {
		return true
	}
	if l.runTime == notTheJudge {
		return false
	}
	ahead := min(a.Asked, a.Granted) > l.now+day.Milliseconds()
	return ahead || a.RunTime != 0 && l.runTime-a.RunTime >= int64(api.ApprovalLife)
}

// takeBackEnded takes an approval back if its officer's credential has ended since: it may have been stolen.
func (l *ledger) takeBackEnded(stands func(*api.Approval) bool) {
	for a := range l.approvals.all() {
		if a.GrantedBy != nil && !stands(a) {
			a.GrantedBy = nil
		}
	}
}

func (l *ledger) note(action string, act *api.GuardedAct, detail string) {
	l.events = append(l.events, &audit.Event{Action: action, By: act.By.GetName(), Detail: detail})
}

// requestLog is what the ledger asks of the log that judges requests (R18).
type requestLog interface {
	// admit fails if the request can no longer act under this ticket.
	admit(*api.Ticket) error
	// restartedSince reports whether the log has started again since it gave out the ticket.
	restartedSince(*api.Ticket) bool
	// withdraw keeps a request from acting, unless it has already.
	withdraw(*api.Ticket) (*api.Withdrawal, error)
}

// allow uses the act's approval, or has the act wait for one.
func (l *ledger) allow(act *api.GuardedAct, log requestLog) error {
	var a *api.Approval
	for other := range l.approvals.all() {
		switch {
		case other.By.GetSerial() != act.By.GetSerial() || other.Text != act.Text:
		case isUsedBy(other, act):
			return nil
		case log.restartedSince(other.Ticket):
			// No withdrawal can show that its request has not acted, so it stays with that one, which may still be trying.
		default:
			a = other
		}
	}
	// A request that cannot act must neither spend the approval nor withdraw the one that can (N74).
	if err := log.admit(act.Ticket); err != nil {
		return err
	}
	switch {
	case a == nil || a.Used && a.GrantedBy == nil:
		return l.refuse(act, a)
	case a.GrantedBy == nil:
		return errWaiting(a)
	case !a.Used:
		l.use(a, act)
		return nil
	case a.Ticket == nil:
		return l.refuse(act, a)
	}
	earlier, err := log.withdraw(a.Ticket)
	if err != nil {
		return vault.NoEffect(err)
	}
	if !earlier.Final {
		return l.refuse(act, a)
	}
	l.use(a, act)
	return nil
}

// isUsedBy is true for another try of the request that has used the approval, and for an act that cannot happen twice.
func isUsedBy(a *api.Approval, act *api.GuardedAct) bool {
	return a.Used && a.GrantedBy != nil &&
		bytes.Equal(a.Ticket.GetRequest(), act.Ticket.GetRequest()) && bytes.Equal(a.Digest, act.Digest)
}

func (l *ledger) use(a *api.Approval, act *api.GuardedAct) {
	a.Used, a.Ticket, a.Digest = true, act.Ticket, act.Digest
	l.approvals.save(a)
	l.note("approval-use", act, fmt.Sprintf("%s, which %q approved", a.Id, a.GrantedBy.Name))
}

func (l *ledger) refuse(act *api.GuardedAct, spent *api.Approval) error {
	a, err := l.ask(act, spent)
	if err != nil {
		return err
	}
	return errWaiting(a)
}

// ask records a request under a new ID. It takes the place of the act's spent approval, if that is not nil.
func (l *ledger) ask(act *api.GuardedAct, spent *api.Approval) (*api.Approval, error) {
	if len(act.Text) > maxTextBytes {
		return nil, vault.Errorf(vault.Invalid, "this needs an officer's approval, and is too long to read: ask for less at once")
	}
	a := cmp.Or(spent, l.vacancy())
	if a == nil {
		return nil, vault.Errorf(vault.Full, "%d approvals are in force, which is the limit: use them, or let them lapse", l.limit)
	}
	id := make([]byte, idBytes)
	rand.Read(id)
	last := l.runTime
	for other := range l.approvals.all() {
		last = max(last, l.madeAt(other))
	}
	a.Reset()
	a.Id, a.By, a.Text, a.Asked, a.RunTime = hex.EncodeToString(id), act.By, act.Text, l.now, last+1
	l.approvals.save(a)
	l.note("approval-request", act, a.Id+": "+headline(a))
	return a, nil
}

// vacancy returns a new record while there is room. Otherwise it is the oldest that is used or still waits, or nil.
func (l *ledger) vacancy() *api.Approval {
	all := slices.Collect(l.approvals.all())
	if len(all) < l.limit {
		return new(api.Approval)
	}
	all = slices.DeleteFunc(all, func(a *api.Approval) bool { return a.GrantedBy != nil && !a.Used })
	if len(all) == 0 {
		return nil
	}
	return l.oldest(all)
}

// oldest goes by run time. A leader of 0.6.0 records none, so only the date can place its records among the others,
// unless that shows that the clock has gone back.
func (l *ledger) oldest(all []*api.Approval) *api.Approval {
	slices.SortStableFunc(all, func(a, b *api.Approval) int {
		return cmp.Or(cmp.Compare(l.madeAt(a), l.madeAt(b)), cmp.Compare(a.Asked, b.Asked))
	})
	timed := slices.IndexFunc(all, func(a *api.Approval) bool { return a.RunTime != 0 })
	if timed > 0 && all[timed].Asked < all[0].Asked && all[0].Asked <= l.now {
		return all[timed]
	}
	return all[0]
}

// madeAt orders records whatever the clocks say. A run time that lies ahead is from before the site was replaced.
func (l *ledger) madeAt(a *api.Approval) int64 {
	if a.RunTime > l.runTime+tickLead {
		return 0
	}
	return a.RunTime
}

// headline returns the first line of a request's text. The rest may name files, so no audit entry gets it.
func headline(a *api.Approval) string {
	first, _, _ := strings.Cut(a.Text, "\n")
	return first
}

func errWaiting(a *api.Approval) error {
	return vault.Errorf(vault.Denied,
		`it takes a second person to %.300s. Nothing was changed. Have another officer run "lockvault approval grant %s", then repeat this`,
		headline(a), a.Id)
}
