package catalog

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A cell that goes back uses its sequence numbers again, and its newer disks may return later. So a number
// identifies nothing. Both sites keep the names of a backup's decided changes, and compare records by those (R5, R16).

// keptNames is how many names a record keeps. One that is further ahead of another is taken to descend from it,
// except that it ends no hold without naming its release: see unaccountedHolds.
const keptNames = 16

// name identifies an intent in every history, and is never 0. It is as random as the request's ID,
// or else rests on the date. Being derived, it also covers the intents that earlier releases left open.
func (in *Intent) name() uint64 {
	digest := sha256.Sum256(encode(&Intent{
		Action: in.Action, Sequence: in.Sequence, Request: in.Request, Date: in.Date, Replacement: in.Replacement,
		Lock: &Period{Until: in.Lock.GetUntil()},
	}))
	return binary.BigEndian.Uint64(digest[:]) | 1
}

// last returns the name of the latest decided change, or 0.
func (h *History) last() uint64 {
	if len(h.GetNames()) == 0 {
		return 0
	}
	return h.Names[len(h.Names)-1]
}

// with returns the history after one more decision, the count'th.
func (h *History) with(count, name uint64) *History {
	return &History{Count: count, Names: withName(h.GetNames(), name), CancelledHolds: h.GetCancelledHolds()}
}

func withName(names []uint64, name uint64) []uint64 {
	names = append(slices.Clone(names), name)
	return names[max(len(names)-keptNames, 0):]
}

// includes reports whether another record's latest decision is one of these.
func (h *History) includes(other standing) bool {
	if h == nil || other.count > h.Count {
		return false
	}
	since := h.Count - other.count
	return since >= keptNames || since < uint64(len(h.Names)) && h.Names[uint64(len(h.Names)-1)-since] == other.mark
}

// standing is how far one site's record of an ID has come.
type standing struct {
	count uint64 // of decisions or, without names, the settled sequence number
	mark  uint64 // the last decision's name or, without names, unnamedMark
	flags
	reinstated byte
}

type flags byte

const (
	isGone       flags = 1 << iota
	isNamed            // it has a History
	isRefused          // its last decision was a refusal
	isPending          // its home has yet to hear the decision on its commit
	isUnfinished       // its key is still to be destroyed there
)

func (f flags) has(all flags) bool { return f&all == all }

func flagIf(so bool, f flags) flags {
	if so {
		return f
	}
	return 0
}

func (s standing) aborted() bool { return s.has(isGone) && s.count == FirstSequence }

// standingOf reads a record whose sequence number is the settled one.
func standingOf(b *Backup, pending bool) standing {
	s := standing{b.Sequence, 0, flagIf(b.Gone != nil, isGone) | flagIf(pending, isPending) | flagIf(b.Gone.GetShred() != nil, isUnfinished), byte(b.Reinstated)}
	if b.History != nil {
		s.count, s.mark, s.flags = b.History.Count, b.History.last(), s.flags|isNamed|flagIf(b.LastRefusal != nil, isRefused)
	} else {
		s.mark = b.unnamedMark()
	}
	return s
}

// unnamedMark tells apart two records of one number: two commits of one ID, or changes that releases up to 0.4.0 made in two histories.
func (b *Backup) unnamedMark() uint64 {
	if b.Sequence <= FirstSequence || b.Gone != nil {
		return b.Order
	}
	digest := sha256.Sum256(encode(&Backup{Lock: &Period{Until: b.Lock.GetUntil()}, Holds: b.Holds}))
	return binary.BigEndian.Uint64(digest[:])
}

// forksFrom reports whether two live records without names have had different changes under one number.
func (s standing) forksFrom(other standing) bool {
	return !(s.flags | other.flags).has(isNamed) && s.count > FirstSequence && s.count == other.count && s.mark != other.mark
}

// settledRecord returns an ID's record under the number of the last change whose outcome it shows, and its commit's intent, if undecided.
func settledRecord(r rsm.Reader, id vault.BackupID) (b *Backup, pending *Intent) {
	b, in := storedBackup(r, id), GetIntent(r, id)
	switch {
	case b != nil && in.undecidedChange():
		b.Sequence = in.Sequence - 1
	case in.GetAction() == Action_COMMIT:
		pending = in
	}
	return b, pending
}

