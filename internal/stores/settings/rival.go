package settings

import (
	"context"

	"github.com/lockvault/lockvault/internal/protocol/site"
)

// A cell 0 that has lost its log may give a change the version of one that had reached only other cells.
// Nothing but a later version takes that stray map from them, so cell 0 makes one when it meets it.

// having returns a request that names this node's map.
func (s *Service) having() *FetchRequest {
	m := s.Map()
	return &FetchRequest{Have: m.Version, Change: m.Change}
}

// meetsRival reports whether a caller has another map of the same version.
func (s *Service) meetsRival(request *FetchRequest, m *site.Map) bool {
	rival := request.Have == m.GetVersion() && request.Change != 0 && request.Change != m.GetChange()
	if rival {
		s.rivalled.Ring()
	}
	return rival
}

func (s *Service) outrankRival(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	_, err := s.Update(ctx, nil, func(m *site.Map) error { skipRevisions(m); return nil })
	s.warn(err) // the rival's next poll repeats it
}

// skipRevisions passes those that a stray map may have, and that cells may go by.
func skipRevisions(m *site.Map) {
	if m.HoldsRevision += 2; m.Policies != nil {
		m.Policies.Revision += 2
	}
}
