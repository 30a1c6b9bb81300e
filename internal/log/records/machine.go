package records

import (
	"encoding/binary"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/audit"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// Encode returns the command as it is logged.
func (c *Command) Encode() []byte { return encode(c) }

// Apply implements rsm.Apply. It emits an event whenever the records or the open intent have changed.
func Apply(store rsm.Writer, at *rsm.Entry, raw []byte) ([]byte, error) {
	if err := rsm.CheckFormat("a command about records", raw, formatVersion); err != nil {
		return nil, err
	}
	command := new(Command)
	if err := command.UnmarshalVT(raw[1:]); err != nil {
		return nil, vault.Errorf(vault.Invalid, "malformed command about records: %w", err)
	}
	if err := rsm.CheckKnown("a command about records", command); err != nil {
		return nil, err
	}
	m := &machine{store, at}
	switch op := command.Op.(type) {
	case *Command_Intend:
		return nil, m.intend(op.Intend)
	case *Command_Cancel:
		m.cancel(op.Cancel)
	case *Command_Decide:
		return []byte{byte(m.decide(op.Decide))}, nil
	case *Command_Settle:
		m.settle(op.Settle)
	case *Command_Add:
		return nil, m.add(op.Add)
	case *Command_Merge:
		m.takePage(op.Merge)
	default:
		return nil, vault.Errorf(vault.Invalid, "the command about records is empty")
	}
	return nil, nil
}

type machine struct {
	rsm.Writer
	at *rsm.Entry
}

func (m *machine) emit() { m.at.Emit([]byte{byte(rsm.Records)}) }

func (m *machine) merge(delta *record.Delta) {
	if Merge(m, delta) {
		m.emit()
	}
}

// admit reports whether a change may act now. For a repeat, and for one whose reads are out of date, it returns
// false and no error: OutcomeOf tells the two apart.
func (m *machine) admit(c *Change) (ok bool, _ error) {
	if err := c.Check(); err != nil {
		return false, err
	}
	made, err := Made(m, c.Request)
	if err != nil || made || m.Get(nameKey(outcomeTable, c.Name)) != nil {
		return false, err
	}
	if err := c.Request.Admit(m, catalog.Now(m).RunTime); err != nil {
		return false, err
	}
	return !slices.ContainsFunc(c.Reads, func(r *Read) bool {
		return revisionOf(m, record.Kind(r.Kind), r.Key) != r.Revision
	}), nil
}

// begin uses up the request of a change that has been admitted, and makes its audit entries ready.
func (m *machine) begin(c *Change) {
	c.Request.Use(m)
	if t := c.Request.GetTicket(); t != nil {
		m.Set(keyIn(requestTable, t.Request...), binary.BigEndian.AppendUint64(nil, c.Name))
	}
	m.setOutcome(c.Name, Outcome_OPEN)
	marked := slices.ContainsFunc(c.Writes, func(w *Write) bool { return record.Kind(w.Kind).Marked() })
	for i, event := range c.Request.GetEvents() {
		event.SetNonce(c.Name + uint64(i))
		event.Protects = marked
	}
}

func (m *machine) setOutcome(name uint64, outcome Outcome) {
	m.Set(nameKey(outcomeTable, name), []byte{byte(outcome)})
}

// prepare returns the delta of a writer's next write, without its records, and a function that gives its dot.
func (m *machine) prepare(writer uint64) (delta *record.Delta, dotOf func(kind uint32) *record.Dot) {
	count := uint64(1)
	if raw := m.Get(keyIn(countTable)); raw != nil {
		count += binary.BigEndian.Uint64(raw)
	}
	m.Set(keyIn(countTable), binary.BigEndian.AppendUint64(nil, count))
	delta = &record.Delta{Since: VectorOf(m)}
	return delta, func(kind uint32) *record.Dot {
		dot := &record.Dot{Kind: kind, Writer: writer, Count: count}
		delta.UpTo = delta.UpTo.With(dot)
		return dot
	}
}

// homeWriter names the changes of the home's present life.
func homeWriter(r rsm.Reader) uint64 { return requests.Token(r) }

// addingWriter is another, or an addition would cover the open intent's count.
func (m *machine) addingWriter() uint64 { return requests.Token(m) + 1 + uint64(m.at.Site) }

func (m *machine) intend(c *Change) error {
	if m.at.Site != Home {
		return vault.Errorf(vault.Invalid, "only the first site begins a change to the records")
	}
	if ok, err := m.admit(c); !ok || OpenIntent(m) != nil {
		return err
	}
	m.begin(c)
	if len(c.Writes) == 0 { // the request is used up all the same, or a late copy could meet other records
		m.conclude(c.Name, c.Request.GetEvents())
		return nil
	}
	commit, dotOf := m.prepare(homeWriter(m))
	for _, w := range c.Writes {
		old := Get(m, record.Kind(w.Kind), w.Key)
		commit.Records = append(commit.Records, record.Replace(old, w.Key, dotOf(w.Kind), w.Value))
	}
	m.Set(keyIn(intentTable), encode(&Intent{Name: c.Name, Request: c.Request, Commit: commit}))
	m.emit()
	return nil
}

// cancel prepares the undo. In the life that logged the intent, it replaces the commit wherever they meet.
// A later life cannot know that the change was never acknowledged, and as another writer it leaves both standing.
func (m *machine) cancel(name uint64) {
	in := OpenIntent(m)
	if in == nil || in.Name != name || !in.needsCancelling(m) {
		return
	}
	undo, dotOf := m.prepare(homeWriter(m))
	for _, written := range in.Commit.Records {
		now := Get(m, record.Kind(written.Kind), written.Key)
		values := now.Values()
		if now == nil {
			values = [][]byte{nil}
		}
		undo.Records = append(undo.Records, record.Replace(now, written.Key, dotOf(written.Kind), values...))
	}
	in.Undo = undo
	m.Set(keyIn(intentTable), encode(in))
}

// decide is the twin's step. It needs no memory of its answers, since the records show them.
func (m *machine) decide(d *Decide) Outcome {
	in, own := d.GetIntent(), VectorOf(m)
	switch {
	case m.at.Site != Twin || d.GetFence() != catalog.Fence(m) || len(in.GetCommit().GetRecords()) == 0:
		return Outcome_OPEN
	case m.Get(nameKey(owedTable, in.Name)) != nil, own.Covers(in.Commit.Since) && in.isIn(m):
		m.merge(in.Commit) // after old disks, a node's copy may have brought only some of its kinds back
	case in.Undo != nil && own.Covers(in.Undo.UpTo):
		return Outcome_UNDONE
	case own.Covers(in.Commit.UpTo): // another undo has replaced it, or later changes have
		return Outcome_NOT_MADE
	case in.Undo != nil && own.Equal(in.Undo.Since):
		m.merge(in.Undo)
		return Outcome_UNDONE
	case in.Undo == nil && own.Equal(in.Commit.Since):
		m.merge(in.Commit)
	default:
		return Outcome_OPEN
	}
	m.keepEvents(in)
	return Outcome_MADE
}

// keepEvents keeps a change's audit entries for a home that loses its log, and drops those that have come since.
func (m *machine) keepEvents(in *Intent) {
	for _, owed := range storedOwed(m) {
		if len(unrecorded(m, owed.Events)) == 0 {
			m.Delete(nameKey(owedTable, owed.Name))
		}
	}
	if events := unrecorded(m, in.Request.GetEvents()); len(events) > 0 {
		m.Set(nameKey(owedTable, in.Name), encode(&Owed{Name: in.Name, Events: events}))
	}
}

// settle ignores an answer if the home's fence has moved: the twin has restarted, and may have lost its decision.
func (m *machine) settle(s *Settle) {
	in := OpenIntent(m)
	if in == nil || in.Name != s.GetName() || s.GetFence() != catalog.Fence(m) || s.GetOutcome() == Outcome_OPEN {
		return
	}
	m.Delete(keyIn(intentTable))
	if s.Outcome != Outcome_MADE {
		m.merge(s.Undo)
		m.setOutcome(in.Name, Outcome_NOT_MADE)
		return
	}
	m.merge(in.Commit)
	m.conclude(in.Name, in.Request.GetEvents())
}

func (m *machine) conclude(name uint64, events []*audit.Event) {
	m.setOutcome(name, Outcome_MADE)
	m.audit(unrecorded(m, events))
}

func (m *machine) audit(events []*audit.Event) {
	_, _ = catalog.Fulfil(m, m.at, requests.Own(events...)) // only a ticket can be refused
}

func (m *machine) add(c *Change) error {
	if ok, err := m.admit(c); !ok {
		return err
	}
	for _, w := range c.Writes {
		kind := record.Kind(w.Kind)
		if len(w.Value) == 0 || !kind.Addable() {
			return vault.Errorf(vault.Invalid, "one site alone can only add, and only to flags and the kinds that nodes keep")
		}
		if len(Get(m, kind, w.Key).GetVersions()) >= MaxVersions {
			return vault.Errorf(vault.Failed, "the record has %d versions, which is the limit for one site alone", MaxVersions)
		}
	}
	m.begin(c)
	delta, dotOf := m.prepare(m.addingWriter())
	for _, w := range c.Writes {
		old := Get(m, record.Kind(w.Kind), w.Key)
		delta.Records = append(delta.Records, record.Add(old, w.Key, dotOf(w.Kind), w.Value))
	}
	m.merge(delta)
	m.conclude(c.Name, c.Request.GetEvents())
	return nil
}

func (m *machine) takePage(page *Page) {
	m.merge(page.GetDelta())
	if m.at.Site == Home {
		m.audit(lacking(m, page.GetOwed()))
	}
}

func unrecorded(r rsm.Reader, events []*audit.Event) []*audit.Event {
	return slices.DeleteFunc(slices.Clone(events), func(e *audit.Event) bool { return catalog.Noted(r, e.Nonce()) })
}
