package catalog

import (
	"encoding/binary"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// A refset is filed either whole or as a link: a difference from another filed refset, its base, which may be a link too.
//
// A link's base is always filed, and in the link's own generation. So a generation's whole refsets and what its links
// add are together exactly what its backups reach, and cleanup follows no link (R9). fileRoot makes no other link, and
// unfileRoot makes whole those that build on what it takes out. Neither changes another backup's record.

const (
	// maxLinks is the most differences that lie between a refset and a whole one.
	maxLinks = 15
	// chainBytes bounds a refset's size times its depth. Every replica works through that much to remove its backup.
	chainBytes = 32 << 20
	// leastDiffered is the size from which reading the base costs a replica no more than storing the refset whole.
	leastDiffered = 3 << 10

	// A link is linkMark, its depth, its base's place and number of parts, its own length, and the difference.
	// It lies where the parts would, in pieces of PartBytes.
	linkMark   = 0xd1
	placeSize  = 4 + 8 + idSize
	linkHeader = 2 + placeSize + 4 + 4
)

// unreadableRefs stands for each part of a refset that cannot be worked out. Nobody can take it for an empty one.
var unreadableRefs = []byte{0xff}

// rootPlace is where a refset is filed: a generation, a log index and a backup's ID.
type rootPlace []byte

func (b *Backup) rootPlace(r rsm.Reader) rootPlace {
	return rootPlace(keyFor(r, rootTable).u32(b.Generation).u64(b.RootIndex).id(b.ID())[prefixSize:])
}

func (p rootPlace) generation() uint32 { return binary.BigEndian.Uint32(p) }

func (p rootPlace) key(r rsm.Reader, part uint32) key {
	return append(keyFor(r, rootTable), p...).u32(part)
}

// read returns a refset as it is filed: its parts, or only its link.
func (p rootPlace) read(r rsm.Reader, count uint32) [][]byte {
	parts := make([][]byte, count)
	for i := range parts {
		if parts[i] = r.Get(p.key(r, uint32(i))); i == 0 && linkLength(parts[0]) > 0 {
			return [][]byte{p.readLink(r, parts[0])}
		}
	}
	return parts
}

// readLink adds a link's other pieces to its first.
func (p rootPlace) readLink(r rsm.Reader, first []byte) []byte {
	all := slices.Clip(first)
	for next := 1; len(all) == next*PartBytes && len(all) < linkLength(first); next++ {
		all = append(all, r.Get(p.key(r, uint32(next)))...)
	}
	return all
}

// piecesOf returns the values under which a refset is filed.
func piecesOf(filed [][]byte) [][]byte {
	if len(filed) == 1 && len(filed[0]) > PartBytes && linkLength(filed[0]) > 0 {
		return slices.Collect(slices.Chunk(filed[0], PartBytes))
	}
	return filed
}

func (m *machine) writeRoot(p rootPlace, filed [][]byte) {
	for i, piece := range piecesOf(filed) {
		m.Set(p.key(m, uint32(i)), piece)
	}
}

func (m *machine) deleteRoot(p rootPlace, filed [][]byte) {
	for i := range piecesOf(filed) {
		m.Delete(p.key(m, uint32(i)))
	}
}

type link []byte

// linkLength returns that of the link which a value begins, or 0.
func linkLength(value []byte) int {
	if len(value) <= linkHeader || value[0] != linkMark {
		return 0
	}
	return int(binary.BigEndian.Uint32(value[linkHeader-4:]))
}

// linkIn returns nil unless the value is all of a link.
func linkIn(value []byte) link {
	if len(value) == 0 || linkLength(value) != len(value) || !link(value).difference().Valid() {
		return nil
	}
	return value
}

// linkOf is linkIn for a refset as it is filed.
func linkOf(filed [][]byte) link {
	if len(filed) != 1 {
		return nil
	}
	return linkIn(filed[0])
}

func (l link) base() rootPlace               { return rootPlace(l[2:][:placeSize]) }
func (l link) baseParts() uint32             { return binary.BigEndian.Uint32(l[2+placeSize:]) }
func (l link) difference() refset.Difference { return refset.Difference(l[linkHeader:]) }

// depth is no less than the number of links down to a whole refset. It is 0 for nil.
func (l link) depth() byte {
	if l == nil {
		return 0
	}
	return l[1]
}

// fits reports whether the link may be filed as it is.
func (l link) fits(generation uint32) bool {
	return l.base().generation() == generation && l.depth() <= maxLinks
}

func (l link) apply(base [][]byte) [][]byte {
	parts, err := l.difference().Apply(base)
	if err != nil {
		return slices.Repeat([][]byte{unreadableRefs}, l.difference().Parts())
	}
	return parts
}

// wholeRefs returns the parts of a refset that may be a link.
func wholeRefs(r rsm.Reader, filed [][]byte) [][]byte {
	l := linkOf(filed)
	if l == nil {
		return filed
	}
	return l.apply(wholeRefs(r, l.base().read(r, l.baseParts())))
}

func linkKey(r rsm.Reader, base, linked rootPlace) key {
	return append(append(keyFor(r, linkTable), base...), linked...)
}

// dissolveLinks makes whole the refsets that build directly on one, whose parts are given.
func (m *machine) dissolveLinks(base rootPlace, parts [][]byte) {
	var all []rootPlace
	for k := range rsm.ScanPrefix(m, linkKey(m, base, nil)) {
		all = append(all, slices.Clone(k[prefixSize+placeSize:]))
	}
	for _, linked := range all {
		filed := linked.read(m, 1)
		if l := linkOf(filed); l != nil { // one that is not stays unreadable
			m.deleteRoot(linked, filed)
			m.writeRoot(linked, l.apply(parts))
		}
		m.Delete(linkKey(m, base, linked))
	}
}

// takeDifference returns a link if the base is a backup here, and otherwise the whole parts. It writes nothing.
// It fails as Stale if this site lacks the base's refset, or has it in other bytes.
func (m *machine) takeDifference(d *Difference) ([][]byte, error) {
	difference := refset.Difference(d.Encoded)
	if len(d.Base) != idSize || !difference.Valid() {
		return nil, malformed("commit")
	}
	id := vault.BackupID(d.Base)
	b := liveBackup(m, id)
	if b == nil {
		return difference.Apply(baseOf(m, id).Parts)
	}
	place := b.rootPlace(m)
	filed := place.read(m, b.RootParts)
	below := linkOf(filed)
	if below != nil && below.difference().Checksum() != difference.BaseChecksum() ||
		below == nil && refset.Checksum(filed) != difference.BaseChecksum() {
		return nil, vault.Errorf(vault.Stale, "this site has the refset of backup %s in other bytes", id)
	}
	l := append(append(make([]byte, 0, linkHeader+len(difference)), linkMark, below.depth()+1), place...)
	return [][]byte{append(key(l).u32(b.RootParts).u32(uint32(linkHeader+len(difference))), difference...)}, nil
}

// Links counts the refsets that are filed as differences.
func Links(r rsm.Reader) (count int) {
	for range rsm.ScanPrefix(r, linkTable.key()) {
		count++
	}
	return count
}

// Base is a refset that another may be logged as a difference from. The zero value is none.
type Base struct {
	ID    vault.BackupID
	Parts [][]byte
	// Eager has Differ give a difference even where that saves nothing. See site.Settings.EagerUpkeep.
	Eager bool
	depth byte
}

// AsBase returns the backup's refset.
func (b *Backup) AsBase(r rsm.Reader) Base {
	filed := b.rootPlace(r).read(r, b.RootParts)
	return Base{ID: b.ID(), Parts: wholeRefs(r, filed), depth: linkOf(filed).depth()}
}

// baseOf returns the refset of a backup that is live, parked or lately removed.
func baseOf(r rsm.Reader, id vault.BackupID) Base {
	if b := liveBackup(r, id); b != nil {
		return b.AsBase(r)
	}
	if b := ParkedRecord(r, id); b != nil {
		return b.AsBase(r)
	}
	return Base{ID: id, Parts: values(r, retiredTable.key().id(id))}
}

// Differ returns what names a refset as a difference from the base, which needs level 4.
// It returns nil if the refset is better logged and filed whole.
func (base Base) Differ(parts [][]byte) *Parts {
	size := sizeOf(parts)
	least, limit := leastDiffered, size*3/4
	if base.Eager {
		least, limit = 1, size+leastDiffered
	}
	if size < least || len(base.Parts) == 0 || int(base.depth) >= min(maxLinks, chainBytes/size) {
		return nil
	}
	difference := refset.Differ(base.Parts, parts, limit)
	if difference == nil {
		return nil
	}
	return &Parts{Difference: &Difference{Base: base.ID[:], Encoded: difference}}
}

// forTwin returns what the twin needs to file the same link, or nil for nil.
func (l link) forTwin() *Difference {
	if l == nil {
		return nil
	}
	return &Difference{Base: l.base()[placeSize-idSize:], Encoded: l.difference()}
}

// staged is Staged for a difference, which goes in pieces if it is large.
func (d *Difference) staged(id vault.BackupID, nonce uint64) (ahead []*Command, refs *Parts) {
	if len(d.Encoded) <= PartBytes {
		return nil, &Parts{Difference: d}
	}
	ahead, refs = Staged(id, nonce, slices.Collect(slices.Chunk(d.Encoded, PartBytes)))
	refs.Difference = &Difference{Base: d.Base}
	return ahead, refs
}
