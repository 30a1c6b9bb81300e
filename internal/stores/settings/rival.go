package settings

import (
	"context"
	"math"

	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/escrow"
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

func lodgedVersion(r rsm.Reader) (version uint64) {
	for raw := range escrow.Lodged(r, rsm.Settings) {
		if command := new(Command); command.UnmarshalVT(raw[1:]) == nil {
			version = max(version, command.Map.GetVersion())
		}
	}
	return version
}

// outrankLost uses up the version of a change that this site was about to log, and does not have. Other disks of its own may,
// and would carry it out long after its client has found it undone (R18).
func (s *Service) outrankLost(ctx context.Context) error {
	if self := s.config.Peers.Self(); self.SiteID() != ordering || self.Cell != 0 {
		return nil
	}
	reply, err := fetchMethod.Call(ctx, site.Twin(s.config.Peers), &FetchRequest{Logged: true, Have: math.MaxUint64})
	if err != nil || reply.Lodged <= max(reply.Version, s.Map().Version) {
		return err
	}
	_, err = s.Update(ctx, nil, func(m *site.Map) error { skipRevisions(m); return nil })
	return err
}

// skipRevisions passes those that a stray map may have, and that cells may go by.
func skipRevisions(m *site.Map) {
	if m.HoldsRevision += 2; m.Policies != nil {
		m.Policies.Revision += 2
	}
}