func (in *Intent) undecidedChange() bool { return in.GetSequence() > FirstSequence && !in.Decided }

// behind reports whether a site must take up the other's record. mine is its own settled record, or nil.
//
// A client is answered only once the home has settled a decision. So where the twin, on disks that it had given up,
// has another outcome for the same intent, the home's stands.
func behind(atHome bool, mine *Backup, pending bool, theirs standing) bool {
	if mine == nil {
		return true
	}
	switch own := standingOf(mine, pending); {
	case own.reinstated != theirs.reinstated:
		return theirs.reinstated > own.reinstated
	case own.aborted():
		// A home that forgot a commit may have timed its upload out since. But a commit that is undecided has lost.
		return !theirs.aborted() && !theirs.has(isPending)
	case theirs.aborted():
		return false
	case own.has(isGone):
		cancelled := theirs.has(isNamed) && !theirs.has(isGone) && theirs.count >= own.count
		mayBeAnother := theirs.has(isGone) && (!theirs.has(isNamed) || theirs.mark != own.mark)
		return !atHome && mine.Gone.HeldBack == nil && own.has(isNamed|isUnfinished) && (cancelled || mayBeAnother)
	case theirs.has(isGone):
		return !atHome || !theirs.has(isNamed|isUnfinished) || !mine.History.includes(theirs)
	case !own.has(isNamed):
		return theirs.has(isNamed) || theirs.count > own.count || pending && theirs.mark != own.mark || own.forksFrom(theirs)
	case !theirs.has(isNamed):
		return false
	case theirs.count == own.count && theirs.mark == own.mark:
		return !atHome && theirs.has(isRefused) != own.has(isRefused)
	}
	return !mine.History.includes(theirs)
}

// changesOf returns all of a record that a change can alter, for the other site.
func changesOf(r rsm.Reader, b *Backup) *Backup {
	changes := &Backup{
		Sequence: b.Sequence, History: b.History, LastRefusal: b.LastRefusal, Gone: b.Gone.shared(), Reinstated: b.Reinstated,
		Lock: b.Lock.remainder(r, Now(r)), Holds: b.Holds, Released: b.Released, ReplacedBy: b.ReplacedBy,
		Keep: b.Keep.remainder(r, Now(r)), OpenEnded: b.OpenEnded, Once: b.Once, Object: b.Object,
	}
	if b.Rejudged > 0 {
		changes.copyMarks(b)
	}
	return changes
}

// level gives a live backup the changes of the other site's record, and drops its intent. It keeps its own lock or keep if that
// is later, and its own holds too if each record has changes that the other lacks, as after both sites went back at once.
// The result then descends from the other's record, so that the other site takes it up in turn.
func (m *machine) level(b, theirs *Backup) {
	settled, _ := settledRecord(m, b.ID())
	own, other := standingOf(settled, false), standingOf(theirs, false)
	forked := b.Reinstated == theirs.Reinstated && (own.forksFrom(other) || b.History != nil && !theirs.History.includes(own))
	longer := b.Lock.GetUntil() > theirs.Lock.GetUntil() || m.keptLonger(b, theirs) || b.Object.amendedBeyond(theirs.Object) || b.Rejudged > theirs.Rejudged
	longer = longer || b.Once && !theirs.Once
	kept := b.Holds
	if !forked {
		kept = unaccountedHolds(settled, theirs)
	}
	if forked || len(kept) > 0 || theirs.History != nil && longer {
		theirs = theirs.CloneVT()
		for _, hold := range kept {
			if !StandsAmong(hold, theirs.Holds) {
				theirs.Holds = append(theirs.Holds, hold)
			}
		}
		// Both sites may be doing this at once.
		slices.SortFunc(theirs.Holds, func(x, y *api.Hold) int { return cmp.Or(cmp.Compare(x.Placed, y.Placed), cmp.Compare(x.Name, y.Name)) })
		theirs.History = theirs.History.with(other.count+1, (own.mark+other.mark+2)|1)
	}
	if in := GetIntent(m, b.ID()); in != nil {
		m.dropCopy(in)
	}
	sequence := max(b.Sequence, theirs.Sequence)
	m.adoptChanges(b, theirs)
	b.Sequence, b.History, b.LastRefusal = sequence, theirs.History, theirs.LastRefusal
	m.putBackup(b.ID(), b)
	m.countReinstated(b.ID(), b.Reinstated, theirs.Reinstated)
}

