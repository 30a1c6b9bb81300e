package records

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/audit"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// script is a world in which a test takes each step.
type script struct {
	*world
	home, twin *cell
}

var theKey = []byte("key")

func newScript(t *testing.T) *script {
	w := newWorld(t, 1, map[string]int{})
	w.calm = true
	return &script{w, w.cells[Home], w.cells[Twin]}
}

func (s *script) change(at *cell, value string, request *requests.Request) *Change {
	tx := Begin(at)
	tx.Put(record.Quota, theKey, []byte(value))
	change := tx.Change()
	change.Name, change.Request = s.Uint64(), request
	return change
}

func (s *script) intend(change *Change) uint64 {
	s.must(s.home.log(&Command{Op: &Command_Intend{Intend: change}}))
	return change.Name
}

func (s *script) next() *Step { return Next(s.home, catalog.Fence(s.twin)) }

func (s *script) finish() {
	for step := s.next(); step != nil; step = s.next() {
		if step.Cancel != nil {
			s.must(s.home.log(step.Cancel))
		} else if settle := step.Settle(s.must(s.twin.log(step.Decide))); settle != nil {
			s.must(s.home.log(settle))
		} else {
			s.pull(s.twin)
			s.pull(s.home)
		}
	}
}

func (s *script) set(value string) {
	name := s.intend(s.change(s.home, value, nil))
	s.finish()
	require.Equal(s, Outcome_MADE, OutcomeOf(s.home, name))
}

// startOn begins a new life on some disks.
func (s *script) startOn(c *cell, disks *rsm.Mem) {
	c.Mem = disks.Clone()
	s.must(c.run(requests.Apply, requests.ToVoid(s.Uint64())))
	s.compare(c)
}

func (s *script) requireValues(values string, at ...*cell) {
	s.Helper()
	for _, c := range at {
		require.Equal(s, values, string(bytes.Join(Get(c, record.Quota, theKey).Values(), []byte(" "))), "site %d", c.site)
	}
}

func (s *script) ticketed(id byte) *requests.Request {
	ticket := &api.Ticket{Request: bytes.Repeat([]byte{id}, api.RequestIDBytes), Token: requests.Token(s.home)}
	return &requests.Request{Ticket: ticket, Events: []*audit.Event{{Action: "test"}}}
}

func TestR23_AnIntentChangesNothingUntilItIsDecided(t *testing.T) {
	s := newScript(t)
	s.set("old")
	s.intend(s.change(s.home, "new", s.ticketed(1)))
	s.pull(s.twin)
	s.requireValues("old", s.home, s.twin)
	length, _ := catalog.TrailEnd(s.home, Home)
	require.Zero(t, length)
	s.finish()
	s.requireValues("new", s.home, s.twin)
	length, _ = catalog.TrailEnd(s.home, Home)
	require.EqualValues(t, 1, length)
}

func TestR18_ARequestActsOnceAndNotAfterItIsWithdrawn(t *testing.T) {
	s := newScript(t)
	s.intend(s.change(s.home, "first", s.ticketed(1)))
	s.finish()
	s.set("later")
	s.intend(s.change(s.home, "first", s.ticketed(1)))
	s.finish()
	s.requireValues("later", s.home, s.twin)

	s.must(s.home.run(requests.Apply, requests.ToWithdraw(s.ticketed(2).Ticket)))
	_, err := s.home.log(&Command{Op: &Command_Intend{Intend: s.change(s.home, "late", s.ticketed(2))}})
	require.ErrorContains(t, err, "withdrawn")
}

func TestR16_TheTwinShutsOutADecisionThatAnEarlierLifeOfTheHomeAskedFor(t *testing.T) {
	s := newScript(t)
	s.set("old")
	before := s.home.Clone()
	s.intend(s.change(s.home, "lost", nil))
	late := s.next().Decide
	s.startOn(s.home, before)
	s.must(s.twin.log(late))
	s.requireValues("old", s.twin)
}

func TestR18_ARestartCancelsAnIntentWithOrWithoutATicket(t *testing.T) {
	for _, ticketed := range []bool{false, true} {
		s := newScript(t)
		s.set("old")
		change := s.change(s.home, "new", nil)
		if ticketed {
			change.Request = s.ticketed(1)
		}
		name := s.intend(change)
		s.startOn(s.home, s.home.Mem)
		s.finish()
		require.Equal(t, Outcome_NOT_MADE, OutcomeOf(s.home, name))
		s.requireValues("old", s.home, s.twin)
	}
}

func TestR23_ACancelledChangeDoesNotReturnWithTheTwinsLostDisks(t *testing.T) {
	s := newScript(t)
	s.set("old")
	before := s.twin.Clone()
	s.intend(s.change(s.home, "cancelled", s.ticketed(1)))
	s.must(s.twin.log(s.next().Decide)) // its answer is lost
	lost := s.twin.Clone()
	s.startOn(s.twin, before)
	for range 3 {
		tick := &catalog.Tick{Term: 1, After: catalog.Now(s.home).Ticks, Elapsed: int64(catalog.MaxTick)}
		s.must(s.home.run(catalog.Apply, (&catalog.Command{Op: &catalog.Command_Tick{Tick: tick}}).Encode()))
	}
	s.finish()
	for _, c := range s.cells { // each has the undo by itself
		s.must(c.log(merging(pageFrom(lost, record.AnyKind, nil))))
	}
	s.requireValues("old", s.home, s.twin)
	length, _ := catalog.TrailEnd(s.home, Home)
	require.Zero(t, length)
}

