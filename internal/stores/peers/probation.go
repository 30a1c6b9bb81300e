package peers

import "time"

// A node whose link is narrow, or whose host is full, passes its probes once it has no work, and fails them when it has
// some again. Each such return stalls some backups. So a node that is soon demoted again stays so for twice as long.
const (
	// A demotion within relapseSpan of a node's return is a relapse.
	relapseSpan      = 30 * time.Second
	longestProbation = 2 * time.Minute
)

// probation is the least time for which a node stays demoted, whatever the votes.
type probation struct {
	span        time.Duration
	until, back time.Time
}

// begin is called at a demotion, and returns that time.
func (p *probation) begin(now time.Time) time.Duration {
	if now.Sub(p.back) > relapseSpan {
		p.span = 0
	} else {
		p.span = min(2*max(p.span, voteLife), longestProbation)
	}
	p.until = now.Add(p.span)
	return p.span
}
