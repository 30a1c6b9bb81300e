package catalog

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/audit"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// A site on old disks takes its twin's copy of its trail, and moves what it has recorded meanwhile to the end.
// An entry that the twin had confirmed cannot differ for that reason, so then one of the two has been rewritten.
// Nor can the twin's copy rightly go on past the last seal that this site gave it.

// unmarkedRepeatsVersion is the last whose commands move an entry as it is, even if the twin's copy has the same event.
const unmarkedRepeatsVersion = 4

const sealTable table = 'S'

var (
	copiedKey = copiedTable.key()
	sealKey   = sealTable.key()
)

// TwinsSeal returns the twin's last seal on this site's copy of its trail, or nil.
func TwinsSeal(r rsm.Reader) *audit.Seal {
	seal := new(audit.Seal)
	if raw := r.Get(sealKey); raw == nil || seal.UnmarshalVT(raw) != nil {
		return nil
	}
	return seal
}

// keepSeal keeps a seal that is on the end of the copy. Only the site that made it ever checks the signature.
func (m *machine) keepSeal(seal *audit.Seal, end audit.Chain) {
	if len(seal.GetSignature()) > 0 && seal.Entries == end.Length && slices.Equal(seal.Hash, end.Hash) {
		m.Set(sealKey, encode(seal))
	}
}

// takeCopy takes a page of the twin's copy of this site's trail, and in the same step records what is amiss with it.
func (m *machine) takeCopy(c *Mirror) {
	entries := c.GetEntries()
	moved, taken := m.recoverTrail(entries)
	if c.GetTells() {
		m.noteMoved(moved)
	}
	if taken = slices.DeleteFunc(taken, func(i int) bool { return i < len(entries)-int(c.Unsigned) }); len(taken) > 0 {
		first, last := decode[Event](entries[taken[0]]), decode[Event](entries[taken[len(taken)-1]])
		m.record(&Event{Date: cmp.Or(int64(m.meta.date), last.Date), Action: audit.Unsigned, Detail: fmt.Sprintf(
			"entries %d to %d are from the other site's copy, and this site's signature does not cover them: they were put there, or copied by a release before 0.5.0",
			first.Number, last.Number)})
	}
}

// recordMoved puts entries at the trail's end, after some of the twin's copy have been taken in their place.
// Two sets of this site's disks may each have recorded one change. None is dropped, since an earlier check of the trail
// may end at any entry, but the second says that it is a repeat.
func (m *machine) recordMoved(moved, copied [][]byte, taken []int) {
	numbers := map[string][]uint64{} // of the entries that were taken, by digest
	if len(moved) > 0 && m.version > unmarkedRepeatsVersion {
		for _, i := range taken {
			digest := string(digestOf(copied[i]))
			numbers[digest] = append(numbers[digest], decode[Event](copied[i]).Number)
		}
	}
	for _, entry := range moved {
		event, digest := decode[Event](entry), string(digestOf(entry))
		if same := numbers[digest]; len(same) > 0 && !event.IsAboutTrail() {
			event.MarkRepeat(same[0])
			numbers[digest] = same[1:]
		}
		m.record(event)
	}
}

// TrailCopied returns how many entries of this site's trail the twin is logged to have held.
func TrailCopied(r rsm.Reader) uint64 { return numberIn(r.Get(copiedKey)) }

// ToNoteCopied returns the command that logs that the twin holds this site's trail up to an entry.
func ToNoteCopied(r rsm.Reader, origin vault.Site, held uint64) *Command {
	hash := sha256.Sum256(TrailEntry(r, origin, held))
	return &Command{Op: &Command_TrailCopied{TrailCopied: &Copied{Entries: held, Hash: hash[:]}}}
}

// noteCopied goes by the hash, since the entry may have been moved while the command was on its way.
func (m *machine) noteCopied(c *Copied) {
	if hash := sha256.Sum256(TrailEntry(m, m.at.Site, c.GetEntries())); c.GetEntries() > TrailCopied(m) && slices.Equal(hash[:], c.Hash) {
		m.Set(copiedKey, number(c.Entries))
	}
}

// noteMoved says, after entries that have been moved to the end, where they stood.
func (m *machine) noteMoved(moved [][]byte) {
	if len(moved) == 0 {
		return
	}
	first, last := decode[Event](moved[0]), decode[Event](moved[len(moved)-1])
	event := &Event{Date: max(last.Date, int64(m.meta.date)), Action: audit.Moved}
	if first.Number <= TrailCopied(m) {
		event.Action = audit.Forked
		m.Set(copiedKey, number(first.Number-1))
	} else if last.Action == audit.Moved || last.Action == audit.Forked || last.Action == audit.Unsigned {
		return // the twin's copy comes in pages, and each moves them again
	}
	event.Detail = fmt.Sprintf(audit.MovedFormat+", where the other site's copy has others. The first had the hash %x, and that copy's has %x",
		len(moved), first.Number, sha256.Sum256(moved[0]), sha256.Sum256(TrailEntry(m, m.at.Site, first.Number)))
	m.record(event)
}