func TestR23_AnAcknowledgedChangeReturnsThoughBothSitesWentBackAndCancelledIt(t *testing.T) {
	s := newScript(t)
	s.set("old")
	s.intend(s.change(s.home, "acknowledged", nil))
	home, twin := s.home.Clone(), s.twin.Clone()
	s.finish()
	own := s.twin.Clone()
	s.twin.Mem = twin
	s.startOn(s.home, home)
	s.finish()
	s.requireValues("old", s.home, s.twin)
	s.startOn(s.twin, own)
	s.pull(s.home)
	s.requireValues("acknowledged old", s.home, s.twin)
	s.set("chosen")
	s.requireValues("chosen", s.home, s.twin)
}

func TestR23_NoChangeIsMadeUntilBothSitesHaveWhatOneHasAdded(t *testing.T) {
	for at := range vault.Site(vault.Sites) {
		s := newScript(t)
		s.set("held")
		release := s.intend(s.change(s.home, "", nil))
		s.must(s.cells[at].log(&Command{Op: &Command_Add{Add: s.change(s.cells[at], "held-again", nil)}}))
		s.finish()
		require.Equal(t, Outcome_NOT_MADE, OutcomeOf(s.home, release))
		s.requireValues("held held-again", s.home, s.twin)
		s.set("")
		require.False(t, Get(s.twin, record.Quota, theKey).Exists())

		_, err := s.cells[at].log(&Command{Op: &Command_Add{Add: s.change(s.cells[at], "", nil)}})
		require.ErrorIs(t, err, vault.Invalid, "one site removes nothing")
	}
}

func TestAChangeGivesWayOnlyToOneThatWroteWhatItHasRead(t *testing.T) {
	s := newScript(t)
	stale, apart, lister := s.change(s.home, "stale", nil), Begin(s.home.Clone()), Begin(s.home.Clone())
	apart.Put(record.Quota, []byte("apart"), []byte("1"))
	lister.List(record.Quota)
	lister.Put(record.Quota, []byte("counted"), []byte("1"))
	s.set("first")
	for change, want := range map[*Change]Outcome{stale: Outcome_NOT_MADE, apart.Change(): Outcome_MADE, lister.Change(): Outcome_NOT_MADE} {
		change.Name = s.Uint64()
		s.intend(change)
		s.finish()
		require.Equal(t, want, OutcomeOf(s.home, change.Name), "%s", change.Writes[0].Key)
	}
}

func TestAChangePastALimitIsRefused(t *testing.T) {
	large := make([]byte, MaxValueBytes)
	for want, edit := range map[string]func(*Tx){
		"key has":            func(tx *Tx) { tx.Put(record.Quota, make([]byte, MaxKeyBytes+1), nil) },
		"record has at most": func(tx *Tx) { tx.Put(record.Quota, theKey, make([]byte, MaxValueBytes+1)) },
		"needs an audit":     func(tx *Tx) { tx.Put(atCell0, theKey, nil) },
		"the limit is": func(tx *Tx) {
			for i := range byte(MaxChangeBytes / MaxValueBytes) {
				tx.Put(record.Quota, []byte{i}, large)
			}
		},
	} {
		s := newScript(t)
		tx := Begin(s.home)
		edit(tx)
		change := tx.Change()
		change.Name = 1
		_, err := s.home.log(&Command{Op: &Command_Intend{Intend: change}})
		require.ErrorContains(t, err, want)
		require.Nil(t, OpenIntent(s.home))
	}
}

func FuzzApply(f *testing.F) {
	write := &Change{Name: 1, Writes: []*Write{{Kind: 1, Key: theKey, Value: theKey}}}
	commit := &record.Delta{Records: []*record.Record{record.Replace(nil, theKey, &record.Dot{Kind: 1, Count: 1}, theKey)}}
	f.Add((&Command{Op: &Command_Intend{Intend: write}}).Encode())
	f.Add((&Command{Op: &Command_Add{Add: write}}).Encode())
	f.Add((&Command{Op: &Command_Decide{Decide: &Decide{Intent: &Intent{Commit: commit}}}}).Encode())
	f.Add(merging(&Page{Delta: commit}).Encode())
	f.Fuzz(func(t *testing.T, command []byte) {
		s := newScript(t)
		for _, c := range s.cells {
			if _, err := c.run(Apply, command); err != nil {
				for key := range rsm.ScanPrefix(c, []byte{byte(rsm.Records)}) {
					t.Fatalf("a refusal has written %q", key)
				}
			}
			Next(c, 0)
		}
	})
}
