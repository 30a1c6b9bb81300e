package health

import (
	"fmt"
	"maps"
	"slices"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

// maxRefusedSources is how many of those get a warning of their own.
const maxRefusedSources = 20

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

// quotaWarnings names the sources whose backups are being refused.
func quotaWarnings(reply *api.StatusReply) (warnings []string) {
	sources := map[string]bool{}
	for report := range reply.Reports() {
		for _, source := range report.RefusedSources {
			sources[source] = true
		}
	}
	for _, source := range slices.Sorted(maps.Keys(sources)) {
		if len(warnings) == maxRefusedSources {
			return append(warnings, fmt.Sprintf("Quotas refuse the backups of %d more sources.", len(sources)-maxRefusedSources))
		}
		warnings = append(warnings, fmt.Sprintf("Source %q is not being backed up: its quota, or the limit on locks in a nearly full cluster, refused its last backup. See lockvault quota show.", source))
	}
	return warnings
}

// secretsWarnings names the credentials that were made from the secrets file, which needs nobody's approval.
func secretsWarnings(reply *api.StatusReply) (warnings []string) {
	for report := range reply.Reports() {
		for _, name := range report.Cell.GetFromSecrets() {
			warnings = append(warnings, fmt.Sprintf(
				"A credential for %q was made from secrets.json, and first used in the last day. See lockvault audit list.", name))
		}
	}
	slices.Sort(warnings)
	return slices.Compact(warnings)
}
