package rebuild

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A node is estranged if it comes from a history that cannot be merged with that of most of its cell. It never opens,
// and must not keep the others from opening: as their leader it would compare them under its own map, and its
// high-water mark counts backups that they are not meant to have. So it acts as a node that is down, and says
// why (R16).

// estrangedCheck is how often a node that has not opened yet asks its cellmates for their maps.
const estrangedCheck = 2 * time.Second

const estrangedProblem = "It has another history of the cluster than most of its cell, and takes no part. " +
	"Stop it, keep its disks, and start it on empty ones."

var errEstranged = vault.Errorf(vault.Unavailable, "this node has another history than its cell")

// WatchEstrangement returns once the node has opened, or ctx ends. It never fails.
func (s *Service) WatchEstrangement(ctx context.Context) error {
	defer s.estranged.Store(false)
	for pace.Sleep(ctx, estrangedCheck) && s.Stage() < Stage_OPEN {
		estranged := s.Settings.IsEstranged(ctx)
		if s.estranged.Store(estranged); estranged {
			s.Log.HandOver(s.Log.Seated())
		}
	}
	return nil
}

// CheckEstranged has an estranged node turn away clients and other cells, which then go to one of its cellmates.
// A node that its map does not list may be a cellmate, and may need its report.
func (s *Service) CheckEstranged(from *vault.Identity, _ wire.Spec) error {
	if !s.estranged.Load() {
		return nil
	}
	self, caller := s.Peers.Self(), s.Peers.Map().Node(from.Node)
	if from.Has(vault.RoleNode) && from.Site == self.SiteID() && (caller == nil || caller.Cell == self.Cell) {
		return nil
	}
	return errEstranged
}
