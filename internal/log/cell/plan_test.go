package cell

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/site"
)

func TestASeatChangesOnlyAfterALongSilenceOrIfNoVoterIsToSpare(t *testing.T) {
	raftID := func(node uint64) uint64 { return node << 32 }
	for name, c := range map[string]struct {
		silent, gone []uint64
		changes      bool
	}{
		"a voter has fallen silent": {silent: []uint64{2}},
		"a voter is long gone":      {gone: []uint64{2}, changes: true},
		"two have fallen silent":    {silent: []uint64{2, 3}, changes: true},
	} {
		t.Run(name, func(t *testing.T) {
			p := planner{self: raftID(1), health: map[uint64]health{}, passing: map[uint64]bool{}}
			var ids []uint64
			for node := uint64(1); node <= 8; node++ {
				id := raftID(node)
				ids, p.nodes = append(ids, id), append(p.nodes, &site.Node{Id: uint32(node)})
				p.health[id], p.passing[id] = current, !slices.Contains(c.gone, node)
				if slices.Contains(c.silent, node) || slices.Contains(c.gone, node) {
					p.health[id] = dead
				}
			}
			id, _ := p.next(&Roster{Voters: ids[:7], Learners: ids[7:]})
			require.Equal(t, c.changes, id != 0)
		})
	}
}
