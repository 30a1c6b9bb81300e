package compare

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Parent returns the backup that one which begins should build on, as this node sees it, or nil (R3). That is the last of
// its line, or else of the newest line that overlaps, or else of its source. A parked one serves only if alone is set.
// Below level 4 the log takes only the source's last.
func (s *Service) Parent(ctx context.Context, request *api.BeginRequest, alone bool) (parent *catalog.Backup) {
	lastIn, newest := catalog.LastCommittedIn, catalog.Newest
	if alone {
		lastIn, newest = catalog.LastIn, catalog.NewestReadable
	}
	find := func(scope catalog.Scope) {
		state, release := s.Log.Snapshot()
		defer release()
		parent = lastIn(state, scope)
	}
	if request.Outline != nil && s.Peers.Map().Level() >= vault.LineLevel {
		line, scope := s.outlined(request)
		if find(scope); parent == nil {
			if scope, found := s.nearestLine(ctx, request, line); found {
				find(scope)
			}
		}
	}
	if parent == nil {
		s.Log.View(func(state rsm.Reader) { parent = newest(state, request.Source) })
	}
	return parent
}

// outlined returns the line of a backup that begins, and where its predecessor is. An outline without a coverage,
// as from a client of 0.7.0, names only a series.
func (s *Service) outlined(request *api.BeginRequest) (policy.Line, catalog.Scope) {
	now := s.Clock.Now()
	line := s.Keys.Identify(request.Source, request.Outline, now).Line(s.Keys.Filters(request.Source, request.Outline, now))
	scope := s.scopeOf(request.Source, line)
	if request.Outline.Coverage == nil {
		return line, scope.AnyFilters()
	}
	return line, scope
}

// nearestLine is for a line's first backup. It returns the scope of the newest line whose paths overlap.
func (s *Service) nearestLine(ctx context.Context, request *api.BeginRequest, line policy.Line) (_ catalog.Scope, found bool) {
	if request.Outline.Coverage == nil {
		return catalog.Scope{}, false
	}
	others, _ := s.relatives(ctx, request.Source, line, request.Outline, nil)
	if len(others) == 0 {
		return catalog.Scope{}, false
	}
	return others[0].Kin(), true
}
