package compare

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A backup may come to stand in for those of another line: a weekly job for a nightly one that excludes more, or an edited job
// for its former self. A disk that was added during the week is known only to the nightly job. So a backup expects the
// mounts and the named folders of those lines too, and not only its own line's (R17).

// displaced returns the last backups of the series' other lines that leave out more than a line does, and have run since
// its last backup. That may be nil. With next set, only the backups before that one count.
func (s *Service) displaced(source string, line policy.Line, last, next *catalog.Backup) []*catalog.Backup {
	state, release := s.Log.Snapshot()
	defer release()
	if last != nil && catalog.LastBefore(state, s.scopeOf(source, line).AnyFilters(), next).GetOrder() == last.Order {
		return nil
	}
	return slices.DeleteFunc(catalog.RecentLines(state, source, next, mostRelatives), func(b *catalog.Backup) bool {
		return last != nil && b.Order <= last.Order || b.Damaged || !b.Line().SameSeries(line) || !b.LeavesOutAll(line.Filters)
	})
}

// withOthersMounts adds to a line's mounts those of the lines that its next backup may displace or, for its first, that overlap.
// As in lineMounts, nil stands for the parent's.
func (s *Service) withOthersMounts(
	ctx context.Context, request *api.BeginRequest, reply *api.BeginReply, line policy.Line, own *api.Coverage,
) (*api.Coverage, error) {
	var all *api.Coverage
	for _, other := range s.othersAtOutset(ctx, request, line) {
		if !other.HasMounts || bytes.Equal(other.Id, reply.Parent) && own == nil {
			continue
		}
		theirs, err := s.mountsOf(ctx, request, other)
		if err != nil {
			return nil, err
		}
		if all == nil {
			all = mountsOnly(cmp.Or(own, reply.ParentManifest.GetCoverage()))
		}
		if addMounts(all, theirs) {
			own = all
		}
	}
	return own, nil
}

func (s *Service) othersAtOutset(ctx context.Context, request *api.BeginRequest, line policy.Line) (others []*catalog.Backup) {
	if request.Outline.Coverage == nil {
		return nil
	}
	var newest *catalog.Backup
	s.Log.View(func(state rsm.Reader) { newest = catalog.Newest(state, request.Source) })
	if newest == nil || newest.HasLine() && newest.Line().Same(line) { // as in the usual night
		return nil
	}
	state, release := s.Log.Snapshot()
	last := catalog.LastIn(state, s.scopeOf(request.Source, line))
	release()
	if last != nil {
		return s.displaced(request.Source, line, last, nil)
	}
	relatives, _ := s.relatives(ctx, request.Source, line, request.Outline, nil)
	own := request.Outline.Origin()
	for _, r := range relatives {
		if !slices.ContainsFunc(relatives, func(heir *relative) bool { return heir.hasMountsOf(r, own) }) {
			others = append(others, r.Backup)
		}
	}
	return others
}

// hasMountsOf reports whether r's line was told of an older relative's mounts, as far as they lie in a new backup's paths.
// It then has each of them still, even one that it excludes, unless it has accepted the loss.
func (r *relative) hasMountsOf(older *relative, own api.Origin) bool {
	if r.Order <= older.Order || r.Damaged {
		return false
	}
	hasDisplaced := r.Line().SameSeries(older.Line()) && older.LeavesOutAll(r.Filters)
	if !hasDisplaced && r.Place.GetBegan() <= older.Created {
		return false
	}
	lacks := func(path string) bool { return !names(*r.origin, path) }
	return r.origin == nil || !slices.ContainsFunc(sharedPaths(own, *cmp.Or(older.origin, &own)), lacks)
}

// lastOfOwnJob returns the last backup of a newcomer's job in its line, if another named job has run there since.
// What that job has accepted does not count for this one. A run without a name may be this job's, by hand.
func (s *Service) lastOfOwnJob(n Newcomer) *catalog.Backup {
	job, passed := n.Manifest.Labels[api.JobLabel], false
	for b := range s.latest(s.scopeOf(n.Source, n.Line), n.stored) {
		switch {
		case b.Job == job && passed:
			return b
		case b.Job == job || b.Job == "":
			return nil
		}
		passed = true
	}
	return nil
}

// checkDesertedElsewhere returns an emptiedError if a folder that is empty now had contents in another line's last backup,
// or in the job's own last where several share a line.
// A line's first backup goes by the newest relative that names the folder, which may have accepted its loss.
// A backup that cannot be read is passed over, since no policy lets another replace it unseen.
func (s *Service) checkDesertedElsewhere(ctx context.Context, n Newcomer, last *catalog.Backup, relatives []*relative) error {
	others := relatives
	if last != nil {
		for _, b := range s.displaced(n.Source, n.Line, last, n.stored) {
			others = append(others, &relative{Backup: b})
		}
		if b := s.lastOfOwnJob(n); b != nil {
			others = append(others, &relative{Backup: b})
		}
	}
	for _, other := range others {
		p, b := pairing{Newcomer: n, last: other.Backup, donor: other}, &openBackup{Backup: other.Backup}
		if len(n.Deserted) == 0 || s.openTree(ctx, b) != nil {
			continue
		}
		if err := p.checkDeserted(b); refusalIn(err) != nil {
			return err
		}
		if last == nil {
			n.Deserted = slices.DeleteFunc(slices.Clone(n.Deserted), func(folder []byte) bool {
				_, shared := p.placeIn(b, string(folder))
				return shared
			})
		}
	}
	return nil
}
