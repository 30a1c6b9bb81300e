package cell

import "github.com/lockvault/lockvault/internal/log/rsm"

// Tip implements rsm.Log.
func (c *Cell) Tip() rsm.Tip {
	r := c.running()
	if r == nil {
		return rsm.Tip{}
	}
	r.lock.Lock()
	defer r.lock.Unlock()
	if r.stopped || !r.settled() || r.lead == 0 {
		return rsm.Tip{}
	}
	return rsm.Tip{Lineage: r.lineage, Life: r.life.Term, Index: r.lastIndex, Voter: r.roster.votes(r.id)}
}
