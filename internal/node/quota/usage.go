package quota

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

const (
	// maxCharge keeps sums from overflowing.
	maxCharge = 1 << 49
	// measuredAtOnce lets the measurements of one source share reads of tables.
	measuredAtOnce = 64
)

// usage is what a source's backups in this cell are charged.
type usage struct {
	backups uint64
	sure    uint64 // all but the rough shares
	atMost  uint64
	wholes  uint64 // what they would be charged if none had a parent
	rough   []share
	// unrecorded has the rough shares of backups made without a quota, or by redaction. They are in neither
	// atMost nor wholes until boundUnrecorded: a logical size leaves out the tree, and so is no bound.
	unrecorded []share
}

// share is the chunks of a backup that its parent lacks, or with no parent all of them.
type share struct {
	backup, parent vault.BackupID
	byPacks        bool // it counts the whole of their packs, which reads no tables
}

// usageOf charges each backup what it adds to its parent or, once that has gone, to the backup before it.
func (s *Service) usageOf(source string) (used usage) {
	state, release := s.config.Log.Snapshot()
	defer release()
	earlier := map[vault.BackupID]bool{}
	var previous vault.BackupID
	for id := range catalog.Listed(state, source, nil) {
		charge := catalog.GetBackup(state, id).Charge
		if charge == nil {
			charge, used.unrecorded = &catalog.Charge{Rough: true}, append(used.unrecorded, share{id, previous, true})
		}
		charged, bytes, rough := share{id, previous, false}, charge.Whole, charge.Rough || len(earlier) > 0
		if parent, none := vault.ID16[vault.BackupID](charge.Parent); none == nil && earlier[parent] {
			charged.parent, bytes, rough = parent, charge.Added, charge.Rough
		}
		used.wholes += charge.RecordBytes() + charge.Whole
		if used.atMost += charge.RecordBytes() + bytes; rough {
			used.rough, bytes = append(used.rough, charged), 0
		}
		used.sure += charge.RecordBytes() + bytes
		earlier[id], previous = true, id
	}
	used.backups = uint64(len(earlier))
	return used
}

func (s *Service) boundUnrecorded(ctx context.Context, used *usage) error {
	bytes, err := s.measureShares(ctx, used.unrecorded)
	used.atMost += bytes
	used.wholes += uint64(len(used.unrecorded)) * min(used.atMost, maxCharge)
	return err
}

// exactly measures the backups for which the records give only a bound.
func (s *Service) exactly(ctx context.Context, used usage) (uint64, error) {
	rest, err := s.measureShares(ctx, used.rough)
	return used.sure + rest, err
}

func (s *Service) measureShares(ctx context.Context, shares []share) (uint64, error) {
	var sum atomic.Uint64
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(measuredAtOnce)
	for _, one := range shares {
		all.Go(func() error {
			bytes, err := s.measureShare(ctx, one)
			sum.Add(bytes)
			return err
		})
	}
	err := all.Wait()
	return sum.Load(), err
}

func (s *Service) measureShare(ctx context.Context, of share) (uint64, error) {
	if bytes, known := s.measured.Get(of); known {
		return bytes, nil
	}
	var own, inherited [][]byte
	whole := true
	s.config.Log.View(func(r rsm.Reader) {
		if b := catalog.GetBackup(r, of.backup); b != nil {
			own = b.EncodedRefs(r)
		}
		if parent := catalog.GetBackup(r, of.parent); parent != nil {
			inherited, whole = parent.EncodedRefs(r), false
		}
	})
	if whole { // the parent may have gone just now
		of.parent = vault.BackupID{}
	}
	refs, err := catalog.Union(own)
	if err != nil {
		return 0, err
	}
	parentRefs, err := catalog.Union(inherited)
	if err != nil {
		return 0, err
	}
	size := s.config.Size
	if of.byPacks {
		size = s.boundHere
	}
	bytes, err := size(ctx, refs.Without(parentRefs))
	if err == nil && own != nil {
		s.measured.Add(of, bytes)
	}
	return bytes, err
}