// unaccountedHolds returns the holds of a record that another has never had, if that is too far ahead for its names to show
// whether it is of the same history. Holds from before level 3 are left out, since log entries must replay as they did.
func unaccountedHolds(b, theirs *Backup) []*api.Hold {
	own := standingOf(b, false)
	if theirs.History.GetCount() < own.count+keptNames || slices.Contains(theirs.History.CancelledHolds, own.mark) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(b.Holds), func(hold *api.Hold) bool { return !hold.Distinct || theirs.hasHad(hold) })
}

// settleBy settles the home's intent if the twin's record decides it, and reports whether it did.
func (m *machine) settleBy(id vault.BackupID, theirs *Backup) bool {
	in := GetIntent(m, id)
	if !theirs.decides(in) {
		return false
	}
	m.settle(id, &Decision{Sequence: in.Sequence, Round: in.Round, History: theirs.History, Refusal: theirs.LastRefusal})
	return true
}

// yield takes up the record that the twin gave in place of a decision. The intent's driver then starts again.
func (m *machine) yield(id vault.BackupID, theirs *Backup) {
	switch {
	case m.settleBy(id, theirs):
	case theirs.Gone == nil:
		m.level(liveBackup(m, id), theirs)
	default:
		theirs.Gone.Shred = &Wrap{} // as if unfinished, since this cell is serving and has leases to see out
		m.adoptTombstone(id, liveBackup(m, id), &Adopt{Backup: theirs, ByName: true})
	}
}

// decides reports whether the twin's record shows the outcome of this very intent. One without names must show its effect.
func (b *Backup) decides(in *Intent) bool {
	switch erasure := b.Gone.GetErasure(); {
	case !in.undecidedChange():
		return false
	case b.History != nil:
		return b.History.last() == in.name()
	case b.Sequence != in.Sequence || b.LastRefusal != nil:
		return false
	case b.Gone == nil:
		return b.shows(in)
	case erasure == nil:
		return in.Action == Action_EXPIRE
	default:
		return in.Action == Action_ERASE && slices.Equal(erasure.Request, in.Request) && erasure.Date == in.Date && slices.Equal(erasure.Replacement, in.Replacement)
	}
}

// withdraw takes back a backup whose commit never held, as if it had been aborted.
func (m *machine) withdraw(b *Backup) {
	m.unfile(b)
	m.Delete(intentTable.key().id(b.ID()))
	m.endDoubt(b.ID())
	m.bury(b.ID(), nil)
}

// forgetRemoval clears what a removal has left beside its tombstone, which the caller replaces.
func (m *machine) forgetRemoval(id vault.BackupID) {
	m.meta.removed--
	m.endDoubt(id)
	deletePrefix(m, retiredTable.key().id(id))
	m.Delete(lingerTable.key().id(id))
	m.Delete(intentTable.key().id(id))
}

// takeBack undoes, at the twin, the rest of an erasure or a redaction that the home went on to cancel.
// It spares what that shares with the one that the home made instead, which may be nil.
func (m *machine) takeBack(id vault.BackupID, erasure, instead *Erasure) {
	if !slices.Equal(erasure.GetRequest(), instead.GetRequest()) {
		m.Delete(verdictKey(id, erasure.GetRequest()))
	}
	for copied := range idsIn(erasure.GetReplacement()) {
		if b := liveBackup(m, copied); b != nil && b.History == nil && !slices.Equal(copied[:], instead.GetReplacement()) {
			m.withdraw(b)
		}
	}
}

// shared returns a tombstone without what only this site may say.
func (t *Tombstone) shared() *Tombstone {
	if t == nil {
		return nil
	}
	return &Tombstone{
		Shred: t.Shred, Erasure: t.Erasure, Committed: t.Committed, LockJudged: t.LockJudged, Lapse: t.Lapse,
		Released: t.Released, KeepJudged: t.KeepJudged,
	}
}
