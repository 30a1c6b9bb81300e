package quota

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

const (
	// A backup of up to maxRoughChunks is charged the whole of each pack that it adds to, while that leaves half
	// of the quota free. It is measured only if a refusal or an answer comes to depend on it.
	maxRoughChunks = 1 << 14
	// A source with more than maxRoughBackups is always measured, so that no later commit has many to catch up on.
	maxRoughBackups = 1024
	// largeTreeNode is twice the weight at which a tree's node is cut, whatever the size of chunks.
	largeTreeNode = 256 << 10
	// largePack is more than any pack holds. The largest is one call's chunks, with the tree's nodes that a gateway completes.
	largePack = 2 * api.MaxBatchBytes
)

// Backup is what a charge is worked out from.
type Backup struct {
	*catalog.Upload
	// Group is the one that commits it, or the zero ID.
	Group            vault.BackupID
	Refs, ParentRefs refset.Set
	ManifestBytes    int
	// Completes is the multipart upload whose parts it takes the place of, if any.
	Completes []byte
	// Locked means that it is committed with a lock.
	Locked bool
}

// Charge returns what to record with a backup, or fails as Full if that is over its quota. It gives nil
// for a source with none. Sizes come from the packs, since those in a tree are the client's word.
// The log holds it against any backups that are committed meanwhile.
func (s *Service) Charge(ctx context.Context, b Backup) (*catalog.Charge, error) {
	return s.chargeWithin(ctx, b, func(limit uint64) (*catalog.Charge, error) { return s.charge(ctx, b, limit) })
}

func (s *Service) charge(ctx context.Context, b Backup, limit uint64) (*catalog.Charge, error) {
	elsewhere, parked, err := s.usedAtBothSites(ctx, b.Source)
	if err != nil {
		return nil, err
	}
	charge, err := s.judgeForBothSites(ctx, b, limit, elsewhere)
	if vault.KindOf(err) == vault.Full && parked > 0 { // one that has been committed meanwhile has counted twice
		if _, left, failed := s.usedAtBothSites(ctx, b.Source); failed == nil && left < parked {
			return nil, vault.Errorf(vault.Busy, "parked backups of %q are being committed", b.Source)
		}
	}
	return charge, err
}

func (s *Service) judgeForBothSites(ctx context.Context, b Backup, limit uint64, elsewhere *api.Usage) (*catalog.Charge, error) {
	charge, err := s.judge(ctx, b, limit, elsewhere)
	if err != nil {
		return nil, err
	}
	// A site may fill half of the quota by itself. But only a reservation lets it pass one of the other site's,
	// whose upload may in turn be waiting for this one, as for a name.
	var contested bool
	s.config.Log.View(func(r rsm.Reader) { contested = catalog.Reserved(r, b.Source) })
	if other := limit - limit/2; charge.Allowance.Bytes >= other && !contested {
		charge.Allowance.Bytes -= other
		return charge, nil
	}
	if err := s.Reserve(ctx, cmp.Or(b.Group, b.ID()), b.Source); err != nil {
		return nil, err
	}
	if charge, err = s.judge(ctx, b, limit, elsewhere); err == nil {
		charge.Allowance.Reserved = true
	}
	return charge, err
}

// judge holds a backup against the source's account at this replica and what it uses in other cells.
// It allows others the rest of the quota.
func (s *Service) judge(ctx context.Context, b Backup, limit uint64, elsewhere *api.Usage) (*catalog.Charge, error) {
	if err := s.checkCell(b.Upload, elsewhere.Backups); err != nil {
		return nil, err
	}
	now, err := s.refine(ctx, b.Source, func(*catalog.Account) bool { return true })
	if err != nil {
		return nil, err
	}
	var roughRoom uint64
	record := max(recordBytes, uint64(b.ManifestBytes+len(b.Refs.Encode())))
	if now.Backups < maxRoughBackups && b.Refs.Len() <= maxRoughChunks && !b.Alone { // nothing refines a parked one's
		roughRoom = limit/2 - min(limit/2, now.AtMost+elsewhere.Bytes+record)
	}
	charge, err := s.chargeChunks(ctx, b, roughRoom, limit)
	if err != nil {
		return nil, err
	}
	if record > recordBytes {
		charge.Record = record
	}
	charge.OnlyCell = elsewhere.Backups == 0 && s.noneBegunEarlier(ctx, b.Source)
	needed := elsewhere.Bytes + record + charge.Added
	now, err = s.refine(ctx, b.Source, func(a *catalog.Account) bool { return a.AtMost+needed <= limit || a.AtLeast+needed > limit })
	asSet := limit
	if err == nil && now.AtMost+needed > limit && api.IsBucket(b.Source) {
		now, limit, err = s.allowForParts(ctx, b, charge, needed, limit)
	}
	if err != nil {
		return nil, err
	}
	if now.AtMost+needed > limit && charge.Rough {
		return nil, vault.Errorf(vault.Busy, "other backups of %q have filled half of its quota meanwhile", b.Source)
	}
	if now.AtMost+needed > limit {
		return nil, overQuota(b.Source, asSet, now.AtLeast+elsewhere.Bytes)
	}
	charge.Allowance = &catalog.Allowance{After: now.newest, Bytes: limit - now.AtMost - needed}
	return charge, nil
}

