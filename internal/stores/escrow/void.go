package escrow

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// lostWithDisks is why a void change did not act.
const lostWithDisks = "it was logged on disks that the site then ran without, so its earlier entry never took effect"

var voidPrefix = []byte{byte(rsm.Escrow), 'v'}

func voidKey(key uint64) []byte { return binary.BigEndian.AppendUint64(slices.Clip(voidPrefix), key) }

// Lodged returns the deposits that could be voided, without their events. This site has neither their changes nor their entries.
func Lodged(r rsm.Reader) (open []*Deposit) {
	for _, d := range deposits(r) {
		if d.Name != nil && !d.Redeemed && !d.recorded(r) {
			open = append(open, &Deposit{Key: d.Key, Machine: d.Machine, Name: d.Name})
		}
	}
	return open
}

// Recorded reports whether a site's trails have a deposit's entries, which are logged with its change.
func Recorded(r rsm.Reader, key uint64) bool { return catalog.Noted(r, KeyOf(key, 0)) }

// ToVoid returns the command that voids a deposit of the log's, unless its change has been made.
func ToVoid(key uint64) []byte { return encode(&Command{Op: &Command_Void{Void: &Deposit{Key: key}}}) }

// void takes a key, or a whole record from the other site.
func void(store rsm.Writer, d *Deposit) {
	own := decodeDeposit(store.Get(depositKey(d.GetKey())))
	if len(d.GetEvents()) == 0 {
		d = own
	}
	if d == nil || own.GetRedeemed() || IsVoid(store, d.Key) {
		return
	}
	if drop(store, d.Key); len(d.Events) > 0 {
		store.Set(voidKey(d.Key), encode(d))
	}
}

// IsVoid reports whether the change with a key was lost by the first site.
func IsVoid(r rsm.Reader, key uint64) bool { return r.Get(voidKey(key)) != nil }

// Voided yields the deposits of all such changes.
func Voided(r rsm.Reader) iter.Seq[*Deposit] {
	return func(yield func(*Deposit) bool) {
		for _, raw := range rsm.ScanPrefix(r, voidPrefix) {
			if !yield(decodeDeposit(raw)) {
				return
			}
		}
	}
}

// Copies yields commands that tell another site which changes are void.
func Copies(r rsm.Reader) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for d := range Voided(r) {
			if !yield(encode(&Command{Op: &Command_Void{Void: d}})) {
				return
			}
		}
	}
}

// ToRetract returns the catalog's commands that follow each entry of a void change with its refusal, where the trails have only the entry.
func (d *Deposit) ToRetract(r rsm.Reader, date int64) (commands [][]byte) {
	for i, event := range d.Events {
		if nonce := KeyOf(d.Key, i, "void"); catalog.Noted(r, event.Nonce()) && !catalog.Noted(r, nonce) {
			refusal := event.CloneVT()
			refusal.Date, refusal.Refused = max(date, event.Date), lostWithDisks
			refusal.SetNonce(nonce)
			commands = append(commands, catalog.NoteCommand(&catalog.Note{Nonce: nonce, Event: refusal}))
		}
	}
	return commands
}
