package quota

import (
	"bytes"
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
	// A node adds a source up at least once in trustedBackups, and for each part in trustedPart of its quota.
	trustedBackups = 16
	trustedPart    = 64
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
}

// Charge returns what to record with a backup, or fails as Full if that is over its quota. It gives nil
// for a source with none. Sizes come from the packs, since those in a tree are the client's word.
// The log holds it against any backups that are committed meanwhile.
func (s *Service) Charge(ctx context.Context, b Backup) (*catalog.Charge, error) {
	limit := s.limitOf(b.Upload)
	if limit == 0 {
		return nil, nil
	}
	if err := s.checkCell(b.Upload); err != nil {
		return nil, err
	}
	charge, err := s.judge(ctx, b, limit)
	if err != nil {
		return nil, err
	}
	// A site may fill half of the quota by itself.
	if other := limit - limit/2; charge.Allowance.Bytes >= other {
		charge.Allowance.Bytes -= other
		return charge, nil
	}
	if err := s.reserve(ctx, cmp.Or(b.Group, b.ID()), b.Source); err != nil {
		return nil, err
	}
	if charge, err = s.judge(ctx, b, limit); err == nil {
		charge.Allowance.Reserved = true
	}
	return charge, err
}

// judge holds a backup against those that this replica lists, and allows others the rest of the quota.
func (s *Service) judge(ctx context.Context, b Backup, limit uint64) (*catalog.Charge, error) {
	u, refs, parentRefs := b.Upload, b.Refs, b.ParentRefs
	var parent, newest *catalog.Backup
	s.config.Log.View(func(r rsm.Reader) {
		newest = catalog.Newest(r, u.Source)
		if parent = newest; !bytes.Equal(u.Parent, newest.GetId()) {
			id, _ := vault.ID16[vault.BackupID](u.Parent) // no backup has the zero ID
			parent = catalog.GetBackup(r, id)
		}
	})
	if parent == nil {
		parentRefs = nil
	}
	record := max(recordBytes, uint64(b.ManifestBytes+len(refs.Encode())))
	allow := func(charge *catalog.Charge, total uint64) *catalog.Charge {
		if charge.Allowance = (&catalog.Allowance{Bytes: limit - total}); newest != nil {
			charge.Allowance.After = newest.Position()
		}
		if record > recordBytes {
			charge.Record = record
		}
		return charge
	}
	wholeKnown := parent == nil || parent.Charge != nil
	added := refs.Without(parentRefs)
	var charge *catalog.Charge
	if wholeKnown && refs.Len() <= maxRoughChunks {
		bound, err := s.bound(ctx, added)
		if err != nil {
			return nil, err
		}
		charge = &catalog.Charge{Whole: parent.GetCharge().GetWhole() + bound, Added: bound, Parent: parent.GetId(), Rough: true}
		earlier := newest.GetCharge().GetAllWholes()
		charge.AllWholes = earlier + record + charge.Whole
		if (newest == nil || earlier > 0) && charge.AllWholes <= limit/2 && s.sender(u.Source).trust(bound, limit) {
			return allow(charge, charge.AllWholes), nil
		}
	}

	used := s.usageOf(u.Source)
	if used.backups >= maxBackups {
		return nil, refuse("source %q has %d backups, which is the most that a quota allows", u.Source, used.backups)
	}
	if err := s.boundUnrecorded(ctx, &used); err != nil {
		return nil, err
	}
	if charge != nil && used.atMost+record+charge.Added <= limit/2 && charge.Whole <= limit/2 {
		s.sender(u.Source).foundRoom()
	} else {
		var err error
		if charge, err = s.measure(ctx, added, refs, parentRefs, parent); err != nil {
			return nil, err
		}
	}
	charge.AllWholes = used.wholes + record + charge.Whole
	if total := used.atMost + record + charge.Added; total <= limit {
		return allow(charge, total), nil
	}
	stored, err := s.exactly(ctx, used)
	if err != nil {
		return nil, err
	}
	if total := stored + record + charge.Added; total <= limit {
		return allow(charge, total), nil
	}
	return nil, overQuota(u.Source, limit, stored)
}

// trust reports whether a backup may rest on the sum in the newest one. That sum lacks backups that
// were committed at both sites at once, so each node trusts it for only so much before it adds the source up.
func (from *sender) trust(size, limit uint64) bool {
	from.mu.Lock()
	defer from.mu.Unlock()
	from.trusted += max(size, limit/trustedPart/trustedBackups, recordBytes)
	return from.trusted <= limit/trustedPart
}

func (from *sender) foundRoom() {
	from.mu.Lock()
	defer from.mu.Unlock()
	from.trusted = 0
}

// bound returns no less than the chunks' size. It reads tables only for packs that this replica does not list.
func (s *Service) bound(ctx context.Context, refs refset.Set) (uint64, error) {
	size, unlisted := s.listedPacks(refs)
	if len(unlisted) == 0 {
		return size, nil
	}
	rest, err := s.config.Size(ctx, unlisted)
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

// measure reads the sizes of what a backup adds and drops, or if its parent's whole is not known, of what it adds and keeps.
func (s *Service) measure(ctx context.Context, added, refs, parentRefs refset.Set, parent *catalog.Backup) (*catalog.Charge, error) {
	charge := &catalog.Charge{Parent: parent.GetId()}
	var measuring errgroup.Group
	measuring.Go(func() (err error) { charge.Added, err = s.config.Size(ctx, added); return err })
	measuring.Go(func() (err error) {
		if parent != nil && (parent.Charge == nil || parent.Charge.Rough) {
			charge.Whole, err = s.config.Size(ctx, refs.Without(added))
			return err
		}
		inherited := parent.GetCharge().GetWhole()
		dropped, err := s.config.Size(ctx, parentRefs.Without(refs))
		charge.Whole = inherited - min(inherited, dropped)
		return err
	})
	err := measuring.Wait()
	charge.Whole += charge.Added
	return charge, err
}
