package compare

import (
	"context"
	"iter"
	"path"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// comparePatience is how long a comparison waits for one read of an earlier backup.
const comparePatience = site.CallTimeout / 2

// The search for an earlier backup that can be read ends after so many, or after so long.
const mostTries, tryFor = 8, time.Second

// Newcomer is a backup that is being judged.
type Newcomer struct {
	tree.Surveyed
	Source   string
	Series   uint32
	Manifest *api.Manifest
	Filters  policy.Omissions
	// These are as in a CommitRequest.
	Deserted   [][]byte
	Incomplete bool
	// wasUnusual says that an earlier comparison raised an alarm, which this one may withdraw.
	wasUnusual bool
}

// Compare holds a new backup against its predecessor (R30), and refuses it if a folder has been emptied since (R17).
// A mark is not worth losing a backup for. If the predecessor cannot be read, an earlier one stands in, and policies spare both.
func (s *Service) Compare(ctx context.Context, n Newcomer) (none catalog.Comparison, _ error) {
	if len(n.Deserted) > len(n.Manifest.Paths)+1 {
		return none, vault.Errorf(vault.Invalid, "the backup calls more folders empty than it names")
	}
	for last := range s.latest(n.Source, n.Series) {
		compared, emptied, err := s.compareWith(ctx, n, last)
		if emptied >= 0 {
			return none, api.ErrEmptied(path.Join(n.Manifest.TopFolder(), string(n.Deserted[emptied])))
		}
		if err == nil {
			compared.Suspect = compared.Suspect || none.Suspect
			return compared, nil
		}
		s.Logger.Debug("a new backup could not be compared with an earlier one", "earlier", last.ID(), "error", err)
		none.Suspect = len(n.Deserted) > 0
	}
	return none, nil
}

// latest yields a series' last few backups, the newest first, for a caller that wants one which it can read.
// It ends early once the tries have been slow.
func (s *Service) latest(source string, series uint32) iter.Seq[*catalog.Backup] {
	return func(yield func(*catalog.Backup) bool) {
		var b *catalog.Backup
		for tries, began := 0, time.Now(); tries < mostTries && time.Since(began) < tryFor; tries++ {
			state, release := s.Log.Snapshot()
			b = catalog.LastBefore(state, source, series, b)
			release()
			if b == nil || !yield(b) {
				return
			}
		}
	}
}

// compareWith also returns which of the deserted folders had contents, or -1.
func (s *Service) compareWith(ctx context.Context, n Newcomer, last *catalog.Backup) (compared catalog.Comparison, emptied int, err error) {
	unread := s.unread(n)
	state, release := s.Log.Snapshot()
	fuller := catalog.FullerThan(state, last, slices.Concat(n.Filters, unread.tags()), n.wasUnusual)
	release()
	compared, emptied, err = s.compareWithAll(ctx, n, unread, last, fuller)
	if err != nil && len(fuller) > 0 {
		s.Logger.Debug("a backup could not be compared with those before its predecessor", "earlier", last.ID(), "error", err)
		compared, emptied, err = s.compareWithAll(ctx, n, unread, last, nil)
		compared.Suspect = true
	}
	return compared, emptied, err
}

func (s *Service) compareWithAll(
	ctx context.Context, n Newcomer, unread unreadPaths, last *catalog.Backup, fuller []*catalog.Backup,
) (compared catalog.Comparison, emptied int, err error) {
	compared = catalog.Comparison{Last: last, Fuller: fuller, Suspect: n.Manifest.Coverage.GetMountsOf() != nil}
	var earlier []*openBackup
	for _, record := range slices.Insert(slices.Clone(fuller), 0, last) {
		b := &openBackup{Backup: record}
		if b.tree.Refs, err = s.Twin.Refs(b.ID()); err != nil {
			return compared, -1, err
		}
		compared.Weigh(record, b.tree.Chunks(), n.Chunks())
		if len(fuller) == 0 && len(n.Deserted)+len(unread) == 0 && n.Within(b.tree.Refs) {
			return compared, -1, nil
		}
		if err := s.openTree(ctx, b); err != nil {
			return compared, -1, err
		}
		if emptied, err := s.emptiedSince(ctx, n, b, &compared); err != nil || emptied >= 0 {
			return compared, emptied, err
		}
		earlier = append(earlier, b)
	}
	if compared.Gaps, compared.Lacks, err = lossesAmong(ctx, n, unread, earlier); err != nil {
		return compared, -1, err
	}
	compared.Vague = n.isVague(compared.Gaps)
	fresh, err := n.NewSince(ctx, earlier[0].tree)
	compared.NewBytes, compared.ChangedFiles = fresh.Bytes, fresh.Files
	if err == nil && len(fuller) > 0 {
		fresh, err = n.NewSince(ctx, treesOf(earlier)...)
		compared.UnseenBytes, compared.UnseenFiles = fresh.Bytes, fresh.Files
		compared.LeftOutMuch = err == nil && leftOutMuch(ctx, n, earlier[0], earlier[len(earlier)-1], compared)
	}
	if err == nil && len(fuller) > 0 {
		compared.SinceFullestBytes, compared.SinceFullestFiles, err = n.countSince(ctx, earlier[len(earlier)-1])
	}
	if err == nil && s.countReturned(ctx, n, fresh, earlier, &compared) != nil {
		compared.Former, compared.Suspect = nil, true
	}
	return compared, -1, err
}

// countSince returns how much of the new backup an earlier one lacks.
func (n Newcomer) countSince(ctx context.Context, earlier *openBackup) (bytes, files uint64, err error) {
	fresh, err := n.NewSince(ctx, earlier.tree)
	return fresh.Bytes, fresh.Files, err
}

// leftOutMuch reports whether the last backup lacks many files that the new one and a fuller one have, although the totals
// do not show it. If a tree cannot be read, the totals decide.
func leftOutMuch(ctx context.Context, n Newcomer, last, fuller *openBackup, c catalog.Comparison) bool {
	isMuch := func(bytes, files uint64) bool { return bytes >= policy.LeastBytes || files >= policy.LeastFiles }
	totalsShowIt := fuller.Files >= last.Files+policy.LeastFiles || fuller.LogicalBytes >= last.LogicalBytes+policy.LeastBytes
	if totalsShowIt || !isMuch(c.NewBytes, c.ChangedFiles) {
		return false
	}
	lacked, err := n.NewAmong(ctx, cameBack(fuller, []*openBackup{last}), last.tree)
	return err == nil && isMuch(lacked.Bytes, lacked.Files)
}

// emptiedSince returns which of the deserted folders had contents in an earlier backup, if nobody has accepted that, or -1.
func (s *Service) emptiedSince(ctx context.Context, n Newcomer, b *openBackup, c *catalog.Comparison) (int, error) {
	for i, folder := range n.Deserted {
		switch had, err := b.reader.HasContents(string(folder)); {
		case err != nil:
			return -1, err
		case !had:
			continue
		case b.Backup == c.Last || c.Last.MayHaveGaps():
			return i, nil
		}
		c.Suspect = true // the last one has either accepted that, or excluded all that the folder holds
		state, release := s.Log.Snapshot()
		own, next := catalog.LastOfJob(state, c.Last, c.Fuller, n.Filters)
		release()
		if own != b.Backup {
			continue
		}
		other, err := s.openWhole(ctx, next)
		if err != nil {
			return -1, err
		}
		switch saw, err := other.reader.HasContents(string(folder)); {
		case err != nil:
			return -1, err
		case !saw:
			return i, nil
		}
	}
	return -1, nil
}

// openBackup is a backup, perhaps a parked one, whose tree is being read.
type openBackup struct {
	*catalog.Backup
	manifest *api.Manifest
	tree     tree.Surveyed
	reader   *tree.Reader
}

// openTree fills in all but the tree's refs.
func (s *Service) openTree(ctx context.Context, b *openBackup) (err error) {
	b.tree.Fetch = func(ctx context.Context, pointers []vault.Pointer) ([][]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, comparePatience)
		defer cancel()
		return s.Fetch(ctx, pointers)
	}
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
