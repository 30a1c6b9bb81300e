// Package audit is the format of an audit trail. Each entry holds the hash of the one
// before, so the last entry's hash vouches for all of them.
package audit

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Chain checks a trail's entries in order. The zero value stands before the first.
type Chain struct {
	Length uint64
	Hash   []byte
}

// Follow moves on to the next entry, and fails if it does not continue the chain.
func (c *Chain) Follow(entry []byte) (*Event, error) {
	event := new(Event)
	if err := event.UnmarshalVT(entry); err != nil || event.Number != c.Length+1 || !bytes.Equal(event.Previous, c.Hash) {
		return nil, vault.Errorf(vault.Damaged, "the audit trail is broken after entry %d", c.Length)
	}
	hash := sha256.Sum256(entry)
	c.Length, c.Hash = event.Number, hash[:]
	return event, nil
}

// Append makes an event the chain's next, as its site does when it records one.
func (c *Chain) Append(event *Event) {
	event.Number, event.Previous = c.Length+1, c.Hash
	entry, _ := event.MarshalVT() // no field can fail
	hash := sha256.Sum256(entry)
	c.Length, c.Hash = event.Number, hash[:]
}

// The actions of the entries with which a site says what became of its trail when it took the other's copy.
const (
	// Moved is for entries that a site recorded on old disks.
	Moved = "trail-moved"
	// Forked is for entries that the other site had confirmed: one of the two copies has been rewritten.
	Forked = "trail-forked"
	// Unsigned is for entries that only the other site's copy had, and that their own site had not signed.
	Unsigned = "trail-unsigned"
	// Repeat takes the place of a moved entry's action if the other site's copy has the same event.
	Repeat = "trail-repeat"
)

// IsAboutTrail reports whether the event has one of those actions.
func (e *Event) IsAboutTrail() bool { return strings.HasPrefix(e.Action, "trail-") }

// MovedFormat starts the detail of a Moved or a Forked entry. It takes how many were moved, and the number that the first had.
const MovedFormat = "the %d entries before this one stood from number %d on"

// repeatFormat starts the detail of a Repeat entry. It takes the event's own action, and the number of the entry that has it.
const repeatFormat = "%q is in entry %d already. "

// MarkRepeat makes an event say that an earlier entry has it, so that no reader counts it twice.
func (e *Event) MarkRepeat(of uint64) {
	e.Action, e.Detail = Repeat, fmt.Sprintf(repeatFormat, e.Action, of)+e.Detail
}

// Original undoes MarkRepeat, and returns the number that it was given. Any other event is its own original, with 0.
func (e *Event) Original() (original *Event, of uint64) {
	if e.Action != Repeat {
		return e, 0
	}
	original = e.CloneVT()
	if _, err := fmt.Sscanf(e.Detail, strings.TrimSpace(repeatFormat), &original.Action, &of); err != nil {
		return e, 0
	}
	original.Detail = strings.TrimPrefix(e.Detail, fmt.Sprintf(repeatFormat, original.Action, of))
	return original, of
}

// MaxTextBytes bounds each text of an event, so that any entry fits in the command that copies it.
const MaxTextBytes = 64 << 10

// Clip cuts the texts that may hold whatever a client sent.
func (e *Event) Clip() {
	for _, text := range []*string{&e.By, &e.Source, &e.Detail, &e.Refused} {
		if len(*text) > MaxTextBytes {
			*text = strings.ToValidUTF8((*text)[:MaxTextBytes], "")
		}
	}
}

// SetNonce names an event that is about no one backup, so that a site can tell whether its trail has it.
func (e *Event) SetNonce(nonce uint64) { e.Request = binary.BigEndian.AppendUint64(nil, nonce) }

// Nonce returns what SetNonce was given, or 0.
func (e *Event) Nonce() uint64 {
	if len(e.Backup) > 0 || len(e.Request) != 8 {
		return 0
	}
	return binary.BigEndian.Uint64(e.Request)
}
