package packdir

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/lockvault/lockvault/internal/kv"
	"github.com/lockvault/lockvault/internal/vault"
)

const (
	// StripeCycles is for how many cycles after it was begun a stripe may be registered.
	// Past that, no record is needed to know that an unregistered stripe is an orphan.
	StripeCycles = 64
	// maxForgotten bounds the closed stripes that one command forgets.
	maxForgotten = 1 << 16

	idSize = len(vault.PackID{})
)

// StripePacks returns the packs that a stripe holds.
func StripePacks(r kv.Reader, stripeID []byte) (packs []vault.PackID) {
	for id := range slices.Chunk(r.Get(key(stripeTable, stripeID)), idSize) {
		packs = append(packs, vault.PackID(id))
	}
	return packs
}

// Closed reports whether a stripe holds no pack and never will, so that its
// shards may go. A stale replica may wrongly say no, but never wrongly yes.
func Closed(r kv.Reader, stripeID []byte, begun uint64) bool {
	return !inUse(r, stripeID) && (tooOld(r, begun) || r.Get(closedKey(begun, stripeID)) != nil)
}

func inUse(r kv.Reader, stripeID []byte) bool { return r.Get(key(stripeTable, stripeID)) != nil }

func tooOld(r kv.Reader, begun uint64) bool {
	applied := uint64(Cycle(r))
	return applied > StripeCycles && begun < applied-StripeCycles
}

func closedKey(begun uint64, stripeID []byte) []byte {
	return append(binary.BigEndian.AppendUint64(key(closedTable, nil), begun), stripeID...)
}

func (s *Stripe) check() error {
	if s == nil || len(s.Id) != idSize || s.DataShards == 0 || uint64(len(s.Nodes)) != uint64(s.DataShards)+uint64(s.ParityShards) {
		return vault.Errorf(vault.Invalid, "pack directory: malformed stripe")
	}
	return nil
}

// checkOpen refuses a stripe whose shards may have been removed as orphans.
func (d *directory) checkOpen(s *Stripe) error {
	if Closed(d.store, s.Id, s.Begun) {
		return vault.Errorf(vault.Failed, "register stripe %x: it was given up before it was logged", s.Id)
	}
	return nil
}

func (d *directory) enterStripe(p *Pack) {
	k := key(stripeTable, p.Stripe.Id)
	d.store.Set(k, slices.Concat(d.store.Get(k), p.Id))
}

func (d *directory) leaveStripe(p *Pack) {
	k := key(stripeTable, p.Stripe.Id)
	var others []byte
	for id := range slices.Chunk(d.store.Get(k), idSize) {
		if !bytes.Equal(id, p.Id) {
			others = append(others, id...)
		}
	}
	if len(others) > 0 {
		d.store.Set(k, others)
		return
	}
	d.store.Delete(k)
	d.closeIfEmpty(p.Stripe)
}

// closeIfEmpty makes sure that no late or repeated command brings the stripe back.
func (d *directory) closeIfEmpty(s *Stripe) {
	if inUse(d.store, s.Id) {
		return
	}
	if !tooOld(d.store, s.Begun) {
		d.store.Set(closedKey(s.Begun, s.Id), present)
	}
	d.at.Emit(append([]byte{StripeClosed}, s.Id...))
}

func (d *directory) abandon(c *Abandon) error {
	for _, s := range c.Stripes {
		if len(s.Id) != idSize {
			return vault.Errorf(vault.Invalid, "abandon stripe %x: malformed ID", s.Id)
		}
	}
	for _, s := range c.Stripes {
		d.closeIfEmpty(s)
	}
	return nil
}

// forgetClosed drops the records of closed stripes that their age alone now refuses.
func (d *directory) forgetClosed(applied uint64) {
	if applied <= StripeCycles {
		return
	}
	var keys [][]byte
	for k := range d.store.Scan(closedKey(0, nil), closedKey(applied-StripeCycles, nil)) {
		if keys = append(keys, bytes.Clone(k)); len(keys) == maxForgotten {
			break
		}
	}
	for _, k := range keys {
		d.store.Delete(k)
	}
}
