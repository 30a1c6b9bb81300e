package catalog

import "github.com/lockvault/lockvault/internal/base/vault"

// decide is the twin's step (R5). It repeats a decision only to the intent that it was made on.
func (m *machine) decide(id vault.BackupID, c *Decide) (decision *Decision, err error) {
	if c.GetName() == 0 {
		return m.decideByNumber(id, c)
	}
	in := c.GetIntent()
	decision = &Decision{Sequence: in.GetSequence(), Round: in.GetRound(), Name: c.Name}
	switch in.GetAction() {
	case Action_COMMIT:
		if !Ended(m, id) {
			if err = m.accept(id, c); err == nil {
				m.doubt(id, commitInDoubt)
			}
		} else if FateOf(m, id) == NeverCommitted {
			decision.Buried, decision.Refusal = id[:], Refused(vault.NotFound, "%v", NoSuchUpload(id))
		}
	case Action_COMMIT_GROUP:
		decision.Buried, err = m.decideGroup(id, c)
	case Action_ABORT:
		if !Ended(m, id) {
			m.bury(id, GetUpload(m, id))
		}
	default:
		if in.GetParked() {
			decision.Refusal, err = m.decideParked(id, c)
		} else {
			err = m.decideChange(id, c, decision)
		}
	}
	return decision, err
}

// decideChange judges a change only by a record that has all of the home's earlier ones, and no others.
func (m *machine) decideChange(id vault.BackupID, c *Decide, decision *Decision) error {
	b, theirs := storedBackup(m, id), c.Standing
	switch {
	case !c.Intent.wellFormed() || theirs == nil:
		return malformed("decision")
	case b == nil || standingOf(b, false).aborted():
		return notHeld(id)
	}
	if b.History.last() != c.Name {
		if b.Gone == nil && theirs.History != nil && behind(false, b, false, standingOf(theirs, false)) {
			m.level(b, theirs)
		}
		own := standingOf(b, false)
		if behind(true, theirs, false, own) {
			decision.Ahead = changesOf(m, b)
			return nil
		}
		if b.Gone != nil {
			return notHeld(id)
		}
		b.History = b.History.with(max(own.count, standingOf(theirs, false).count)+1, c.Name)
		if c.Cancel && c.Intent.Action == Action_HOLD && c.Intent.Hold.Distinct {
			b.History.CancelledHolds = withName(b.History.CancelledHolds, c.Name)
		}
		m.doubtChange(b, c.Intent, m.judge(b, c))
	}
	decision.History, decision.Refusal = b.History, b.LastRefusal
	return nil
}

// judge makes a change or refuses it, and stores the record.
func (m *machine) judge(b *Backup, c *Decide) (refusal *Refusal) {
	id, in := b.ID(), c.Intent
	if c.Cancel || CopyLost(m, in) {
		refusal = cancelled()
	} else if in.Action != Action_LOCK {
		refusal = check(m, m.meta.now(), b, in)
	}
	b.Sequence, b.LastRefusal = in.Sequence, refusal
	if refusal != nil {
		m.putBackup(id, b)
		return refusal
	}
	if in.EventAtTwin {
		m.auditDone(id, changeEvent(b, in, nil))
	} else if !in.Action.removes() {
		m.noteDone(id, in.Request) // for a home that loses its log
	}
	m.enact(b, in)
	return nil
}

// accept commits at the twin, which judges nothing, but waits for the whole refset (R5).
func (m *machine) accept(id vault.BackupID, c *Decide) error {
	if len(c.Backup.GetWraps()) != vault.Sites || c.Intent.Sequence != FirstSequence {
		return malformed("commit")
	}
	parts, err := m.gatherToFile(id, c.Refs)
	if err != nil {
		return err
	}
	m.closeUpload(id, GetUpload(m, id))
	m.add(id, c.Backup, parts)
	return nil
}

func notHeld(id vault.BackupID) error {
	return vault.Errorf(vault.Unavailable, "the other site does not hold backup %s", id)
}

func cancelled() *Refusal {
	return &Refusal{Kind: uint32(vault.Unavailable), Reason: "the change was interrupted", Cancelled: true}
}
