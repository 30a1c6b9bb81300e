package compare

import (
	"cmp"
	"context"
	"path"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/keys"
)

// A line's first backup has no predecessor. But it may be an old job's, whose paths or filters were edited on the night of
// an attack. So it is compared with a donor: the last backup of a line whose paths overlap its own (R30).

const (
	// mostRelatives bounds the lines that are looked at.
	mostRelatives = 16
	// mostExtensions is how many ransomware may add to a name that is still recognised.
	mostExtensions = 2
)

// relative is the last backup of another line whose paths overlap a new backup's.
type relative struct {
	*catalog.Backup
	// origin is set only if it is of another series.
	origin *api.Origin
	// covered says that its line saves nothing which the new backup's does not.
	covered bool
}

// relatives returns those of a backup, the newest first. They are the lines that have run lately, or else its series' last.
// With next set, only the backups before that one count. Beside them it returns why some other line could not be looked at.
func (s *Service) relatives(
	ctx context.Context, source string, line policy.Line, manifest *api.Manifest, next *catalog.Backup,
) (found []*relative, failure error) {
	own := manifest.Origin()
	heads := s.otherLines(source, line, own.Named != nil, next)
	readings := make([]keys.Reading, len(heads))
	for i, b := range heads {
		if !b.Line().SameSeries(line) {
			readings[i] = s.Keys.StartRead(b)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, comparePatience)
	defer cancel()
	for i, b := range heads {
		r := &relative{Backup: b, covered: b.LeavesOutAll(line.Filters)}
		if b.Line().SameSeries(line) {
			found = append(found, r)
			continue
		}
		theirs, err := readings[i].Manifest(ctx)
		if err != nil {
			failure = cmp.Or(failure, unlessLost(b, err))
			continue
		}
		r.origin = new(theirs.Origin())
		if len(sharedPaths(own, *r.origin)) > 0 {
			r.covered = r.covered && !slices.ContainsFunc(r.origin.Named, func(named string) bool { return !names(own, named) })
			found = append(found, r)
		}
	}
	return found, failure
}

// otherLines returns the last backups of the lines that may be relatives. Only paths can overlap another series.
func (s *Service) otherLines(source string, line policy.Line, hasPaths bool, next *catalog.Backup) (heads []*catalog.Backup) {
	state, release := s.Log.Snapshot()
	defer release()
	if hasPaths {
		heads = slices.DeleteFunc(catalog.RecentLines(state, source, next, mostRelatives), func(b *catalog.Backup) bool {
			isStream := len(b.NameHash) > 0
			return isStream || b.HasLine() && b.Line().Same(line)
		})
	}
	if slices.ContainsFunc(heads, func(b *catalog.Backup) bool { return b.Line().SameSeries(line) }) {
		return heads
	}
	if last := catalog.LastBefore(state, catalog.OfLine(source, line).AnyFilters(), next); last != nil {
		return append(heads, last)
	}
	return heads
}

// unlessLost drops the error of a backup that is past reading for good.
func unlessLost(b *catalog.Backup, err error) error {
	if kind := vault.KindOf(err); b.Damaged || kind == vault.Damaged || kind == vault.NotFound {
		return nil
	}
	return err
}

// names reports whether a path is one of a backup's, or lies under one.
func names(o api.Origin, path string) bool {
	return slices.ContainsFunc(o.Named, func(named string) bool { return o.Within(path, named) })
}

// sharedPaths returns those of two backups' paths that both name.
func sharedPaths(a, b api.Origin) []string {
	return slices.DeleteFunc(slices.Concat(a.Named, b.Named), func(path string) bool { return !names(a, path) || !names(b, path) })
}

func otherSeries(others []*relative, line policy.Line) (series []uint32) {
	for _, r := range others {
		if r.Series != line.Series && !slices.Contains(series, r.Series) {
			series = append(series, r.Series)
		}
	}
	return series
}

// compareFirst tries the relatives in turn. If one could not be read and none serves, the backup is in doubt.
func (s *Service) compareFirst(ctx context.Context, n Newcomer) (c catalog.Comparison, others []*relative, failure error) {
	others, failure = s.relatives(ctx, n.Source, n.Line, n.Manifest, n.stored)
	ranked := s.ranked(others, n.Chunks())
	for _, donor := range ranked[:min(len(ranked), mostTries)] {
		p := pairing{n, donor.Backup, donor}
		shares, err := s.sharesFiles(ctx, p)
		if err == nil && !shares {
			continue
		}
		if err == nil {
			c, err = s.compareWith(ctx, p)
		}
		if refusalIn(err) != nil {
			return c, others, err
		}
		if err == nil {
			failure = nil
			break
		}
		c, failure = catalog.Comparison{}, cmp.Or(failure, unlessLost(donor.Backup, err))
	}
	for _, r := range others {
		if r.covered {
			c.Covered = append(c.Covered, r.Backup)
		}
	}
	c.Suspect = c.Suspect || failure != nil
	return c, others, failure
}

// ranked sorts relatives by how well they serve as the donor for a backup of so many chunks: those of about its size,
// then larger ones, each the newest first, and then smaller ones, the largest first.
func (s *Service) ranked(others []*relative, chunks int) []*relative {
	distance := map[*relative]int{}
	for _, r := range others {
		refs, _ := s.Twin.Refs(r.ID()) // one that has gone comes last
		switch its := refs.Len(); {
		case 10*its < 9*chunks:
			distance[r] = 1 + chunks - its
		case 9*its > 10*chunks:
			distance[r] = 1
		}
	}
	return slices.SortedStableFunc(slices.Values(others), func(a, b *relative) int { return cmp.Compare(distance[a], distance[b]) })
}

// sharesFiles reports whether a donor has saved anything under the paths that both name. It may exclude just those.
func (s *Service) sharesFiles(ctx context.Context, p pairing) (bool, error) {
	if p.donor.origin == nil {
		return true, nil
	}
	b := &openBackup{Backup: p.last}
	if err := s.openTree(ctx, b); err != nil {
		return false, err
	}
	for _, shared := range sharedPaths(p.Manifest.Origin(), *p.donor.origin) {
		place, _ := below(topOf(b.manifest), shared)
		has, err := b.hasFile(place)
		if !has && err == nil {
			has, err = b.reader.HasContents(place)
		}
		if has || err != nil {
			return has, err
		}
	}
	return false, nil
}

// countForDonor says how much of what is fresh in the new backup lies under the donor's paths, and under its names.
func (p pairing) countForDonor(ctx context.Context, fresh catalog.Amount, earlier []*openBackup) (*catalog.Donor, error) {
	counts := &catalog.Donor{Shared: fresh, Named: fresh}
	if fresh.Files == 0 || p.Manifest.IsStream() { // a stream's name may hold a date
		return counts, nil
	}
	if p.donor.origin != nil {
		shared, err := p.NewAmong(ctx, func(file string) (bool, error) {
			_, shared := p.placeIn(earlier[0], file)
			return shared, nil
		}, treesOf(earlier)...)
		if counts.Shared = catalog.Amount(shared); err != nil {
			return nil, err
		}
	}
	named, err := p.NewAmong(ctx, func(file string) (bool, error) { return p.hadName(earlier, file) }, treesOf(earlier)...)
	counts.Named = catalog.Amount(named)
	return counts, err
}

// hadName reports whether one of some earlier backups has a file of the new one, perhaps with fewer extensions.
func (p pairing) hadName(earlier []*openBackup, file string) (bool, error) {
	for range 1 + mostExtensions {
		for _, b := range earlier {
			if place, shared := p.placeIn(b, file); shared {
				if has, err := b.hasFile(place); has || err != nil {
					return has, err
				}
			}
		}
		if path.Ext(file) == "" {
			break
		}
		file = strings.TrimSuffix(file, path.Ext(file))
	}
	return false, nil
}

// placeIn returns where an entry of the new backup would be in an earlier one's tree, if that one's paths take it in.
// The trees of one series have the same layout, even if their paths hold dates.
func (p pairing) placeIn(b *openBackup, entry string) (place string, shared bool) {
	if p.donor == nil || p.donor.origin == nil {
		return entry, true
	}
	onSource := path.Join(topOf(p.Manifest), entry)
	place, shared = below(topOf(b.manifest), onSource)
	return place, shared && names(*p.donor.origin, onSource)
}

// topOf returns the folder that a tree's root stands for, spelt as in an api.Origin.
func topOf(m *api.Manifest) string {
	if m.Coverage == nil {
		return m.Origin().Top
	}
	return strings.Trim(api.Slashed([]byte(m.TopFolder())), "/")
}

// below returns the rest of a path that is a folder or lies under it.
func below(folder, path string) (rest string, found bool) {
	if !tree.Within(path, folder) {
		return "", false
	}
	return strings.TrimPrefix(path[len(folder):], "/"), true
}
