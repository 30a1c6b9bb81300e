package catalog

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// meta is the cell's counters, under one key so that a command reads and writes them once.
type meta struct {
	epoch   uint64
	order   uint64 // the highest of any backup
	backups uint64
	removed uint64
	aborted uint64
	ticks   uint64
	runTime uint64
	date    uint64 // the calendar as of the last tick; see Steady
	jumped  uint64 // run time for which the voters' clocks have been far from date
}

const (
	metaFields = 9
	metaBytes  = 1 + 8*metaFields
)

func (m *meta) fields() [metaFields]*uint64 {
	return [...]*uint64{&m.epoch, &m.order, &m.backups, &m.removed, &m.aborted, &m.ticks, &m.runTime, &m.date, &m.jumped}
}

func readMeta(r rsm.Reader) (m meta) {
	raw := r.Get(keyFor(r, metaTable))
	if raw == nil {
		return m
	}
	if err := rsm.CheckFormat("the catalog", raw, formatVersion); err != nil {
		panic(err)
	}
	for i, field := range m.fields() {
		*field = binary.BigEndian.Uint64(raw[1+8*i:])
	}
	return m
}

func (m *meta) append(raw []byte) []byte {
	for _, field := range m.fields() {
		raw = binary.BigEndian.AppendUint64(raw, *field)
	}
	return raw
}

// Fingerprint tells one history of a cell from another, by the counters, the ends of the trails and the packs' totals.
// Replicas compare what they have worked out at different times, so it may never change.
func Fingerprint(r rsm.Reader) uint64 {
	m, packs := readMeta(r), packdir.Sum(r)
	facts := key(m.append(nil)).u64(packs.RegisteredPacks).u64(packs.Chunks)
	for s := range vault.Site(vault.Sites) {
		_, hash := TrailEnd(r, s)
		facts = append(facts, hash...)
	}
	digest := sha256.Sum256(facts)
	return binary.BigEndian.Uint64(digest[:])
}

// Totals returns how many backups the cell holds, and how many it has ever erased or expired.
func Totals(r rsm.Reader) (backups, removed uint64) {
	m := readMeta(r)
	return m.backups, m.removed
}

// Released grows whenever data may have become unreachable: a backup is removed, or an upload ends without one.
func Released(r rsm.Reader) uint64 {
	m := readMeta(r)
	return m.removed + m.aborted
}
