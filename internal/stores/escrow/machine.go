// Package escrow keeps a change to the map, a case or a credential together with its audit entries, though the
// first site is destroyed while they cross the link one by one.
//
// The second site takes both before the first logs either. If the entries arrive, it makes the change.
// If the change arrives, it keeps the entries for a first site that has lost them. If the first site
// starts without either, the change is void, and both sites keep a record of that.
package escrow

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// formatVersion is the first byte of a command and of a stored deposit.
const formatVersion = 2

// lapseAfter is how long a deposit is kept of which nothing more is heard. Only a later one ends it, which shows the link to be whole.
const lapseAfter = time.Hour

var depositPrefix = []byte{byte(rsm.Escrow), 'd'}

func depositKey(key uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(depositPrefix), key)
}

func commandKey(key uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(rsm.Escrow), 'c'}, key)
}

// KeyOf makes a key from what tells one change from all others.
func KeyOf(parts ...any) uint64 {
	digest := sha256.Sum256(fmt.Appendf(nil, "%#v", parts))
	return binary.BigEndian.Uint64(digest[:])
}

func encode(m interface{ MarshalVT() ([]byte, error) }) []byte { return encodeAs(formatVersion, m) }

func encodeAs(version byte, m interface{ MarshalVT() ([]byte, error) }) []byte {
	raw, _ := m.MarshalVT() // no field can fail
	return append([]byte{version}, raw...)
}

func decodeDeposit(raw []byte) *Deposit {
	d := new(Deposit)
	if raw == nil || d.UnmarshalVT(raw[1:]) != nil { // Apply wrote it, so it cannot fail
		return nil
	}
	return d
}

func deposits(r rsm.Reader) (all []*Deposit) {
	for _, raw := range rsm.ScanPrefix(r, depositPrefix) {
		all = append(all, decodeDeposit(raw))
	}
	return all
}

// missing returns the events that this site's copy of the trail lacks.
func (d *Deposit) missing(r rsm.Reader) []*catalog.Event {
	return slices.DeleteFunc(slices.Clone(d.Events), func(e *catalog.Event) bool { return catalog.Noted(r, e.Nonce()) })
}

func (d *Deposit) recorded(r rsm.Reader) bool { return len(d.missing(r)) < len(d.Events) }

func drop(store rsm.Writer, key uint64) {
	store.Delete(depositKey(key))
	store.Delete(commandKey(key))
}

// Apply implements rsm.Apply.
func Apply(store rsm.Writer, _ *rsm.Entry, raw []byte) ([]byte, error) {
	if err := rsm.CheckFormat("a deposit", raw, formatVersion); err != nil {
		return nil, err
	}
	var command Command
	if err := command.UnmarshalVT(raw[1:]); err != nil {
		return nil, vault.Errorf(vault.Invalid, "malformed deposit: %w", err)
	}
	if err := rsm.CheckKnown("a deposit", &command); err != nil {
		return nil, err
	}
	switch op := command.Op.(type) {
	case *Command_Take:
		take(store, op.Take, raw[0])
	case *Command_Drop:
		drop(store, op.Drop)
	case *Command_Void:
		void(store, op.Void)
	}
	return nil, nil
}

// take stores a deposit under its command's version, as a replica did that applied it before an upgrade.
func take(store rsm.Writer, d *Deposit, version byte) {
	now := catalog.Now(store).RunTime
	for _, old := range deposits(store) {
		if !old.Redeemed && now-old.Taken > int64(lapseAfter) && !old.recorded(store) {
			drop(store, old.Key)
		}
	}
	if store.Get(depositKey(d.Key)) != nil || IsVoid(store, d.Key) || len(d.Events) > 0 && len(d.missing(store)) == 0 {
		return
	}
	if len(d.Command) > 0 {
		store.Set(commandKey(d.Key), d.Command)
	}
	store.Set(depositKey(d.Key), encodeAs(version, &Deposit{Key: d.Key, Events: d.Events, Machine: d.Machine, Taken: now, Name: d.Name, Request: d.Request}))
}

// Redeem is for another machine, as it makes a change that may have been deposited.
func Redeem(store rsm.Writer, key uint64) {
	stored := store.Get(depositKey(key))
	d := decodeDeposit(stored)
	if d == nil {
		return
	}
	if drop(store, key); len(d.missing(store)) > 0 {
		d.Redeemed = true
		store.Set(depositKey(key), encodeAs(stored[0], d))
	}
}

// Owed yields the catalog's commands that give the first site the entries of changes which are made (R8, R16).
// It records those that it lacks.
func Owed(r rsm.Reader) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, d := range deposits(r) {
			if !d.Redeemed && !d.recorded(r) {
				continue
			}
			for _, event := range d.missing(r) {
				if !yield(catalog.NoteCommand(&catalog.Note{Nonce: event.Nonce(), Event: event})) {
					return
				}
			}
		}
	}
}
