package catalog

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"iter"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/audit"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// Event is one entry of an audit trail.
type Event = audit.Event

// Each site of a cell writes one audit trail, and keeps a copy of its twin's.
// Entry 0 of a trail is its end: the number and the hash of its last entry.

func auditKey(origin vault.Site, n uint64) key { return append(auditTable.key(), byte(origin)).u64(n) }

// TrailEnd returns how many entries of a site's trail are held here, and the last one's hash.
func TrailEnd(r rsm.Reader, origin vault.Site) (length uint64, hash []byte) {
	end := r.Get(auditKey(origin, 0))
	if end == nil {
		return 0, nil
	}
	return numberIn(end), end[8:]
}

// Trail yields the stored entries of a site's trail after the given number, each valid until the next.
func Trail(r rsm.Reader, origin vault.Site, after uint64) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, entry := range r.Scan(auditKey(origin, after+1), auditKey(origin+1, 0)) {
			if !yield(entry) {
				return
			}
		}
	}
}

func (m *machine) extendTrail(origin vault.Site, n uint64, entry []byte) {
	hash := sha256.Sum256(entry)
	m.Set(auditKey(origin, n), entry)
	m.Set(auditKey(origin, 0), append(number(n), hash[:]...))
}

// auditDone records a change that a request has made, once. The twin keeps the event with the request's
// verdict, and hands it back to a home that lost its log before its trail was copied.
func (m *machine) auditDone(id vault.BackupID, event *Event) {
	if GetVerdict(m, id, event.Request) != nil {
		return
	}
	verdict := &Verdict{Ended: true}
	if id.Home() == m.at.Site {
		m.record(event)
	} else {
		verdict.Event = event
	}
	m.Set(verdictKey(id, event.Request), encode(verdict))
}

func (m *machine) auditFirstLock(b *Backup) {
	event := &Event{Date: cmp.Or(b.Unparked, b.Imported, b.Created), Action: "lock", By: b.Source, Backup: b.Id, Source: b.Source, Detail: "until " + dateText(b.Lock.Until)}
	if b.LockedBy != "" {
		event.By, event.Request = b.LockedBy, b.Id
		m.auditDone(b.ID(), event)
	} else if b.ID().Home() == m.at.Site {
		m.record(event)
	}
}

func (m *machine) record(event *Event) {
	length, hash := TrailEnd(m, m.at.Site)
	event.Number, event.Previous = length+1, hash
	m.extendTrail(m.at.Site, event.Number, encode(event))
	m.useNonce(event)
	m.at.Emit(workEvent)
}

// useNonce notes that a trail has gained an event, and reports whether that has a nonce.
func (m *machine) useNonce(event *Event) bool {
	nonce := event.Nonce()
	if nonce != 0 {
		m.Set(nonceTable.key().u64(nonce), present)
	}
	return nonce != 0
}

var nonceEvent = []byte{'n'}

// CopiesNonce reports whether the catalog's event says that an entry with a nonce has come from the twin.
func CopiesNonce(event []byte) bool { return bytes.Equal(event, nonceEvent) }

func changeEvent(b *Backup, in *Intent, refusal *Refusal) *Event {
	event := &Event{
		Date: in.Date, Action: strings.ToLower(in.Action.String()), By: in.By,
		Backup: b.Id, Source: b.Source, Refused: refusal.GetReason(),
	}
	if in.EventAtTwin && refusal == nil {
		if event.Request = in.Request; len(in.Request) == 0 { // no client asked for it
			event.Request = append(number(uint64(in.Date)), number(in.Sequence)...)
		}
	}
	switch {
	case in.Redacts:
		if event.Action = "redact"; len(in.Replacement) == idSize && (refusal == nil || in.Copy == nil) {
			event.Detail = "replaced by " + vault.BackupID(in.Replacement).String()
		}
	case in.Lock != nil:
		event.Detail = "until " + dateText(in.Lock.Until)
	case in.Keep != nil:
		event.Detail = "until " + dateText(in.Keep.Until)
	case in.Amendment.GetHidden():
		event.Detail = "hidden, to expire once no lock or hold is left"
	case in.Amendment != nil:
		event.Detail = "tags replaced"
	case in.Hold != nil:
		event.Detail = fmt.Sprintf("%q: %s", in.Hold.Name, in.Hold.Reason)
	}
	return event
}

// NoteCommand returns the command that adds an event to this site's trail, unless its nonce has been used.
func NoteCommand(note *Note) []byte {
	note.Event.Clip()
	return (&Command{Op: &Command_Note{Note: note}}).Encode()
}

// Noted reports whether a nonce has been used.
func Noted(r rsm.Reader, nonce uint64) bool { return r.Get(nonceTable.key().u64(nonce)) != nil }

// recentEntries bounds the search for an event that an earlier try of its request has recorded.
const recentEntries = 1 << 20

// RecordedLately reports whether a site's trail has an entry that says the same as an event, under the same nonce.
// The nonce alone does not show that, since a client chooses what it is made from.
func RecordedLately(r rsm.Reader, origin vault.Site, event *Event) bool {
	if !Noted(r, event.Nonce()) {
		return false
	}
	length, _ := TrailEnd(r, origin)
	for back := range min(length, recentEntries) {
		e := decode[Event](TrailEntry(r, origin, length-back))
		if e.Nonce() == event.Nonce() && e.Action == event.Action && e.By == event.By && e.Detail == event.Detail {
			return e.Refused == event.Refused
		}
	}
	return false
}

func (m *machine) note(c *Note) error {
	if c.GetEvent().GetAction() == "" {
		return malformed("note")
	}
	if seen := nonceTable.key().u64(c.Nonce); m.Get(seen) == nil {
		if !m.countRepeat(c.Ration, c.Event) {
			m.Set(seen, present)
			m.record(c.Event)
		}
		if c.Covers != 0 {
			m.Set(nonceTable.key().u64(c.Covers), present)
		}
	}
	return nil
}

// ToMirror returns the command that copies this site's trail, after an entry, to the twin. Its seal is yet to be signed.
// Mirrored reads its result.
func ToMirror(r rsm.Reader, origin vault.Site, after uint64) *Command {
	mirror, size := &Mirror{}, 0
	for entry := range Trail(r, origin, after) {
		mirror.Entries = append(mirror.Entries, bytes.Clone(entry))
		if size += len(entry); size >= PartBytes {
			break
		}
	}
	last := after + uint64(len(mirror.Entries))
	hash := sha256.Sum256(TrailEntry(r, origin, last))
	mirror.Seal = &audit.Seal{Entries: last, Hash: hash[:]}
	return &Command{Op: &Command_Mirror{Mirror: mirror}}
}

// Mirrored returns how many entries the twin said that it holds.
func Mirrored(result []byte) uint64 { return numberIn(result) }

func (m *machine) mirror(c *Mirror) ([]byte, error) {
	origin := m.at.Site.Other()
	var chain audit.Chain
	chain.Length, chain.Hash = TrailEnd(m, origin)
	for _, entry := range c.GetEntries() {
		// An entry that does not follow is a repeat, or comes after a gap that the result shows.
		if event, err := chain.Follow(entry); err == nil {
			if m.extendTrail(origin, chain.Length, entry); m.useNonce(event) {
				m.at.Emit(nonceEvent)
			}
		}
	}
	m.keepSeal(c.GetSeal(), chain)
	return number(chain.Length), nil
}
