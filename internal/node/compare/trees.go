package compare

import (
	"bytes"
	"context"
	"path"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// comparePatience is how long a comparison waits for one read of an earlier backup.
const comparePatience = site.CallTimeout / 2

// pairing is a new backup, and the earlier one that it is held against: its line's last, or a donor.
type pairing struct {
	Newcomer
	last *catalog.Backup
	// donor is set if last is one. The further ones have not been tried yet.
	donor   *relative
	further []*relative
}

// emptiedError says that one of the new backup's deserted folders had contents.
type emptiedError struct{ refusal error }

func (e emptiedError) Error() string { return e.refusal.Error() }

// compareWith counts what the new backup has that the earlier one lacks. If that one could not read all, so it does for fuller ones.
func (s *Service) compareWith(ctx context.Context, p pairing) (catalog.Comparison, error) {
	unread := s.unread(p.Newcomer)
	state, release := s.Log.Snapshot()
	fuller := catalog.FullerThan(state, p.last, slices.Concat(p.last.Filters, unread.tags(), p.carriedOn(p.last)), p.stored.GetChurn().GetUnusual())
	release()
	compared, err := s.compareWithAll(ctx, p, unread, fuller)
	if err != nil && refusalIn(err) == nil && len(fuller) > 0 {
		s.Logger.Debug("a backup could not be compared with those before its predecessor", "earlier", p.last.ID(), "error", err)
		compared, err = s.compareWithAll(ctx, p, unread, nil)
		compared.Suspect = true
	}
	return compared, err
}

func (s *Service) compareWithAll(ctx context.Context, p pairing, unread unreadPaths, fuller []*catalog.Backup) (c catalog.Comparison, err error) {
	c = catalog.Comparison{Last: p.last, Fuller: fuller, Suspect: p.Manifest.Coverage.GetMountsOf() != nil}
	var earlier []*openBackup
	for _, record := range slices.Concat([]*catalog.Backup{p.last}, fuller) {
		b := &openBackup{Backup: record}
		if b.tree.Refs, err = s.refsOf(p, b); err != nil {
			return c, err
		}
		if (p.donor == nil || p.donor.covered) && record.LeavesOutAll(p.Line.Filters) {
			c.Weigh(record, b.tree.Chunks(), p.Chunks())
			if record != p.last {
				c.Covered = append(c.Covered, record)
			}
		}
		if p.donor == nil && len(fuller)+len(p.Deserted)+len(unread) == 0 && p.settleByRefs(b, &c) {
			return c, nil
		}
		if err := s.openFor(ctx, p, b); err != nil {
			return c, err
		}
		if err := p.checkDeserted(b); err != nil {
			return c, err
		}
		earlier = append(earlier, b)
	}
	if err := s.findLosses(ctx, p, unread, earlier, &c); err != nil {
		return c, err
	}
	return c, s.count(ctx, p, earlier, &c)
}

// settleByRefs reports whether the refs alone show that too little is new for an alarm. No key and no tree need then be read.
func (p pairing) settleByRefs(last *openBackup, c *catalog.Comparison) bool {
	if p.Within(last.tree.Refs) {
		return true
	}
	if p.Draft == nil {
		return false
	}
	baseline := tree.ByRefs(last.tree.Refs)
	bound, err := p.Draft.NewBeyond(baseline)
	if err != nil || catalog.Amount(bound).CanAlarm() {
		return false
	}
	c.New, c.Recount = catalog.Amount(bound), p.recounting(baseline, bound)
	return true
}

// recounting returns the Recount of a comparison that has counted a draft against a baseline.
func (p pairing) recounting(baseline tree.Baseline, counted tree.Novelty) func() catalog.Amount {
	draft := p.Draft
	return func() catalog.Amount {
		if fresh, err := draft.NewBeyond(baseline); err == nil {
			return catalog.Amount(fresh)
		}
		return catalog.Amount(counted)
	}
}

// locate asks the index where a draft's new chunks are, for counts that cannot be corrected later. An earlier backup may have some.
func (s *Service) locate(ctx context.Context, n Newcomer) {
	if n.Draft != nil {
		n.Draft.Locate(func(ids []vault.ChunkID) []vault.Ref { return s.Lookup(ctx, ids) })
	}
}

// checkDeserted returns an emptiedError if a folder that is empty now had contents in an earlier backup (R17).
func (p pairing) checkDeserted(b *openBackup) error {
	for _, folder := range p.Deserted {
		place, shared := p.placeIn(b, string(folder))
		if !shared {
			continue
		}
		switch had, err := b.reader.HasContents(place); {
		case err != nil:
			return err
		case had:
			return emptiedError{api.ErrEmptied(path.Join(p.Manifest.TopFolder(), string(folder)))}
		}
	}
	return nil
}

// findLosses finds what an incomplete backup could not read, and an earlier one of its series has. That may be one of
// another line, since policies let a backup stand in for any of its series that leaves out more.
func (s *Service) findLosses(ctx context.Context, p pairing, unread unreadPaths, earlier []*openBackup, c *catalog.Comparison) (err error) {
	if p.last.Series != p.Line.Series {
		earlier = nil
	}
	replaced := slices.Clone(earlier[:min(len(earlier), 1)])
	if len(unread) > 0 {
		own := p.last
		if p.donor != nil {
			own = nil
		}
		for _, record := range s.displaced(p.Source, p.Line, own, p.stored) {
			if record.ID() == p.last.ID() {
				continue
			}
			b, err := s.openWhole(ctx, record)
			if err != nil {
				c.Suspect = true
				continue
			}
			earlier, replaced = append(slices.Clip(earlier), b), append(replaced, b)
		}
	}
	if c.Gaps, c.Lacks, err = lossesAmong(ctx, p.Newcomer, unread, earlier); err != nil || len(replaced) == 0 {
		return err
	}
	c.Vague = p.isVague(c.Gaps)
	c.Gaps, err = s.withBlindGap(ctx, p, unread, c.Gaps, replaced)
	return err
}

// count fills in how much is new. The earlier backups begin with the last.
func (s *Service) count(ctx context.Context, p pairing, earlier []*openBackup, c *catalog.Comparison) error {
	// Only a count that needs no reading can be repeated in a group.
	recounts := p.Draft != nil && p.donor == nil && len(earlier) == 1 && p.isParent(earlier[0])
	if !recounts {
		s.locate(ctx, p.Newcomer)
	}
	baseline, err := p.BaselineOf(ctx, earlier[0].tree)
	if err != nil {
		return err
	}
	fresh, err := p.NewBeyond(ctx, baseline)
	if c.New = catalog.Amount(fresh); recounts {
		c.Recount = p.recounting(baseline, fresh)
	}
	if err == nil && len(earlier) > 1 {
		fresh, err = p.NewSince(ctx, treesOf(earlier)...)
		c.Unseen = catalog.Amount(fresh)
	}
	if err == nil && p.donor != nil {
		err = s.countForDonors(ctx, p, earlier, c)
	}
	if err == nil && p.last.Series == p.Line.Series && s.countReturned(ctx, p.Newcomer, catalog.Amount(fresh), earlier, c) != nil {
		c.Former, c.Suspect = nil, true
	}
	return err
}

// openBackup is a backup, perhaps a parked one, whose tree is being read.
type openBackup struct {
	*catalog.Backup
	manifest *api.Manifest
	tree     tree.Surveyed
	reader   *tree.Reader
}

func (n Newcomer) isParent(b *openBackup) bool { return bytes.Equal(b.Id, n.Parent.ID) }

func (s *Service) refsOf(p pairing, b *openBackup) (refset.Set, error) {
	if p.isParent(b) && len(p.Parent.Refs) > 0 {
		return p.Parent.Refs, nil
	}
	return s.Twin.Refs(b.ID())
}

// openFor is openTree, but uses what came of the parent. Only a donor's manifest is ever looked at.
func (s *Service) openFor(ctx context.Context, p pairing, b *openBackup) error {
	if p.isParent(b) && p.Parent.Root.Size > 0 && p.donor == nil {
		b.tree.Root, b.tree.Fetch = p.Parent.Root, s.fetchPatiently
	} else if err := s.openTree(ctx, b); err != nil {
		return err
	}
	if p.Draft != nil {
		p.Draft.Lend(&b.tree)
	}
	b.reader = tree.NewReader(ctx, b.tree.Root, b.tree.Fetch)
	return nil
}

func (s *Service) fetchPatiently(ctx context.Context, pointers []vault.Pointer) ([][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, comparePatience)
	defer cancel()
	return s.Fetch(ctx, pointers)
}

// openTree fills in all but the tree's refs.
func (s *Service) openTree(ctx context.Context, b *openBackup) (err error) {
	b.tree.Fetch = s.fetchPatiently
	patient, cancel := context.WithTimeout(ctx, comparePatience)
	defer cancel()
	if b.manifest, err = s.manifest(patient, b.Backup); err != nil {
		return err
	}
	b.tree.Root, err = vault.ParsePointer(b.manifest.Root)
	b.reader = tree.NewReader(ctx, b.tree.Root, b.tree.Fetch)
	return err
}

// openWhole is openTree with the refs.
func (s *Service) openWhole(ctx context.Context, record *catalog.Backup) (b *openBackup, err error) {
	b = &openBackup{Backup: record}
	if b.tree.Refs, err = s.Twin.Refs(b.ID()); err != nil {
		return nil, err
	}
	return b, s.openTree(ctx, b)
}

func treesOf(backups []*openBackup) (trees []tree.Surveyed) {
	for _, b := range backups {
		trees = append(trees, b.tree)
	}
	return trees
}
