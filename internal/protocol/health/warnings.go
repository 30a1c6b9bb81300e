package health

import (
	"maps"
	"slices"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

// nodeWarnings gives each of the nodes' warnings once, after the names of those that have it.
func nodeWarnings(reply *api.StatusReply) (warnings []string) {
	nodes := map[string][]string{}
	for _, at := range reply.Sites {
		for _, cell := range at.Cells {
			for _, node := range cell.Nodes {
				for _, warning := range node.Report.GetWarnings() {
					nodes[warning] = append(nodes[warning], node.Name)
				}
			}
		}
	}
	for _, warning := range slices.Sorted(maps.Keys(nodes)) {
		warnings = append(warnings, list(nodes[warning])+": "+warning)
	}
	return warnings
}
