package keys

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// rackCheck is how often a leader looks for keys with too many shards in one rack.
const rackCheck = 10 * time.Second

// keepSpread, on the leader, rewrites the keys that a spare or an outage has crowded into a rack, once the nodes that
// are well allow better. It reads nothing in a cell whose racks cannot be crowded, or must be.
func (s *Service) keepSpread(ctx context.Context, _ uint64) {
	defer s.crowdedKeys.Store(0)
	for pause := rackCheck; pace.Sleep(ctx, pause); {
		members := s.Peers.Members()
		if !site.MayCrowd(members) || site.Uncrowded(members) < vault.KeyShards || s.trust() != whole {
			s.crowdedKeys.Store(0)
			continue
		}
		well := slices.DeleteFunc(slices.Clone(members), func(node *site.Node) bool {
			return node.Leaving || site.ConditionOf(s.Peers, node.NodeID()) != site.Well
		})
		began := time.Now()
		state, release := s.Log.Snapshot()
		count := s.countCrowded(state)
		var ids []vault.BackupID
		if count > 0 && site.Uncrowded(well) >= vault.KeyShards {
			ids = s.firstCrowded(state)
		}
		release()
		pause = max(rackCheck, surveyRest*time.Since(began))
		s.crowdedKeys.Store(count)
		failed := s.repairAll(ctx, ids, func(b *catalog.Backup) bool { return s.isCrowded(s.wrapIn(b).GetNodes()) })
		s.crowdedKeys.Add(int64(len(failed) - len(ids)))
	}
}

func (s *Service) isCrowded(holders []uint32) bool {
	return site.RacksOf(s.Peers.Members(), holders).Crowded()
}

func (s *Service) countCrowded(state rsm.Reader) (keys int64) {
	for placement, count := range s.placementsToKeep(state) {
		if s.isCrowded(placement.Nodes()) {
			keys += int64(count)
		}
	}
	return keys
}

func (s *Service) firstCrowded(state rsm.Reader) (ids []vault.BackupID) {
	for id, wrap := range catalog.Wraps(state, s.Peers.Self().SiteID()) {
		if s.isCrowded(wrap.GetNodes()) && !catalog.KeyLost(state, id) {
			ids = append(ids, id)
		}
		if len(ids) == maxSurveyed {
			break
		}
	}
	return ids
}
