package health

import (
	"fmt"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

// reachPause lets a node find out that a cell which was silent is back.
const reachPause = 2 * time.Second

// unreached returns the pairs of a site's cells that both work, and of which the first does not reach the second.
func unreached(site *api.SiteStatus) (pairs []string) {
	works := func(id uint32) bool {
		return int(id) < len(site.Cells) && site.Cells[id].HasLeader() && !site.Cells[id].Unused
	}
	for from, cell := range site.Cells {
		for _, to := range cell.Unreached {
			if works(uint32(from)) && works(to) {
				pairs = append(pairs, fmt.Sprintf("%d to %d", from, to))
			}
		}
	}
	return pairs
}

func anyUnreached(reply *api.StatusReply) bool {
	return slices.ContainsFunc(reply.Sites, func(site *api.SiteStatus) bool { return len(unreached(site)) > 0 })
}

func (j *judge) explainUnreached(reply *api.StatusReply) {
	for _, site := range reply.Sites {
		if pairs := unreached(site); len(pairs) > 0 {
			j.parted = append(j.parted, site.Name)
			j.problem("%s has %s between its cells down, so cleanup waits and restores may need the other site: %s", site.Name, human.Count(len(pairs), "link"), list(pairs))
		}
	}
}

// anyTwinsParted reports whether a cell and its twin both answer, and one does not reach the other.
func anyTwinsParted(reply *api.StatusReply) bool {
	first, second := reply.Sites[0].Cells, reply.Sites[1].Cells
	for id := range min(len(first), len(second)) {
		a, b := first[id], second[id]
		if answers(a) && answers(b) && !a.Unused && (!a.TwinAnswers || !b.TwinAnswers) {
			return true
		}
	}
	return false
}
