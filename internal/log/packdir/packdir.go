// Package packdir is a cell's pack directory: where each pack's shards are, and
// whether each slot is live, condemned or reclaimed.
//
// A slot is reclaimed only by the second of two cycles that found it unmarked
// with no rescue between them, and stays reclaimed unless its pack is stored anew. A shard begun before the
// fence is never given a place. The package does no I/O.
package packdir

import (
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// formatVersion is the first byte of a command. Records gain fields as protocol buffers do.
const formatVersion = 4

// The second byte of each key.
const (
	cycleTable     = 'c' // the applied cycle
	totalsTable    = 't' // Totals
	packTable      = 'p' // pack ID: Pack
	deadTable      = 'd' // pack ID: it has reclaimed slots that are not trimmed
	memberTable    = 'm' // a merged pack's ID, and a member's first slot in it: the member's ID
	fenceTable     = 'f' // the fence
	barredTable    = 'b' // Barred
	waitTable      = 'w' // the first cycle whose packs may wait
	lackTable      = 'l' // the cells of this site that lack packs, two bytes each
	listTable      = 'x' // a List, and the ID of a pack in any cell of the site: its slots on that list
	listCountTable = 'n' // a List: how many packs it has
	tallyTable     = '#' // sums of the pack table
)

// The first byte of each event.
const (
	// CycleApplied says that Cycle has grown.
	CycleApplied = 'c'
	// LackChanged says that Lacking has changed.
	LackChanged = 'l'
	// LossChanged says that OwnLosses may have changed.
	LossChanged = 'x'
	// MissingChanged says that some slots have gone missing, or been found.
	MissingChanged = 'g'
	// SlotsTrimmed says that some bytes may leave the disks.
	SlotsTrimmed = 't'
	// SlotsMended says that the bytes of some slots were replaced.
	SlotsMended = 'm'
	// ShardsPlaced is followed by a pack's ID and the nodes of its shards, four bytes each.
	ShardsPlaced = 'p'
	// Rush says that a pack has come from a node that is busy with clients.
	Rush = 'r'
)

// present is the value of a key that needs none.
var present = []byte{1}

func key(table byte, id []byte) []byte {
	return append(append(make([]byte, 0, 2+len(id)), byte(rsm.Packdir), table), id...)
}

// Apply is the directory's rsm.Apply.
func Apply(store rsm.Writer, at *rsm.Entry, command []byte) ([]byte, error) {
	if err := rsm.CheckFormat("a command of the pack directory", command, formatVersion); err != nil {
		return nil, err
	}
	var c Command
	if err := c.UnmarshalVTUnsafe(command[1:]); err != nil {
		return nil, vault.Errorf(vault.Invalid, "pack directory: malformed command: %v", err)
	}
	if err := rsm.CheckKnown("a command of the pack directory", &c); err != nil {
		return nil, err
	}
	d := &directory{store: store, at: at, totals: Sum(store), result: Result{Cycle: uint64(Cycle(store))}}
	if err := d.run(&c); err != nil {
		return nil, err
	}
	if d.changed {
		store.Set(key(totalsTable, nil), encode(d.totals))
	}
	return encode(&d.result), nil
}

// directory is the state while one command runs. Each command checks all of
// its input before it writes, since a refusal must change nothing.
type directory struct {
	store   rsm.Writer
	at      *rsm.Entry
	totals  *Totals
	changed bool // totals must be written
	result  Result
}

func (d *directory) run(c *Command) error {
	switch {
	case c.Register != nil:
		return d.register(c.Register)
	case c.Merge != nil:
		return d.merge(c.Merge)
	case c.Rescue != nil:
		return d.rescue(c.Rescue)
	case c.Sweep != nil:
		return d.sweep(c.Sweep)
	case c.Relocate != nil:
		return d.relocate(c.Relocate)
	case c.Trim != nil:
		return d.trim(c.Trim)
	case len(c.EndWaits) > 0:
		d.endWaits(c.EndWaits)
		return nil
	case c.MarkLost != nil:
		d.markLost(c.MarkLost)
		return nil
	case c.MarkMissing != nil:
		return d.markMissing(c.MarkMissing)
	case c.Recount != nil:
		d.recount(c.Recount)
		return nil
	case c.MarkSpoilt != nil:
		return d.markSpoilt(c.MarkSpoilt)
	case c.Listing != nil:
		return d.list(c.Listing)
	case c.Lack != nil:
		d.lack(c.Lack)
		return nil
	case c.Resume != nil:
		d.resume(c.Resume)
		return nil
	case c.Bar != nil:
		d.bar(c.Bar)
		return nil
	case c.Tally:
		d.tallyMore()
		return nil
	case c.Fence != nil:
		d.raiseFence(c.Fence.Before)
		return nil
	}
	return vault.Errorf(vault.Invalid, "pack directory: the command is not known to this release")
}

// Encode returns the command as Apply takes it.
func (c *Command) Encode() []byte { return append([]byte{formatVersion}, encode(c)...) }

// Propose logs the command and returns its result.
func (c *Command) Propose(ctx context.Context, log rsm.Log) (*Result, error) {
	raw, err := log.Propose(ctx, rsm.Packdir, c.Encode())
	if err != nil {
		return nil, err
	}
	result := new(Result)
	return result, result.UnmarshalVTUnsafe(raw)
}

func encode(message interface{ MarshalVT() ([]byte, error) }) []byte {
	raw, err := message.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("pack directory: encode %T: %v", message, err))
	}
	return raw
}