// Affordable returns those of a parent's second copies that its child may give up for the first ones. The child is charged
// for them as for new chunks, and that should not be why a backup is refused. So they take only a slight part of the quota
// at a time, only within its first half, and nothing after a refusal.
func (s *Service) Affordable(source string, duplicates refset.Set) refset.Set {
	limit := s.config.Limits.Of(source)
	if limit == 0 {
		return duplicates
	}
	some, now := refset.Set{}, s.standingOf(source)
	if last, refused := s.refused.Peek(source); refused && s.noNewerBackup(source, last) {
		return some
	}
	used, most := now.AtMost, min(limit/2, now.AtMost+limit/slightPart)
	for id, slots := range duplicates {
		size, _ := s.boundHere(context.Background(), refset.Set{id: slots}) // it makes no call
		if now.Complete && now.Unknown == 0 && used+size <= most {
			some[id], used = slots, used+size
		}
	}
	return some
}

// base is the backup that a new one is compared with. It has no ID if the source has none.
type base struct {
	id    []byte
	refs  refset.Set
	whole *catalog.Size
}

// baseOf returns the backup's parent or, if it has none any more, the source's newest.
func (s *Service) baseOf(b Backup) (found base, err error) {
	var encoded [][]byte
	s.config.Log.View(func(r rsm.Reader) {
		parentID, _ := vault.ID16[vault.BackupID](b.Parent) // no backup has the zero ID
		if parent := catalog.GetBackup(r, parentID); parent != nil {
			found = base{id: b.Parent, refs: b.ParentRefs, whole: catalog.WholeOf(r, parent)}
		} else if parked := catalog.GetParked(r, parentID); parked.GetCharge() != nil {
			whole := &catalog.Size{Bytes: parked.Charge.Whole, Precision: catalog.Precision_EXACT}
			found = base{id: b.Parent, refs: b.ParentRefs, whole: whole}
		} else if newest := catalog.Newest(r, b.Source); newest != nil {
			found, encoded = base{id: newest.Id, whole: catalog.WholeOf(r, newest)}, newest.EncodedRefs(r)
		} else {
			found.whole = &catalog.Size{Precision: catalog.Precision_EXACT}
		}
	})
	if encoded != nil {
		found.refs, err = catalog.Union(encoded)
	}
	return found, err
}

// chargeChunks gives rough sizes if what the backup adds then fits in roughRoom, and otherwise exact ones.
func (s *Service) chargeChunks(ctx context.Context, b Backup, roughRoom, limit uint64) (*catalog.Charge, error) {
	from, err := s.baseOf(b)
	if err != nil {
		return nil, err
	}
	added := b.Refs.Without(from.refs)
	if roughRoom > 0 && from.whole.GetPrecision() != catalog.Precision_UNKNOWN {
		bound, err := s.bound(ctx, added)
		if err != nil {
			return nil, err
		}
		if whole := from.whole.Bytes + bound; bound <= roughRoom && whole <= limit/2 {
			return &catalog.Charge{Whole: whole, Added: bound, Parent: from.id, Rough: true}, nil
		}
	}
	return s.measure(ctx, b.Refs, added, from)
}

// bound returns no less than the chunks' size. It reads tables only for packs that this replica does not list.
func (s *Service) bound(ctx context.Context, refs refset.Set) (uint64, error) {
	size, unlisted := s.listedPacks(refs)
	if len(unlisted) == 0 {
		return size, nil
	}
	rest, err := s.size(ctx, unlisted)
	return size + rest, err
}

// boundHere is bound without a call, so that old backups do not make a commit wait for their cells.
// A chunk elsewhere counts as the largest that a client cuts, and its pack as no more than the largest that a node makes.
func (s *Service) boundHere(_ context.Context, refs refset.Set) (uint64, error) {
	size, unlisted := s.listedPacks(refs)
	largest := max(uint64(s.config.Peers.Map().Settings.ChunkSize)*(chunk.MaxSize/chunk.MaxAverage), largeTreeNode) + chunk.Overhead
	for _, slots := range unlisted {
		size += min(uint64(slots.Len())*largest, largePack)
	}
	return size, nil
}

// listedPacks returns the whole size of the packs that this replica lists, and the other refs.
func (s *Service) listedPacks(refs refset.Set) (size uint64, unlisted refset.Set) {
	unlisted = refset.Set{}
	s.config.Log.View(func(r rsm.Reader) {
		for id, slots := range refs {
			if p := packdir.Get(r, id); p != nil {
				size += p.Bytes
			} else {
				unlisted[id] = slots
			}
		}
	})
	return size, unlisted
}

// measure reads the sizes of what a backup adds, and of what it drops or of what it keeps, whichever is less work.
func (s *Service) measure(ctx context.Context, refs, added refset.Set, from base) (*catalog.Charge, error) {
	charge := &catalog.Charge{Parent: from.id}
	var measuring errgroup.Group
	measuring.Go(func() (err error) { charge.Added, err = s.size(ctx, added); return err })
	measuring.Go(func() (err error) {
		dropped := from.refs.Without(refs)
		if from.whole.GetPrecision() != catalog.Precision_EXACT || refs.Len()-added.Len() < dropped.Len() {
			charge.Whole, err = s.size(ctx, refs.Without(added))
			return err
		}
		size, err := s.size(ctx, dropped)
		charge.Whole = from.whole.Bytes - min(from.whole.Bytes, size)
		return err
	})
	err := measuring.Wait()
	charge.Whole += charge.Added
	return charge, err
}
