package repair

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// maxReportReads bounds the packs that a report reads. A node that is slow to report counts as down.
const maxReportReads = 1 << 16

// placements counts the packs that are on each set of nodes. A cell of sixteen has 8,008 sets of six, and under 65,536
// of all sizes, however many packs.
type placements map[[pack.MaxShards]uint32]uint64

func (counts placements) add(p *packdir.Pack) {
	var nodes [pack.MaxShards]uint32
	slices.Sort(nodes[:copy(nodes[:], p.Stripe.Nodes)])
	counts[nodes]++
}

// placementsNow reads them from a directory that is small. Otherwise it returns those of the last audit, or nil before the first.
func (s *Service) placementsNow(state rsm.Reader) placements {
	if packdir.Sum(state).Packs > maxReportReads {
		s.health.mu.Lock()
		defer s.health.mu.Unlock()
		return s.health.placements
	}
	counts := placements{}
	for p := range packdir.Stored(state) {
		if !p.KeptSlots().Empty() {
			counts.add(p)
		}
	}
	return counts
}

// shortfall returns how many packs lack shards, and the most that one lacks, given the replies of the nodes that answer
// and how many of those lack a shard of each pack that they name. What it has no time to read it takes for the worse.
func (s *Service) shortfall(replies map[uint32]*HealthReply, named map[vault.PackID]uint32) (degraded uint64, worst uint32) {
	absent := func(nodes []uint32) (count uint32) {
		for _, node := range nodes {
			if node != 0 && replies[node] == nil {
				count++
			}
		}
		return count
	}
	state, release := s.config.Log.Snapshot()
	defer release()
	var mostAbsent uint32
	counts := s.placementsNow(state)
	for nodes, packs := range counts {
		if count := absent(nodes[:]); count > 0 {
			degraded, mostAbsent = degraded+packs, max(mostAbsent, count)
		}
	}
	if silent := len(s.config.Peers.Members()) - len(replies); counts == nil && silent > 0 {
		degraded, mostAbsent = packdir.Sum(state).Packs, uint32(min(silent, vault.PackShards))
	}
	worst, reads := mostAbsent, 0
	for id, count := range named {
		away, counted := mostAbsent, false
		if reads++; mostAbsent > 0 && reads <= maxReportReads {
			away = absent(packdir.Get(state, id).GetStripe().GetNodes())
			counted = away > 0
		}
		if worst = max(worst, count+away); !counted {
			degraded++
		}
	}
	return degraded, worst
}
