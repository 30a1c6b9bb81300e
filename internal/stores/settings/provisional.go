package settings

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// A config may be years old, written by an earlier release that drops the lineage, or edited with a tool that rounds numbers.
// So its map is no history of the cluster: nothing but the nodes, and what it revokes, ever passes from it to another map.

// FromConfig returns what a node may go by of the map in its config, until it meets one that the cluster has made.
func FromConfig(m *site.Map) *site.Map {
	if m.Version <= 1 { // every history descends from it
		return m
	}
	first := shapeOf(m)
	first.Version, first.Credentials, first.Lineage = m.Version, m.Credentials, &site.Lineage{Inherited: 1, Provisional: true}
	return first
}

func isProvisional(m *site.Map) bool { return m.GetLineage().GetProvisional() }

// mergeProvisional is merge where one map or both are provisional, and a's version is not the lower.
func mergeProvisional(a, b *site.Map) *site.Map {
	made, config := a, b
	if isProvisional(a) {
		made, config = b, a
	}
	if isProvisional(made) || made.Version <= 1 || made.Version > config.Version {
		return a
	}
	m := made.CloneVT()
	m.Version, m.Change, m.Lineage = config.Version+1, site.Rendezvous(made.Change, config.Version), lineageOf(m)
	if config.Version > made.Version {
		config = config.CloneVT()
		if keepsShape(config, made) { // the node may be one that the other has yet to hear of
			m.Sites, m.Cells, m.Nodes, m.LastNode = config.Sites, config.Cells, config.Nodes, config.LastNode
			if later := config.Settings.Tiebreaker; later != nil && m.Level() >= vault.LineLevel {
				m.Settings.Tiebreaker = later // its turn goes with the replacements that made this shape
			}
		}
		m.Credentials = uniteCredentials(m.Credentials, config.Credentials)
	}
	return m
}

// keepsShape reports whether a config undoes none of a map's changes to the nodes. Its version may be from a history that was abandoned.
func keepsShape(config, made *site.Map) bool {
	next := made.NextNode()
	undoes := func(n *site.Node) bool {
		was := made.Node(n.NodeID())
		return n.NodeID() < next && (was == nil || was.Name != n.Name || was.Address != n.Address || was.Leaving && !n.Leaving)
	}
	return config.NextNode() >= next && !slices.ContainsFunc(config.Nodes, undoes)
}
