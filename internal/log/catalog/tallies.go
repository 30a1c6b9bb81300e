package catalog

import (
	"encoding/binary"
	"iter"
	"maps"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/log/tally"
)

// The catalog sums its table of backups and tombstones in three ways, so that a start or a change of members need not read it:
//
//   - the records' summaries by range of IDs, which the twin compares with its own (R16);
//   - for each node, the secrets of which it should hold shards, by range, which it compares with its slots;
//   - the same secrets by their sets of holders, whose counts say how many keys a node's absence touches.
//
// It also counts the backups that are marked as damaged, and those that await their identity, so that nobody looks for none.
// Parked backups are few, and are read each time. Until ToTally's commands have summed the table, so is all of it.

const (
	tallyTable table = '#'
	// rangeBits makes a range of about 35 minutes.
	rangeBits = 22
)

var (
	tallied         = tally.Progress(append(tallyTable.key(), 't'))
	damagedKey      = append(tallyTable.key(), 'd')
	unidentifiedKey = append(tallyTable.key(), 'u')
	summaryRanges   = tally.Ranges{Prefix: append(tallyTable.key(), 's'), Bits: rangeBits}
)

func secretRanges(node uint32) tally.Ranges {
	return tally.Ranges{Prefix: append(tallyTable.key(), 'n').u32(node), Bits: rangeBits}
}

// Placement is the holders of a key's shards at one site, in order. It is all zeros for a key that has yet to be fetched.
type Placement [vault.KeyShards]uint32

// PlacementOf returns that of a wrap, which may be nil.
func PlacementOf(wrap *Wrap) (p Placement) {
	slices.Sort(p[:copy(p[:], wrap.GetNodes())])
	return p
}

// Nodes returns the holders.
func (p Placement) Nodes() []uint32 {
	return slices.DeleteFunc(p[:], func(node uint32) bool { return node == 0 })
}

func placementPrefix() key { return append(tallyTable.key(), 'p') }

func (p Placement) key() key {
	k := placementPrefix()
	for _, node := range p {
		k = k.u32(node)
	}
	return k
}

// SecretDigest returns that of one secret of a backup, for SpansUnlike.
func SecretDigest(id vault.BackupID, secret uint64) tally.Digest {
	var item [idSize + 8]byte
	return tally.Of(key(item[:0]).id(id).u64(secret))
}

// RangeOf returns the range in which a backup is summed.
func RangeOf(id vault.BackupID) tally.Range { return summaryRanges.Of(id[:]) }

// tallyChange is what a command has changed in one range and placement. A group's members mostly share one.
type tallyChange struct {
	at                 tally.Range
	placement          Placement
	summaries, secrets tally.Digest
}

// maxTallyChanges bounds those that wait for the command's end.
const maxTallyChanges = 16

// tallyItem is all that the sums take from one record. The zero value stands for none.
type tallyItem struct {
	exists, kept, damaged, unidentified bool
	standing                            standing
	secret                              uint64
	placement                           Placement
	// unsummarized leaves the standing out.
	unsummarized bool
}

func (m *machine) itemOf(b *Backup) tallyItem {
	if b == nil {
		return tallyItem{}
	}
	item := tallyItem{exists: true, standing: standingOf(b, false), damaged: b.Damaged}
	item.unidentified = b.Gone == nil && b.awaitsIdentity()
	if kept := b.kept(); kept != nil {
		item.kept = true
		if int(m.at.Site) < len(kept.Wraps) {
			item.secret, item.placement = kept.Wraps[m.at.Site].GetSecret(), PlacementOf(kept.Wraps[m.at.Site])
		}
	}
	return item
}

// retally comes with each change to an ID's record. before is asked only if the sums cover the ID.
func (m *machine) retally(id vault.BackupID, before func() tallyItem, b *Backup) {
	if !tallied.Covers(m, m.bytesOf(id)) {
		return
	}
	if was, is := before(), m.itemOf(b); was != is {
		alike := was.exists && is.exists && was.standing == is.standing // as when a key is repaired
		was.unsummarized, is.unsummarized = alike, alike
		m.tally(id, was, tally.Digest.Negated)
		m.tally(id, is, asItIs)
	}
}

func asItIs(d tally.Digest) tally.Digest { return d }

