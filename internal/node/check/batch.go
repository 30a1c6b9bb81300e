package check

import (
	"cmp"
	"context"
	"iter"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lockvault/lockvault/internal/base/guard"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// These bound a check's memory. A single backup may pass them, and is then checked by itself.
const (
	// batchPacks ends a batch. A pack takes about 80 bytes in a set, and a batch has up to four sets of them.
	batchPacks = 256 << 10
	// askedBackups ends one of a check that an operator has asked for.
	askedBackups = 256 << 10
	// refsAtOnce bounds the encoded refsets of the backups that are being read.
	refsAtOnce = 4 << 20
)

// walk yields backups, each with the place from which another walk would go on after it.
type walk = iter.Seq2[*Place, vault.BackupID]

// bySource walks the parked backups, and then each source's, oldest first. If wanted is set, it takes only those sources.
// A parked backup that is committed between two walks may come twice, but is not left out.
func bySource(state rsm.Reader, from *Place, wanted func(source string) bool) walk {
	return func(yield func(*Place, vault.BackupID) bool) {
		ofSource := func(source string, after []byte) bool {
			if wanted != nil && !wanted(source) {
				return true
			}
			for position, id := range catalog.Positions(state, source, after) {
				if !yield(&Place{Source: source, Position: position}, id) {
					return false
				}
			}
			return true
		}
		if from.GetSource() == "" {
			for id := range catalog.ParkedIDs(state, from.GetPosition()) {
				b := catalog.GetParked(state, id)
				if b != nil && (wanted == nil || wanted(b.Source)) && !yield(&Place{Position: b.Position()}, id) {
					return
				}
			}
		} else if !ofSource(from.Source, from.Position) {
			return
		}
		for source := range catalog.SourcesAfter(state, from.GetSource()) {
			if !ofSource(source, nil) {
				return
			}
		}
	}
}

// newlyFiled walks the backups that the log filed after one index and up to another.
func newlyFiled(state rsm.Reader, from *Place, after, upTo uint64) walk {
	return func(yield func(*Place, vault.BackupID) bool) {
		for position, id := range catalog.FiledBetween(state, after, upTo, from.GetPosition()) {
			if !yield(&Place{Position: position}, id) {
				return
			}
		}
	}
}

// batch is some backups that are checked together.
type batch struct {
	sources [][]member // in the order of the walk
	refs    refset.Set // all that they reach
}

type member struct {
	id       vault.BackupID
	refBytes int64
}

// gather returns the first batch of a walk, and the place at which it ended, or nil at the walk's end.
// If wanted is set, it leaves the other backups out, though they count towards most.
func gather(state rsm.Reader, all walk, wanted func(*catalog.Backup) bool, most int) (*batch, *Place) {
	b, rows, passed := &batch{refs: refset.Set{}}, map[string]int{}, 0
	for place, id := range all {
		if backup := catalog.GetReadable(state, id); backup != nil && (wanted == nil || wanted(backup)) {
			row, known := rows[backup.Source]
			if !known {
				row, b.sources = len(b.sources), append(b.sources, nil)
				rows[backup.Source] = row
			}
			b.sources[row] = append(b.sources[row], member{id, addRefs(b.refs, state, backup)})
		}
		if passed++; passed >= most || len(b.refs) >= batchPacks {
			return b, place
		}
	}
	return b, nil
}

// addRefs returns the size of the backup's encoded refset.
func addRefs(all refset.Set, state rsm.Reader, b *catalog.Backup) (bytes int64) {
	for _, part := range b.EncodedRefs(state) {
		_ = all.MergeEncoded(part) // an unreadable refset is reported with its backup
		bytes += int64(len(part))
	}
	return bytes
}

// stillReached returns the refs of those of the backups that a later state has.
func (b *batch) stillReached(state rsm.Reader) refset.Set {
	all := refset.Set{}
	for _, members := range b.sources {
		for _, m := range members {
			if backup := catalog.GetReadable(state, m.id); backup != nil {
				addRefs(all, state, backup)
			}
		}
	}
	return all
}

// each visits one source's backups in turn, so that each finds the nodes that it shares with the last already read.
// state is the one that the batch was gathered from.
func (b *batch) each(ctx context.Context, state rsm.Reader, atOnce int, visit func(context.Context, *catalog.Backup) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	room := semaphore.NewWeighted(refsAtOnce)
	inTurn := func(m member) error {
		weight := min(m.refBytes, refsAtOnce)
		if err := room.Acquire(groupCtx, weight); err != nil {
			return err
		}
		defer room.Release(weight)
		return visit(groupCtx, catalog.GetReadable(state, m.id))
	}
	for _, members := range b.sources {
		if groupCtx.Err() != nil {
			break
		}
		group.Go(guard.Work(func() error {
			for _, m := range members {
				if err := inTurn(m); err != nil {
					return err
				}
			}
			return nil
		}))
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
