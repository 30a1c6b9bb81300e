package catalog

import (
	"bytes"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// FirstSequence numbers the intent that ends an upload, by commit or by abort.
const FirstSequence = 1

// GetIntent returns the backup's outstanding intent at its home, or nil.
func GetIntent(r rsm.Reader, id vault.BackupID) *Intent {
	return decode[Intent](r.Get(keyFor(r, intentTable).id(id)))
}

func (m *machine) putIntent(id vault.BackupID, in *Intent) {
	raw := m.borrow(in.SizeVT())
	mustEncode(in.MarshalToSizedBufferVT(raw))
	m.Set(m.key(intentTable).id(id), raw)
	m.at.Emit(workEvent)
}

func verdictKey(id vault.BackupID, request []byte) key {
	return append(verdictTable.key().id(id), request...)
}

// GetVerdict returns how a client's request ended, or nil if it has not.
// An erasure that is done may still have to be finished; see Intent.Decided.
func GetVerdict(r rsm.Reader, id vault.BackupID, request []byte) *Verdict {
	return decode[Verdict](r.Get(verdictKey(id, request)))
}

func (m *machine) noteDone(id vault.BackupID, request []byte) {
	if len(request) > 0 && GetVerdict(m, id, request).GetEvent() == nil {
		m.Set(verdictKey(id, request), encode(&Verdict{Ended: true}))
	}
}

// doneRequests returns the IDs of the requests that have changed a backup, and the events that are kept for them.
func doneRequests(r rsm.Reader, id vault.BackupID) (requests [][]byte, events []*Event) {
	prefix := verdictKey(id, nil)
	for k, raw := range rsm.ScanPrefix(r, prefix) {
		verdict := decode[Verdict](slices.Clone(raw))
		if verdict.Refusal == nil {
			requests = append(requests, slices.Clone(k[len(prefix):]))
		}
		if verdict.Event != nil {
			events = append(events, verdict.Event)
		}
	}
	return requests, events
}

// intend logs a change's intent, or its refusal. Either uses the sequence number up,
// so the same command can never be judged a second time, by a later clock (R5).
func (m *machine) intend(id vault.BackupID, in *Intent) error {
	if !in.wellFormed() || in.Decided {
		return malformed("intent")
	}
	b := liveBackup(m, id)
	if b == nil || in.Sequence != b.Sequence+1 || GetVerdict(m, id, in.Request) != nil {
		return nil // overtaken; the driver reads what happened
	}
	if GetIntent(m, id) != nil {
		return vault.Errorf(vault.Busy, "another change to backup %s is under way", id)
	}
	if CopyLost(m, in) {
		return vault.Errorf(vault.Unavailable, "the redacted copy of backup %s was given up", id)
	}
	b.Sequence = in.Sequence
	m.putBackup(id, b)
	if refusal := check(m, m.meta.now(), b, in); refusal != nil {
		m.conclude(b, in, refusal)
		return nil
	}
	m.putIntent(id, in)
	return nil
}

// refuse ends a request for good, unless it has ended or has an intent outstanding.
// Another copy of the request may still be on its way, and must find it refused.
func (m *machine) refuse(id vault.BackupID, c *Refuse) error {
	in := c.GetIntent()
	if len(in.GetRequest()) == 0 || c.Refusal == nil {
		return malformed("refusal")
	}
	b := liveBackup(m, id)
	if b != nil && GetVerdict(m, id, in.Request) == nil && !bytes.Equal(GetIntent(m, id).GetRequest(), in.Request) {
		m.conclude(b, in, c.Refusal)
	}
	return nil
}

// conclude records how a change ended, for its client and in the audit trail.
func (m *machine) conclude(b *Backup, in *Intent, refusal *Refusal) {
	if in.EventAtTwin && refusal == nil {
		m.auditDone(b.ID(), changeEvent(b, in, nil))
		return
	}
	if len(in.Request) > 0 {
		m.Set(verdictKey(b.ID(), in.Request), encode(&Verdict{Ended: true, Refusal: refusal}))
	}
	if refusal == nil || in.Action != Action_EXPIRE {
		m.record(changeEvent(b, in, refusal))
	}
}

// decide is the twin's step. It repeats its last decision to a duplicate, and has none for an older intent.
func (m *machine) decide(id vault.BackupID, c *Decide) (*Decision, error) {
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
		return nil, vault.Errorf(vault.Unavailable, "the other site does not hold backup %s", id)
	case c.Cancel || CopyLost(m, in):
		decision.Refusal = &Refusal{Kind: uint32(vault.Unavailable), Reason: "the change was interrupted", Cancelled: true}
	case in.Action != Action_LOCK:
		decision.Refusal = check(m, m.meta.now(), b, in)
	}
	b.Sequence, b.LastRefusal = in.Sequence, decision.Refusal
	if decision.Refusal == nil {
		if in.EventAtTwin {
			m.auditDone(id, changeEvent(b, in, nil))
		} else if !in.Action.removes() {
			m.noteDone(id, in.Request) // for a home that loses its log
		}
		m.enact(b, in)
	} else {
		m.putBackup(id, b)
	}
	return decision, nil
}

// accept commits at the twin, which never refuses, but waits for the whole refset (R5).
func (m *machine) accept(id vault.BackupID, c *Decide) error {
	if len(c.Backup.GetWraps()) != vault.Sites || c.Intent.Sequence != FirstSequence {
		return malformed("commit")
	}
	parts, err := m.gather(id, c.Refs)
	if err != nil {
		return err
	}
	m.closeUpload(id, GetUpload(m, id))
	m.add(id, c.Backup, parts)
	return nil
}

// settle logs the twin's decision at the home.
func (m *machine) settle(id vault.BackupID, decision *Decision) {
	in := GetIntent(m, id)
	if in == nil || in.Decided || in.Sequence != decision.GetSequence() || in.Round != decision.GetRound() || decision.GetMayLack() {
		return
	}
	m.Delete(m.key(intentTable).id(id))
	m.settleMembers(in)
	if decision.Refusal != nil {
		m.dropCopy(in)
	}
	// A cancelled request has not ended: its driver may try again, or refuse it.
	if in.Sequence == FirstSequence || decision.Refusal.GetCancelled() {
		return
	}
	b := liveBackup(m, id)
	m.conclude(b, in, decision.Refusal)
	if decision.Refusal != nil {
		return
	}
	m.enact(b, in)
	if in.Action.removes() {
		in.Decided, in.Copy = true, nil
		m.putIntent(id, in)
	}
}

func (m *machine) finish(id vault.BackupID) {
	if GetIntent(m, id).GetDecided() {
		m.Delete(intentTable.key().id(id))
		m.shredded(id)
	}
}

// Outstanding is an intent that its home has yet to finish.
type Outstanding struct {
	ID     vault.BackupID
	Intent *Intent
}

// Intents returns up to limit outstanding intents.
func Intents(r rsm.Reader, limit int) (all []Outstanding) {
	for k, raw := range rsm.ScanPrefix(r, intentTable.key()) {
		if all = append(all, Outstanding{idAtEnd(k), decode[Intent](slices.Clone(raw))}); len(all) == limit {
			break
		}
	}
	return all
}