func (m *machine) tally(id vault.BackupID, item tallyItem, signed func(tally.Digest) tally.Digest) {
	if !item.exists {
		return
	}
	if item.damaged {
		tally.AddTo(m, damagedKey, signed(tally.Digest{Count: 1}))
	}
	if item.unidentified {
		tally.AddTo(m, unidentifiedKey, signed(tally.Digest{Count: 1}))
	}
	var summary [SummarySize]byte
	change := tallyChange{at: RangeOf(id)}
	if !item.unsummarized {
		change.summaries = signed(tally.Of(item.standing.appendSummary(summary[:0], id)))
	}
	if item.kept {
		change.placement, change.secrets = item.placement, signed(SecretDigest(id, item.secret))
	}
	for i := range m.tallies {
		if known := &m.tallies[i]; known.at == change.at && known.placement == change.placement {
			known.summaries.Add(change.summaries)
			known.secrets.Add(change.secrets)
			return
		}
	}
	if len(m.tallies) == maxTallyChanges {
		m.writeTallies()
	}
	m.tallies = append(m.tallies, change)
}

// writeTallies ends a command.
func (m *machine) writeTallies() {
	for _, change := range m.tallies {
		tally.AddTo(m, summaryRanges.Key(change.at), change.summaries)
		if change.secrets == (tally.Digest{}) {
			continue
		}
		tally.AddTo(m, change.placement.key(), change.secrets)
		for _, node := range slices.Compact(change.placement.Nodes()) {
			tally.AddTo(m, secretRanges(node).Key(change.at), change.secrets)
		}
	}
	m.tallies = m.tallies[:0]
}

// ToTally returns the command that sums the next records. It needs level 4.
func ToTally() *Command { return &Command{Op: &Command_Tally{Tally: true}} }

func (m *machine) tallyMore() {
	tallied.Step(m, backupTable.key(), func(id, record []byte) {
		m.tally(vault.BackupID(id), m.itemOf(decode[Backup](record)), asItIs)
	})
}

// Tallied reports whether the sums cover every record.
func Tallied(r rsm.Reader) bool { return tallied.Done(r) }

// MayHaveDamaged is false only if no backup is marked as damaged.
func MayHaveDamaged(r rsm.Reader) bool {
	for b := range Parked(r) {
		if b.Damaged {
			return true
		}
	}
	return !Tallied(r) || r.Get(damagedKey) != nil
}

// MayHaveUnidentified is false only if Unidentified is empty for every source.
func MayHaveUnidentified(r rsm.Reader) bool { return !Tallied(r) || r.Get(unidentifiedKey) != nil }

// SummaryDigests returns what the twin needs to tell which of Summaries it need not read, if this site's records are summed.
// A summary also depends on its ID's intent and on any doubt, so a range that has either is always read.
func SummaryDigests(r rsm.Reader) (_ tally.Copy, ok bool) {
	unsettled := map[tally.Range]bool{}
	for _, t := range []table{intentTable, doubtTable} {
		for k := range rsm.ScanPrefix(r, t.key()) {
			unsettled[summaryRanges.Of(k[prefixSize:])] = true
		}
	}
	return tally.Copy{Ranges: summaryRanges, State: r, Unsettled: unsettled}, Tallied(r)
}

// Placements counts the keys that Wraps yields.
func Placements(r rsm.Reader, s vault.Site) map[Placement]uint64 {
	counts, unsummed := map[Placement]uint64{}, []tally.Span{{}}
	if Tallied(r) {
		unsummed = nil
		for k, row := range rsm.ScanPrefix(r, placementPrefix()) {
			var p Placement
			for i := range p {
				p[i] = binary.BigEndian.Uint32(k[len(k)-4*(len(p)-i):])
			}
			counts[p] = tally.Parse(row).Count
		}
	}
	for _, wrap := range WrapsIn(r, s, unsummed) {
		counts[PlacementOf(wrap)]++
	}
	for _, wrap := range ParkedWraps(r, s) {
		counts[PlacementOf(wrap)]++
	}
	return counts
}

// SpansNaming returns, in order, spans that hold all of WrapsIn's keys of which one of the nodes should hold a shard.
func SpansNaming(r rsm.Reader, nodes []uint32) []tally.Span {
	named := map[tally.Range]bool{}
	for _, node := range nodes {
		for at := range secretRanges(node).From(r, 0) {
			named[at] = true
		}
	}
	return spansOf(r, maps.Keys(named))
}

// SpansUnlike returns, in order, spans outside of which a node holds just the shards that WrapsIn names it for.
// held has the sums of SecretDigest for all that it holds, by RangeOf.
func SpansUnlike(r rsm.Reader, node uint32, held map[tally.Range]tally.Digest) []tally.Span {
	unlike := maps.Clone(held)
	for at, digest := range secretRanges(node).From(r, 0) {
		if unlike[at] = digest; held[at] == digest {
			delete(unlike, at)
		}
	}
	return spansOf(r, maps.Keys(unlike))
}

func spansOf(r rsm.Reader, ranges iter.Seq[tally.Range]) (spans []tally.Span) {
	if !Tallied(r) {
		return []tally.Span{{}}
	}
	for _, at := range slices.Sorted(ranges) {
		spans = append(spans, summaryRanges.Span(at, at))
	}
	return spans
}
