package records

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/lockvault/lockvault/internal/formats/audit"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// The functions here read a state and say what to log next, and where. A driver only carries commands and results.
// Any number of drivers may do so at once, and repeat any step.

// OpenIntent returns the home's open intent, or nil.
func OpenIntent(r rsm.Reader) *Intent { return decode[Intent](r.Get(keyIn(intentTable))) }

// OutcomeOf returns what has become of a change at the log that was given it. One that it has passed over is NOT_MADE.
func OutcomeOf(r rsm.Reader, name uint64) Outcome {
	if raw := r.Get(nameKey(outcomeTable, name)); raw != nil {
		return Outcome(raw[0])
	}
	return Outcome_NOT_MADE
}

// Made reports whether a request, which may be nil, has made its change. One that was cancelled may try again.
func Made(r rsm.Reader, q *requests.Request) (bool, error) {
	if used, err := q.Used(r); !used {
		return false, err
	}
	name := r.Get(keyIn(requestTable, q.Ticket.Request...))
	return name != nil && OutcomeOf(r, binary.BigEndian.Uint64(name)) == Outcome_MADE, nil
}

// isIn reports whether a copy holds the intent's commit, and nothing has replaced it.
func (in *Intent) isIn(r rsm.Reader) bool {
	return slices.ContainsFunc(in.Commit.Records, func(written *record.Record) bool {
		now := Get(r, record.Kind(written.Kind), written.Key)
		return len(written.Versions) == 1 && now.Holds(written.Versions[0].Dot)
	})
}

// needsCancelling reports whether the home must prepare an undo, or a newer one, before it asks the twin.
func (in *Intent) needsCancelling(r rsm.Reader) bool {
	own, last := VectorOf(r), in.Commit
	if in.Undo != nil {
		last = in.Undo
	}
	if own.Covers(in.Commit.UpTo) || own.Covers(last.UpTo) { // it is decided, and has come here as a copy
		return false
	}
	ticket := in.Request.GetTicket()
	perished := in.Undo == nil && ticket != nil && !catalog.TicketValid(r, ticket)
	restarted := last.UpTo.Dots[0].Writer != homeWriter(r)
	return perished || restarted || !own.Equal(last.Since)
}

// Step is what the home's open intent needs next.
type Step struct {
	// Cancel, if set, is for the home's log. The driver then asks for the next step.
	Cancel *Command
	// Decide is otherwise for the twin's log, and Settle takes its result.
	Decide *Command

	homeFence uint64
}

// Next returns nil if no intent is open. The driver must have learnt the twin's fence before it made sure
// that the state is current, or a node of an earlier life could pass the fence that was moved against it (R16).
func Next(r rsm.Reader, twinFence uint64) *Step {
	in := OpenIntent(r)
	switch {
	case in == nil:
		return nil
	case in.needsCancelling(r):
		return &Step{Cancel: &Command{Op: &Command_Cancel{Cancel: in.Name}}}
	}
	decide := &Decide{Intent: in, Fence: twinFence}
	return &Step{Decide: &Command{Op: &Command_Decide{Decide: decide}}, homeFence: catalog.Fence(r)}
}

// Settle returns the command for the home's log. It returns nil if the twin has decided nothing: the driver must
// then level the two sites' records, and learn the twin's fence.
func (s *Step) Settle(result []byte) *Command {
	if len(result) != 1 || Outcome(result[0]) == Outcome_OPEN {
		return nil
	}
	asked := s.Decide.GetDecide().Intent
	settle := &Settle{Name: asked.Name, Outcome: Outcome(result[0]), Fence: s.homeFence}
	if settle.Outcome == Outcome_UNDONE {
		settle.Undo = asked.Undo
	}
	return &Command{Op: &Command_Settle{Settle: settle}}
}

func storedOwed(r rsm.Reader) (all []*Owed) {
	for _, raw := range rsm.ScanPrefix(r, keyIn(owedTable)) {
		all = append(all, decode[Owed](raw))
	}
	return all
}

// OwedToHome returns the twin's audit entries that the home's trail has yet to bring.
func OwedToHome(r rsm.Reader) []*Owed {
	return slices.DeleteFunc(storedOwed(r), func(owed *Owed) bool { return len(unrecorded(r, owed.Events)) == 0 })
}

// lacking returns the entries that the home must take up. That includes those of its open intent, whose records come
// with them: the twin may lose its decision next, and later changes would then hide that it was made.
func lacking(r rsm.Reader, all []*Owed) (events []*audit.Event) {
	for _, owed := range all {
		cancelled := bytes.Equal(r.Get(nameKey(outcomeTable, owed.Name)), []byte{byte(Outcome_NOT_MADE)})
		if !cancelled {
			events = append(events, unrecorded(r, owed.Events)...)
		}
	}
	return events
}

// Needs reports whether a log would gain anything from a page.
func Needs(r rsm.Reader, page *Page) bool {
	delta := page.GetDelta()
	return len(delta.GetRecords()) > 0 || !VectorOf(r).Covers(delta.GetUpTo()) || len(lacking(r, page.Owed)) > 0
}
