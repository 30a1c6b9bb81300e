package history

import (
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// A phase is a stage of a backup's life. The two sites cannot change at one instant, so
// the twin alone lists a backup, as unconfirmed, just before it is live and just after it is gone (R6).
type phase uint8

const (
	absent phase = iota
	offered
	live
	removing
	gone
)

// The two copies of a backup's holds.
const (
	home = iota
	twin
)

const (
	never = time.Duration(math.MaxInt64)
	// clearlyShorter is more than wrong clocks may move a lock's date.
	clearlyShorter = 2 * 365 * 24 * time.Hour
)

// state is what the promises say of one backup.
type state struct {
	phase phase
	// lockEnds is the earliest that the lock can end: no lock starts before it is asked for.
	lockEnds time.Duration
	// lockDate is the latest date that a lock was acknowledged with.
	lockDate int64
	holds    [2]uint64
	// shownAtHome means that the home has listed it while it was offered.
	shownAtHome bool
	// swapping means that the removal is a redaction, whose copy the twin lists in its place.
	swapping bool
	// dropped is the start of the last listing in which the twin has left it out since it was gone, and forgotten of
	// the last that it did not give alone. They are 0 if there is none.
	dropped, forgotten time.Duration
	// undecided means that the twin lost a removal which the home had not heard of.
	undecided bool
	// refused means that such a removal was refused in the end, and so cannot be made again.
	refused bool
	// asking counts the requests under way that will be refused so.
	asking int
	// now is a time that has surely passed.
	now time.Duration
}

// A step is one instant of a request. It says whether it can happen in a state, and changes that.
type step func(*state) bool

var lifeModel = porcupine.Model{
	Init: func() any { return state{} },
	Step: func(before, input, end any) (bool, any) {
		s := before.(state)
		return input.(step)(&s) && end.(time.Duration) >= s.now, s
	},
}

// life is all that the record holds about one attempt at a backup.
type life struct {
	backup *Event
	// home is as Event.Site, or 0 if the backup was never seen.
	home   int
	events []*Event // by their ends, the backup included
	holds  []string
	// losses are the faults in which its cell lost its log.
	losses []*Event
	// cleanups are the calls of gc that have finished.
	cleanups []*Event
	// original is set for a redacted copy, whose backup stands for the redaction.
	original *life
	// expires is the earliest that it may expire.
	expires time.Duration
	// sourceHolds are the requests to hold or release its source.
	sourceHolds []*Event
}

// operations turns the answers given up to a time into steps. A change that had no answer
// by then, or whose outcome is unknown, may happen at any later time or have no effect.
func (l *life) operations(until time.Duration) (operations []porcupine.Operation) {
	add := func(start, end time.Duration, steps ...step) {
		for _, s := range steps {
			operations = append(operations, porcupine.Operation{Input: s, Call: int64(start), Output: end, Return: int64(end)})
		}
	}
	perhaps := func(start time.Duration, steps ...step) {
		for _, s := range steps {
			add(start, never, func(before *state) bool {
				if after := *before; s(&after) {
					*before = after
				}
				return true
			})
		}
	}
	for _, e := range l.events {
		switch {
		case e.Start > until:
		case e.End <= until && e.OneSite && e.Verb == verbHold:
			perhaps(e.Start, l.change(e)...)
			add(e.Start, e.End, func(s *state) bool { return (s.holds[home]|s.holds[twin])&l.bits(e.Hold) != 0 })
		case e.End > until || e.Answer == unknown || e.Answer == hung:
			perhaps(e.Start, l.change(e)...)
		case e.Verb == verbRestore && e.Answer == done:
			add(min(max(e.Start, e.LastRead), e.End), e.End, l.restored(e))
		case e.Verb == verbList:
			add(e.Start, e.End, l.listing(e))
		case e.Answer == done:
			add(e.Start, e.End, l.change(e)...)
		case e.Verb != verbBackup && (e.Answer == notFound || e.Answer == locked):
			add(e.Start, e.End, l.refusal(e))
		}
	}
	for _, loss := range l.losses {
		if l.undoneBy(loss) {
			add(loss.Start, loss.End, func(s *state) bool {
				if s.phase == removing {
					s.phase, s.undecided, s.refused = live, s.undecided || !s.refused, false
				}
				return true
			})
			perhaps(loss.Start, func(s *state) bool { return s.undecided && remove(s) })
			for _, e := range l.events {
				if e.removes() && !e.mayAct() && e.End <= until && e.Start < loss.End && loss.LostAt < e.End {
					add(e.Start, e.Start, func(s *state) bool { s.asking++; return true })
					perhaps(e.Start, func(s *state) bool { s.refused = true; return s.asking > 0 && s.phase == live && removal(e.Verb)(s) })
					add(e.End, e.End, func(s *state) bool { s.asking--; return true })
				}
			}
		}
	}
	if l.expires != never {
		perhaps(l.expires, removal(verbErase), advance(removing, gone))
	}
	return operations
}

func (l *life) shows(e *Event) bool {
	return e.Verb == verbRestore && e.Answer == done ||
		e.Verb == verbList && slices.ContainsFunc(e.Listed, func(b Listed) bool { return b.Bytes == l.backup.Bytes })
}

// undoneBy reports whether the twin may have shown a removal in doubt before its site lost a log, and someone saw the backup later.
func (l *life) undoneBy(loss *Event) bool {
	return loss.Site != l.home &&
		slices.ContainsFunc(l.events, func(e *Event) bool { return e.End > loss.Start && l.shows(e) }) &&
		slices.ContainsFunc(l.events, func(e *Event) bool {
			committed := slices.ContainsFunc(e.Listed, func(row Listed) bool { return row.Bytes == l.backup.Bytes && !row.Unconfirmed })
			return e.Verb == verbList && !committed && e.Site != l.home && e.End > l.backup.Start && e.Start < loss.End
		})
}

func advance(from, to phase) step {
	return func(s *state) bool {
		ok := s.phase == from || s.phase == to
		s.phase = to
		return ok
	}
}

// remove is the decision to erase or expire. It needs no hold to stand, and the lock to have ended.
func remove(s *state) bool {
	s.now = max(s.now, s.lockEnds)
	return s.holds == [2]uint64{} && advance(live, removing)(s)
}

// removal is remove for an erasure, an expiry or a redaction.
func removal(verb string) step {
	return func(s *state) bool {
		if s.phase == live {
			s.swapping = verb == verbRedact
		}
		return remove(s)
	}
}

// change returns what a request does if it is done.
func (l *life) change(e *Event) []step {
	atBothSites := func(apply func(holds uint64) uint64) (steps []step) {
		for _, at := range []int{twin, home} {
			steps = append(steps, func(s *state) bool {
				s.holds[at] = apply(s.holds[at])
				return s.phase == live
			})
		}
		return steps
	}
	switch e.Verb {
	case verbBackup:
		return []step{advance(absent, offered), func(s *state) bool {
			if e.Lock > 0 {
				s.lockEnds = max(s.lockEnds, e.Start+e.Lock)
			}
			return advance(offered, live)(s)
		}}
	case verbErase, verbRedact:
		if l.backup.Held {
			return []step{func(*state) bool { return false }}
		}
		return []step{removal(e.Verb), advance(removing, gone)}
	case verbLock:
		return []step{func(s *state) bool {
			// Only a wrong clock, which gives it a later date, lets a shorter lock pass.
			later := slices.ContainsFunc(e.Listed, func(after Listed) bool { return after.LockedUntil > s.lockDate })
			shortens := s.lockEnds > e.End+e.Lock+clearlyShorter || s.lockEnds > e.End+e.Lock && !later
			s.lockEnds = max(s.lockEnds, e.Start+e.Lock)
			for _, after := range e.Listed {
				s.lockDate = max(s.lockDate, after.LockedUntil)
			}
			return s.phase == live && !shortens
		}}
	case verbHold:
		return atBothSites(func(holds uint64) uint64 { return holds | l.bits(e.Hold) })
	case verbRelease:
		return atBothSites(func(holds uint64) uint64 { return holds &^ l.bits(e.Hold) })
	}
	return nil
}

func (l *life) bits(holds ...string) (bits uint64) {
	for _, name := range holds {
		bits |= 1 << (uint(slices.Index(l.holds, name)+1) % 64)
	}
	return bits
}

// refusal returns what must be so for a request to be refused as it was. A lock may end late.
func (l *life) refusal(e *Event) step {
	return func(s *state) bool {
		switch {
		case e.Answer == locked:
			return s.phase == live && (s.lockEnds > 0 || l.backup.Policy > 0 || e.removes() && (s.holds != [2]uint64{} || l.sourceMayBeHeld(e)))
		case e.Verb == verbErase:
			return s.phase == absent || s.phase == gone
		case e.Verb == verbRelease && s.holds[home]&s.holds[twin]&l.bits(e.Hold) == 0:
			return true
		}
		return l.missing(e, s)
	}
}

func (l *life) missing(e *Event, s *state) bool {
	if s.phase == offered {
		return e.Site != otherSite(l.home) && (!s.shownAtHome || l.lostLogBy(e.End))
	}
	if s.phase == removing {
		return s.swapping && e.Verb == verbList && e.Site != l.home
	}
	if s.phase == gone && e.Verb == verbList && e.Site == otherSite(l.home) {
		if s.dropped = max(s.dropped, e.Start, 1); !e.Alone && !slices.ContainsFunc(e.Listed, func(row Listed) bool { return row.Alone }) {
			s.forgotten = max(s.forgotten, e.Start, 1)
		}
	}
	return s.phase != live
}

// leaving says whether the twin may have removed the backup, and not know that the home has. It forgets that only with its log.
// But from the listing of a twin that is alone, a client drops what it hears from the home to be gone, and the next may not hear that.
func (l *life) leaving(e *Event, row Listed, s *state) bool {
	omitted := s.dropped
	if row.Alone {
		omitted = s.forgotten
	}
	if omitted > 0 && !l.twinLostLog(omitted, e.End) {
		return false
	}
	return e.Site != l.home && !s.swapping && (s.phase == removing || s.phase == gone && e.Start < l.erased())
}

// overdue says whether the twin must have heard of the removal before a listing began: an earlier one had left
// the backup out, and a gc, which tells the twin, has run since. Either site may forget that with its log.
func (l *life) overdue(e *Event) bool {
	cleaned := time.Duration(-1)
	for _, gc := range l.cleanups {
		if gc.End < e.Start {
			cleaned = max(cleaned, gc.Start)
		}
	}
	return l.backup.Answer == done && slices.ContainsFunc(l.events, func(list *Event) bool {
		return list.Verb == verbList && l.backup.End < list.Start && list.End < cleaned && !l.shows(list) &&
			!slices.ContainsFunc(l.losses, func(loss *Event) bool { return loss.overlaps(list.Start, e.End) })
	})
}

// lostLogBy says whether its cell lost a log between the backup's start and a time.
func (l *life) lostLogBy(end time.Duration) bool {
	return slices.ContainsFunc(l.losses, func(loss *Event) bool { return loss.overlaps(l.backup.Start, end) })
}

func (l *life) twinLostLog(start, end time.Duration) bool {
	return slices.ContainsFunc(l.losses, func(loss *Event) bool { return loss.Site != l.home && loss.overlaps(start, end) })
}

// lasted says whether the backup was confirmed in the end, or may have been removed before anyone saw that.
func (l *life) lasted() bool {
	return l.backup.Answer == done || l.expires != never || slices.ContainsFunc(l.events, func(e *Event) bool {
		return e.removes() || slices.ContainsFunc(e.Listed, func(row Listed) bool { return row.Bytes == l.backup.Bytes && !row.Unconfirmed })
	})
}

func otherSite(site int) int { return 3 - site }

// mayBeOneSided says whether the site that answered may have the backup and not know that the other has.
func (l *life) mayBeOneSided(e *Event, s *state) bool {
	atHome, atTwin := e.Site != otherSite(l.home), e.Site != l.home
	switch s.phase {
	case absent:
		return atHome && l.offeredAlone(e)
	case offered: // a home that has restarted may have found it at the twin
		return atTwin || l.original == nil
	case live: // the twin is told before the client is, but may lose that
		told := l.backup.Answer == done && l.backup.End < e.Start
		return atHome || !told || l.twinLostLog(l.backup.Start, e.End)
	default:
		return atHome && s.phase == removing
	}
}

// offeredAlone says whether a home may be showing a commit that the twin lacks. One that has restarted without its twin
// must, since on old disks it may have been acknowledged. It does not once the client has heard of a failure.
// Such a commit may vanish only with a log.
func (l *life) offeredAlone(e *Event) bool {
	b := l.backup
	return l.original == nil && b.Start < e.End && (b.Answer == unknown || b.Answer == hung || e.Start < b.End) &&
		(l.lostLogBy(never) || l.lasted()) &&
		slices.ContainsFunc(l.events, func(list *Event) bool {
			return list.Start < e.End && slices.ContainsFunc(list.Listed, func(row Listed) bool { return row.Bytes == b.Bytes && row.Unconfirmed && row.Alone })
		})
}

func (l *life) restored(e *Event) step {
	return func(s *state) bool { return s.phase == live || l.mayBeOneSided(e, s) }
}

func (l *life) listing(e *Event) step {
	at := slices.IndexFunc(e.Listed, func(b Listed) bool { return b.Bytes == l.backup.Bytes })
	if at < 0 {
		return func(s *state) bool { return l.missing(e, s) }
	}
	row := e.Listed[at]
	holds := l.bits(row.Holds...)
	policyLock, overdue := l.showsPolicyLock(e, row), row.Unconfirmed && l.overdue(e)
	return func(s *state) bool {
		if row.Unconfirmed {
			s.shownAtHome = s.shownAtHome || s.phase == offered && e.Site == l.home && !row.Alone
			return l.mayBeOneSided(e, s) || !overdue && l.leaving(e, row, s)
		}
		if policyLock {
			s.lockEnds = max(s.lockEnds, l.backup.Start+sevenYears)
		}
		holdsRight := holds == s.holds[home] && (e.Site == 0 || e.Site == l.home) || holds == s.holds[twin] && e.Site != l.home
		return s.phase == live && holdsRight && row.LockedUntil >= s.lockDate && (row.LockedUntil > 0 || l.backup.Lock == 0)
	}
}
