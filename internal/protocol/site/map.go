// Package site describes the cluster: its sites, cells, nodes and settings.
// A Map is never changed once shared; a change makes a new one with a higher version.
package site

import (
	"cmp"
	"net"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Year is the mean length of a year, for limits. Locks themselves use calendar years.
const Year = 8766 * time.Hour

// DefaultSettings returns the settings of a new cluster.
func DefaultSettings() *Settings {
	s := &Settings{
		ChunkSize:          64 << 10,
		MaxSkew:            int64(15 * time.Minute),
		UploadTimeout:      int64(5 * time.Minute),
		MaxLock:            int64(30 * Year),
		MaxSourceLock:      int64(7 * Year),
		PolicyDelay:        int64(72 * time.Hour),
		CompactionDeadline: int64(7 * 24 * time.Hour),
		CleanupInterval:    int64(10 * time.Minute),
		SourcesUnmoved:     vault.KnownLevel >= vault.LineLevel,
	}
	if vault.KnownLevel > vault.FirstLevel {
		s.FormatLevel = uint32(vault.KnownLevel)
	}
	return s
}

const defaultErasuresPerDay = 100

// ErasuresPerDay returns how many backups officers may erase or redact in a day without a second person (R29).
func (m *Map) ErasuresPerDay() int {
	return int(cmp.Or(m.Settings.GetErasuresPerDay(), defaultErasuresPerDay))
}

// Level returns the cluster's format level.
func (m *Map) Level() vault.Level {
	return max(vault.Level(m.Settings.GetFormatLevel()), vault.FirstLevel)
}

// NodeID returns the node's ID.
func (n *Node) NodeID() vault.NodeID { return vault.NodeID(n.Id) }

// SiteID returns the node's site.
func (n *Node) SiteID() vault.Site { return vault.Site(n.Site) }

// CellID returns the node's cell.
func (n *Node) CellID() vault.CellID { return vault.CellID(n.Cell) }

// Host returns the node's address without its port.
func (n *Node) Host() string {
	host, _, _ := net.SplitHostPort(n.Address) // a map's addresses have been checked
	return host
}

// Node returns the node with the ID, or nil.
func (m *Map) Node(id vault.NodeID) *Node {
	for _, n := range m.Nodes {
		if n.NodeID() == id {
			return n
		}
	}
	return nil
}

// Members returns a cell's nodes at one site. It walks the whole map: keep the result.
// Duties go by place in this list, and cells are dealt over the hosts in the same order. So each
// cell's list starts at another place, or one host would lead them all.
func (m *Map) Members(s vault.Site, cell vault.CellID) (members []*Node) {
	for _, n := range m.Nodes {
		if n.SiteID() == s && n.CellID() == cell {
			members = append(members, n)
		}
	}
	first := int(cell) % max(len(members), 1)
	return append(members[first:], members[:first]...)
}

// SiteNamed finds a site by its name.
func (m *Map) SiteNamed(name string) (vault.Site, error) {
	for s, info := range m.Sites {
		if info.Name == name {
			return vault.Site(s), nil
		}
	}
	return 0, vault.Errorf(vault.Invalid, "no site is named %q: the sites are %s and %s", name, m.Sites[0].Name, m.Sites[1].Name)
}

// Rendezvous scores a candidate for a key; the highest score wins. Placements
// depend on it, so it never changes.
func Rendezvous(key, candidate uint64) uint64 { return mix(key ^ mix(candidate+1)) }

// mix is the SplitMix64 finalizer.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// NextNode returns the lowest ID that no node has ever had.
func (m *Map) NextNode() vault.NodeID {
	last := m.LastNode
	for _, n := range m.Nodes {
		last = max(last, n.Id)
	}
	return vault.NodeID(last + 1)
}

// Departures counts the nodes that have ever been removed or replaced, and the master secrets.
func (m *Map) Departures() uint32 {
	return uint32(m.NextNode()) - 1 - uint32(len(m.Nodes)) + m.Generation().GetInForce()
}

// NodeNamed finds a node by its name.
func (m *Map) NodeNamed(name string) (*Node, error) {
	for _, n := range m.Nodes {
		if n.Name == name {
			return n, nil
		}
	}
	return nil, vault.Errorf(vault.Invalid, "the cluster has no node named %q", name)
}
