package cell

import (
	"fmt"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Report fills in this node's part in the cell. On the leader it also makes report.Cell,
// so it goes before the other services' reports.
func (c *Cell) Report(report *api.NodeReport) {
	r := c.running()
	if r == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		report.Problems = append(report.Problems, "It has not joined its cell: "+c.waiting+".")
		return
	}
	if !r.do(func() { r.report(report) }) {
		report.Problems = append(report.Problems, "Its replica of the cell's log has stopped.")
	}
}

func (r *replica) report(report *api.NodeReport) {
	problem := func(format string, args ...any) {
		report.Problems = append(report.Problems, fmt.Sprintf(format, args...))
	}
	report.Leader, report.Voter = r.leading(), r.roster.votes(r.id)
	switch {
	case r.lead == 0:
		problem("It knows of no leader in its cell.")
	case !isClosed(r.caughtUp) || !r.roster.lists(r.id) || r.Applied()+maxLagEntries < max(r.commit, r.leaderCommit):
		problem("It is catching up with its cell.")
	default:
		report.CaughtUp = true
	}
	if !r.leading() {
		return
	}
	if report.Cell == nil {
		report.Cell = new(api.CellReport)
	}
	live := 0
	for id, p := range r.progress() {
		switch health := r.healthOf(id, p); {
		case health != dead && !p.IsLearner && !r.unsure(id):
			live++
		case health == lagging:
			problem("Node %d is behind in the cell's log.", nodeOf(id))
		}
	}
	report.Cell.LiveVoters = uint32(live)
	if want := min(vault.Voters, len(r.config.Peers.Members())); live < want {
		problem("Its cell has %d live voters, and should have %d.", live, want)
	}
}
