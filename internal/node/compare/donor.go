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
// an attack. So it is compared with donors: the last backups of the lines whose paths overlap its own (R30).

const (
	// mostRelatives bounds the lines that are looked at.
	mostRelatives = 16
	// mostExtensions is how many ransomware may add to a name that is still recognised.
	mostExtensions = 2
	// sameName is the distance of the last relative whose job has the new backup's name.
	sameName = -1
)

// relative is the last backup of another line whose paths overlap a new backup's.
type relative struct {
	*catalog.Backup
	// origin is set only if it is of another series.
	origin *api.Origin
	// covered says that its line saves nothing which the new backup's does not.
	covered bool
	// distance is 0 if it is of about the new backup's size. See ranked.
	distance int
}

// relatives returns those of a backup, the newest first. They are the lines that have run lately, or else its series' last.
// With next set, only the backups before that one count. Beside them it returns why some other line could not be looked at.
func (s *Service) relatives(
	ctx context.Context, source string, line policy.Line, manifest *api.Manifest, next *catalog.Backup,
) (found []*relative, failure error) {
	own := manifest.Origin()
	heads := s.otherLines(source, line, own.Named != nil, next)
	known := len(heads)
	if own.Named != nil {
		heads, failure = s.withHiddenLines(ctx, source, heads, next)
	}
	readings := make([]keys.Reading, len(heads))
	for i, b := range heads {
		if !b.Line().SameSeries(line) {
			readings[i] = s.Keys.StartRead(b)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, comparePatience)
	defer cancel()
	for i, b := range heads {
		r := &relative{Backup: b, covered: b.LeavesOutAll(line.Filters) && (i < known || line.Filters.Within(b.ReadFilters))}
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
	if catalog.LastBefore(state, catalog.OfSource(source), next) == nil {
		return nil
	}
	if hasPaths {
		// Only its manifest tells a stream from a path of Windows, whose record has a name's hash too.
		heads = slices.DeleteFunc(catalog.RecentLines(state, source, next, mostRelatives), func(b *catalog.Backup) bool {
			return b.HasLine() && b.Line().Same(line)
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

// withHiddenLines adds the last backup of each job that has only records of 0.6.0. Those do not say what they leave out,
// so the catalog takes a series of them for one line. Their manifests tell the jobs apart.
func (s *Service) withHiddenLines(
	ctx context.Context, source string, heads []*catalog.Backup, next *catalog.Backup,
) (_ []*catalog.Backup, failure error) {
	if len(heads) == 0 || s.Peers.Map().Level() < vault.GuardLevel {
		return heads, nil
	}
	state, release := s.Log.Snapshot()
	untracked := catalog.RecentUntracked(state, source, next)
	release()
	readings := make([]keys.Reading, len(untracked))
	for i, b := range untracked {
		if !b.Identified {
			readings[i] = s.Keys.StartRead(b)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, comparePatience)
	defer cancel()
	var met []policy.Line
	for _, head := range heads {
		if head.HasLine() {
			met = append(met, head.Line())
		}
	}
	for i, b := range untracked {
		if !b.Identified {
			manifest, err := readings[i].Manifest(ctx)
			if failure = cmp.Or(failure, unlessLost(b, err)); err != nil {
				continue
			}
			b.ReadFilters = s.Keys.IdentifyStored(b, manifest).ReadFilters
		}
		line := policy.Line{Series: b.Series, SeriesRest: b.SeriesRest, Filters: b.ReadFilters}
		isHead := slices.ContainsFunc(heads, func(head *catalog.Backup) bool { return head.ID() == b.ID() })
		if !isHead && !slices.ContainsFunc(met, line.Same) && len(heads) < 2*mostRelatives {
			heads = append(heads, b)
		}
		met = append(met, line)
	}
	return heads, failure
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
	var donors []*relative
	for _, r := range s.ranked(others, n) {
		if len(donors) == mostTries {
			break
		}
		shares, err := s.sharesFiles(ctx, n, r)
		if failure = cmp.Or(failure, unlessLost(r.Backup, err)); shares {
			donors = append(donors, r)
		}
	}
	for i, donor := range donors {
		compared, err := s.compareWith(ctx, pairing{n, donor.Backup, donor, donors[i+1:]})
		if refusalIn(err) != nil {
			return c, others, err
		}
		if err == nil {
			c, failure = compared, nil
			break
		}
		failure = cmp.Or(failure, unlessLost(donor.Backup, err))
	}
	for _, r := range others {
		if r.covered {
			c.Covered = append(c.Covered, r.Backup)
		}
	}
	c.Suspect = c.Suspect || failure != nil
	return c, others, failure
}

// ranked sorts relatives by how likely each is to be the new backup's own job before an edit: the last with its job's name,
// those of about its size, larger ones, and then smaller ones, the largest first. Among equals the newest comes first.
func (s *Service) ranked(others []*relative, n Newcomer) []*relative {
	chunks, job := n.Chunks(), n.Manifest.Labels[api.JobLabel]
	for _, r := range others {
		refs, _ := s.Twin.Refs(r.ID()) // one that has gone comes last
		switch its := refs.Len(); {
		case job != "" && r.Job == job:
			r.distance, job = sameName, ""
		case 10*its < 9*chunks:
			r.distance = 1 + chunks - its
		case 9*its > 10*chunks:
			r.distance = 1
		}
	}
	return slices.SortedStableFunc(slices.Values(others), func(a, b *relative) int { return cmp.Compare(a.distance, b.distance) })
}

// sharesFiles reports whether a relative has saved anything under the paths that both name. It may exclude just those.
func (s *Service) sharesFiles(ctx context.Context, n Newcomer, r *relative) (bool, error) {
	if r.origin == nil {
		return true, nil
	}
	b := &openBackup{Backup: r.Backup}
	if err := s.openTree(ctx, b); err != nil {
		return false, err
	}
	for _, shared := range sharedPaths(n.Manifest.Origin(), *r.origin) {
		place, _ := placeOf(b.manifest, shared)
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

// countForDonors fills in the donors' counts. The earlier backups are the first donor, and its fuller ones.
func (s *Service) countForDonors(ctx context.Context, p pairing, earlier []*openBackup, c *catalog.Comparison) (err error) {
	first := c.FirstDonor()
	isFormerSelf := p.donor.distance == sameName && p.donor.Tracked
	if first.New.Files == 0 && (isFormerSelf || len(p.further) == 0) || p.Manifest.IsStream() { // a stream's name may hold a date
		first.Shared, first.Named = first.New, first.New
		c.Donors = []catalog.Donor{first}
		return nil
	}
	further, all := map[*relative]*openBackup{}, treesOf(earlier)
	for _, r := range p.further {
		b, err := s.openWhole(ctx, r.Backup)
		if c.Suspect = c.Suspect || unlessLost(r.Backup, err) != nil; err == nil {
			further[r], all = b, append(all, b.tree)
		}
	}
	unseen, err := p.NewSince(ctx, all...)
	if err == nil {
		first.Shared, first.Named, err = p.countAgainst(ctx, earlier, all, treesOf(earlier))
	}
	c.Donors = []catalog.Donor{first}
	for _, r := range p.further {
		if b := further[r]; b != nil && err == nil && (!isFormerSelf || catalog.Amount(unseen).CanAlarm()) {
			var d catalog.Donor
			d, err = pairing{Newcomer: p.Newcomer, last: r.Backup, donor: r}.countForFurther(ctx, b, all, !isFormerSelf)
			c.Donors = append(c.Donors, d)
		}
	}
	return err
}

// countForFurther counts for one of the donors after the first. all has the trees of every donor.
func (p pairing) countForFurther(ctx context.Context, b *openBackup, all []tree.Surveyed, mayBeFormerSelf bool) (catalog.Donor, error) {
	d := b.AsDonor()
	fresh, err := p.NewSince(ctx, b.tree)
	d.New, d.Alike = catalog.Amount(fresh), p.donor.distance <= 0 || p.donor.covered
	if err != nil || !d.New.CanAlarm() {
		return d, err
	}
	alone := []*openBackup{b}
	if d.Shared, d.Named, err = p.countAgainst(ctx, alone, all, all); err == nil && mayBeFormerSelf {
		d.SharedAlone, d.NamedAlone, err = p.countAgainst(ctx, alone, treesOf(alone), treesOf(alone))
	}
	return d, err
}

// countAgainst counts what is new under a donor's paths, and under its names. Each count leaves out what some trees have.
func (p pairing) countAgainst(
	ctx context.Context, donor []*openBackup, forPaths, forNames []tree.Surveyed,
) (shared, named catalog.Amount, _ error) {
	underPaths, err := p.NewAmong(ctx, func(file string) (bool, error) {
		_, shared := p.placeIn(donor[0], file)
		return shared, nil
	}, forPaths...)
	if err != nil {
		return shared, named, err
	}
	underNames, err := p.NewAmong(ctx, func(file string) (bool, error) { return p.hadName(donor, file) }, forNames...)
	return catalog.Amount(underPaths), catalog.Amount(underNames), err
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
	place, shared = placeOf(b.manifest, onSource)
	return place, shared && names(*p.donor.origin, onSource)
}

// topOf returns the folder that a tree's root stands for, spelt as in an api.Origin.
func topOf(m *api.Manifest) string {
	if m.Coverage == nil {
		return m.Origin().Top
	}
	return strings.Trim(api.Slashed([]byte(m.TopFolder())), "/")
}

// placeOf returns where a path of the source would be in a backup's tree, if it is the top or lies under that.
func placeOf(m *api.Manifest, path string) (place string, found bool) {
	o := m.Origin()
	if o.Top = topOf(m); !o.Within(path, o.Top) {
		return "", false
	}
	return o.Place("/" + path)
}
