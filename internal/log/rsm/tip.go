package rsm

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Tip is where a replica's log ends, with the entries that are not committed yet. It is zero for a replica
// that has no leader, or may have forgotten an entry (R16).
type Tip struct {
	Lineage, Life, Index uint64
	Voter                bool
}

// Current reports whether a state that has applied up to this tip has all that was committed before
// the others were asked for theirs. It stands in for Log.Barrier where the nodes are being called anyway.
//
// A committed entry is in the logs of a majority of the voters. So if a majority end here or sooner, none lies beyond.
func (t Tip) Current(voters []vault.NodeID, others map[vault.NodeID]Tip) bool {
	agreeing := 0
	for node, tip := range others {
		sameLife := tip.Lineage == t.Lineage && tip.Life == t.Life
		if sameLife && tip.Index <= t.Index && tip.Voter && slices.Contains(voters, node) {
			agreeing++
		}
	}
	return t.Index > 0 && agreeing > len(voters)/2
}
