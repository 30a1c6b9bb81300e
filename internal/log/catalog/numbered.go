package catalog

import (
	"slices"

	"bytes"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Releases up to 0.4.0 matched decisions and records by their sequence numbers, which is unsafe (see history.go).
// Their log entries must replay as they did, or a cell's replicas would differ. No driver makes such entries now.

func (m *machine) decideByNumber(id vault.BackupID, c *Decide) (*Decision, error) {
	in, b := c.GetIntent(), storedBackup(m, id)
	decision := &Decision{Sequence: in.GetSequence(), Round: in.GetRound()}
	switch {
	case b != nil && decision.Sequence == b.Sequence:
		decision.Refusal = b.LastRefusal
		return decision, nil
	case b != nil && decision.Sequence < b.Sequence:
		return &Decision{}, nil
	case b == nil && in.GetAction() == Action_COMMIT:
		return decision, m.accept(id, c)
	case b == nil && in.GetAction() == Action_COMMIT_GROUP:
		return decision, m.acceptGroup(id, c)
	case b == nil && in.GetAction() == Action_ABORT:
		m.bury(id, GetUpload(m, id))
		return decision, nil
	case !in.wellFormed():
		return nil, malformed("decision")
	case b == nil || b.Gone != nil:
		return nil, notHeld(id)
	}
	decision.Refusal = m.judge(b, c)
	return decision, nil
}

func (m *machine) adoptByNumber(id vault.BackupID, c *Adopt) error {
	theirs := c.Backup
	if in := GetIntent(m, id); in != nil && in.Sequence == theirs.Sequence && in.Sequence > FirstSequence {
		m.settle(id, &Decision{Sequence: in.Sequence, Refusal: theirs.LastRefusal, Round: in.Round})
	}
	settled, _ := settledRecord(m, id)
	switch mine := storedBackup(m, id); {
	case !behindByNumber(settled, theirs):
	case theirs.Gone != nil:
		m.adoptTombstone(id, mine, c)
	case mine == nil || mine.Gone != nil:
		return m.adoptBackup(id, c)
	default:
		m.adoptChanges(mine, theirs)
	}
	return nil
}

func behindByNumber(mine, theirs *Backup) bool {
	switch aborted := theirs.Gone != nil && theirs.Sequence == FirstSequence; {
	case mine == nil:
		return true
	case mine.Gone != nil:
		return mine.Sequence == FirstSequence && !aborted
	case theirs.Gone != nil:
		return !aborted
	}
	return theirs.Sequence > mine.Sequence
}

// shows reports whether a live record without names is as an intent would have left it.
func (b *Backup) shows(in *Intent) bool {
	switch held := slices.IndexFunc(b.Holds, in.namesHold); in.Action {
	case Action_LOCK:
		return b.Lock.GetUntil() == in.Lock.Until
	case Action_HOLD:
		return held >= 0 && bytes.Equal(encode(b.Holds[held]), encode(in.Hold))
	default:
		return in.Action == Action_RELEASE && held < 0
	}
}

// neverAccepted reports whether a twin's live record shows that the number of the home's removal had another outcome.
func (m *machine) neverAccepted(b *Backup, removal *Intent) bool {
	return removal.Decided && b.History == nil && b.ID().Home() != m.at.Site && b.Sequence >= removal.Sequence
}