// mustRead stops the node if its own store holds a record that it did not write.
func mustRead(err error) {
	if err != nil {
		panic(fmt.Sprintf("pack directory: unreadable record: %v", err))
	}
}

// Cycle returns the last cycle that the directory has applied in full.
func Cycle(r rsm.Reader) vault.Cycle { return vault.Cycle(number(r, key(cycleTable, nil))) }

// number reads a key that holds one, and is absent for zero.
func number(r rsm.Reader, k []byte) uint64 {
	if raw := r.Get(k); raw != nil {
		return binary.BigEndian.Uint64(raw)
	}
	return 0
}

func (d *directory) setNumber(k []byte, n uint64) {
	if n == 0 {
		d.store.Delete(k)
	} else {
		d.store.Set(k, binary.BigEndian.AppendUint64(nil, n))
	}
}

// Sum returns the directory's totals.
func Sum(r rsm.Reader) *Totals {
	totals := new(Totals)
	mustRead(totals.UnmarshalVTUnsafe(r.Get(key(totalsTable, nil))))
	return totals
}

// Get returns a pack's record, or nil. Its byte fields must not be changed.
func Get(r rsm.Reader, id vault.PackID) *Pack { return get(r, id[:]) }

func get(r rsm.Reader, id []byte) *Pack {
	raw := r.Get(key(packTable, id))
	if raw == nil {
		return nil
	}
	p := new(Pack)
	mustRead(p.UnmarshalVTUnsafe(raw))
	return p
}

// Stored yields the records of the packs that have shards, in the order of their IDs. The caller may keep them.
func Stored(r rsm.Reader) iter.Seq[*Pack] { return StoredFrom(r, vault.PackID{}) }

// StoredFrom is Stored from an ID on.
func StoredFrom(r rsm.Reader, first vault.PackID) iter.Seq[*Pack] {
	return records(r, first[:], nil, func(p *Pack) bool { return p.Place == nil })
}

// All yields the records of the packs that refs name, in the order of their IDs. The caller may keep them.
func All(r rsm.Reader) iter.Seq[*Pack] { return Between(r, nil, nil) }

func scan(r rsm.Reader, from, to []byte) iter.Seq2[[]byte, []byte] {
	if to == nil {
		return r.Scan(key(packTable, from), rsm.PrefixEnd(key(packTable, nil)))
	}
	return r.Scan(key(packTable, from), key(packTable, to))
}

// After returns the ID of the record that comes count places after an ID, or nil.
func After(r rsm.Reader, from []byte, count int) []byte {
	for k := range scan(r, from, nil) {
		if count--; count < 0 {
			return slices.Clone(k[len(k)-idSize:])
		}
	}
	return nil
}

// Between is All for the IDs from one and before another. Nil is no bound.
func Between(r rsm.Reader, from, to []byte) iter.Seq[*Pack] {
	return records(r, from, to, func(p *Pack) bool { return !p.Merged })
}

func records(r rsm.Reader, from, to []byte, wanted func(*Pack) bool) iter.Seq[*Pack] {
	return func(yield func(*Pack) bool) {
		for _, raw := range scan(r, from, to) {
			p := new(Pack)
			mustRead(p.UnmarshalVT(raw))
			if wanted(p) && !yield(p) {
				return
			}
		}
	}
}

// Dead yields the packs with reclaimed slots that are not yet trimmed.
func Dead(r rsm.Reader) iter.Seq[*Pack] {
	return func(yield func(*Pack) bool) {
		prefix := key(deadTable, nil)
		for k := range rsm.ScanPrefix(r, prefix) {
			if !yield(get(r, k[len(prefix):])) {
				return
			}
		}
	}
}
