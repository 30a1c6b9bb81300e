package catalog

import (
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/log/tally"
)

// blockRanges makes a block of about 50 days.
var blockRanges = tally.Ranges{Bits: 33}

// Block is some neighbouring records, of which a reader may keep what it has worked out.
type Block struct {
	At tally.Range
	// Digest changes when one of the backups comes or goes, or its lock or holds change. It is zero while
	// something else may have changed in their listings, or a change is under way.
	Digest tally.Digest
}

// Blocks returns all that have records, in order, if the records are summed.
func Blocks(r rsm.Reader) (blocks []Block, ok bool) {
	digests, ok := SummaryDigests(r)
	if !ok {
		return nil, false
	}
	sums := map[tally.Range]tally.Digest{}
	for at, digest := range summaryRanges.From(r, 0) {
		sum := sums[blockOf(at)]
		sum.Add(digest)
		sums[blockOf(at)] = sum
	}
	for at := range digests.Unsettled {
		sums[blockOf(at)] = tally.Digest{}
	}
	unsummed := MayHaveDamaged(r) || MayHaveUnidentified(r)
	for _, at := range slices.Sorted(maps.Keys(sums)) {
		if blocks = append(blocks, Block{At: at}); !unsummed {
			blocks[len(blocks)-1].Digest = sums[at]
		}
	}
	return blocks, true
}

func blockOf(at tally.Range) tally.Range { return at >> blockRanges.Bits << blockRanges.Bits }

// Shown yields the block's backups as GetShown gives them, in the order of their IDs. Each is valid only until the next.
// changing says that it has an intent or is in doubt.
func (block Block) Shown(r rsm.Reader) iter.Seq2[*Backup, bool] {
	return func(yield func(_ *Backup, changing bool) bool) {
		span, unsettled := blockRanges.Span(block.At, block.At), map[string]bool{}
		for _, t := range []table{intentTable, doubtTable} {
			for k := range r.Scan(span.Keys(t.key())) {
				unsettled[string(k[prefixSize:])] = true
			}
		}
		for k, raw := range r.Scan(span.Keys(backupTable.key())) {
			b, changing := decode[Backup](raw), unsettled[string(k[prefixSize:])]
			if changing {
				b = GetShown(r, idAtEnd(k))
			}
			if b != nil && b.Gone == nil && !yield(b, changing) {
				return
			}
		}
	}
}

// LockCountdown returns what is left of the countdown of the backup's lock at this site. It is negative once that has run out.
func (b *Backup) LockCountdown(r rsm.Reader, now *Moment) time.Duration {
	return time.Duration(b.Lock.GetLength()) - Since(r, now, b.Lock.GetStart())
}

// ShownSources yields the sources after a name of which Shown has any backup, in order.
func ShownSources(r rsm.Reader, after string) iter.Seq[string] {
	return func(yield func(string) bool) {
		var leavers []string // their last backups may have left the heads
		for k := range r.Scan(rsm.PrefixEnd(leavingTable.key().name(after)), rsm.PrefixEnd(leavingTable.key())) {
			leavers = append(leavers, string(k[prefixSize:len(k)-positionSize-1]))
		}
		give := func(name string) bool {
			repeated := name == after
			after = name
			return repeated || yield(name)
		}
		for source := range SourcesAfter(r, after) {
			for ; len(leavers) > 0 && leavers[0] < source; leavers = leavers[1:] {
				if !give(leavers[0]) {
					return
				}
			}
			if !give(source) {
				return
			}
		}
		for _, source := range leavers {
			if !give(source) {
				return
			}
		}
	}
}
