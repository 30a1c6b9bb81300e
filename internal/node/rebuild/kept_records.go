package rebuild

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// takeUpKept logs what the cell's nodes have kept outside their data folders, before the cell serves.
func (s *Service) takeUpKept(ctx context.Context) error {
	if err := s.takeUpKeptHolds(ctx); err != nil {
		return err
	}
	return s.takeUpSpareRecords(ctx)
}

// takeUpSpareRecords is for a cell 0 that an operator has let be behind its marks. Any other has all the records that they cover.
func (s *Service) takeUpSpareRecords(ctx context.Context) error {
	if s.Peers.Self().Cell != 0 || s.Peers.Map().Level() < vault.GuardLevel || !view(s, hasPardon) {
		return nil
	}
	for _, member := range s.livingMembers() {
		if err := s.CopySpare(ctx, s.Peers.Node(member.NodeID())); err != nil {
			return err
		}
	}
	return nil
}
