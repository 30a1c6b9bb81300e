package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// NodeRelease is the program that one node runs. For a node that does not answer, it has only the name and site.
type NodeRelease struct {
	Name    string `json:"name"`
	Site    string `json:"site"`
	Release string `json:"release"`
	// KnownLevel is the highest format level that it knows.
	KnownLevel int `json:"known_level"`
}

// CheckUpgradeBegun fails if every node that answers knows less than this program. Those agree, and would call an upgrade finished.
func (c *Cluster) CheckUpgradeBegun() error {
	var behind []string
	for _, node := range c.Nodes {
		if node.KnownLevel >= int(vault.KnownLevel) {
			return nil
		}
		if node.Release != "" {
			behind = append(behind, node.Name)
		}
	}
	if len(behind) == 0 {
		return nil
	}
	return errUnknownLevel(uint32(vault.KnownLevel), behind)
}

func errUnknownLevel(level uint32, behind []string) error {
	return vault.Errorf(vault.Failed, "format level %d is not known to %s: upgrade %s first", level, human.Count(len(behind), "node"), list(behind))
}

func releases(reply *api.StatusReply) (nodes []NodeRelease) {
	for _, at := range reply.Sites {
		for _, cell := range at.Cells {
			for _, node := range cell.Nodes {
				nodes = append(nodes, NodeRelease{node.Name, at.Name, node.Report.GetRelease(), int(node.Report.GetKnownLevel())})
			}
		}
	}
	return nodes
}

// CommonLevel returns the highest format level that the nodes of a map know. It fails unless all answer, and agree.
func CommonLevel(reply *api.StatusReply, m *site.Map) (vault.Level, error) {
	known, highest := map[uint32]uint32{}, uint32(0)
	for report := range reply.Reports() {
		known[report.Node], highest = report.KnownLevel, max(highest, report.KnownLevel)
	}
	var silent, behind []string
	for _, node := range m.Nodes {
		if level, answers := known[node.Id]; !answers {
			silent = append(silent, node.Name)
		} else if level < highest {
			behind = append(behind, node.Name)
		}
	}
	if len(behind) > 0 {
		return 0, errUnknownLevel(highest, behind)
	}
	if len(silent) > 0 {
		return 0, vault.Errorf(vault.Unavailable, "no answer from %s, whose release must be known: start or remove %s first", human.Count(len(silent), "node"), list(silent))
	}
	return vault.Level(highest), nil
}

// describeUpgrade says how far an upgrade has come and what to do next, or nothing if none is under way.
func (c *Cluster) describeUpgrade() string {
	running, levels := map[string]int{}, map[int]bool{}
	for _, node := range c.Nodes {
		if node.Release != "" {
			running[node.Release]++
			levels[node.KnownLevel] = true
		}
	}
	mixed := len(running) > 1 || len(levels) > 1
	if len(running) == 0 || !mixed && levels[c.FormatLevel] {
		return ""
	}
	var counts []string
	for _, release := range slices.Sorted(maps.Keys(running)) {
		counts = append(counts, fmt.Sprintf("%s on %s", release, human.Count(running[release], "node")))
	}
	next := `Run "lockvault upgrade finish" once you no longer want to go back.`
	if !c.Healthy {
		next = "Stop no other host until the cluster is healthy."
	} else if mixed {
		next = "The next host may stop."
	}
	return fmt.Sprintf("An upgrade is under way, with %s. %s", strings.Join(counts, " and "), next)
}
