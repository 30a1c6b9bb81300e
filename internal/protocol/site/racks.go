package site

import (
	"fmt"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// A site outlasts the loss of a rack only if no rack has more shards of one pack or key than its parity makes up for.
// Every placement and move prefers nodes that keep it so. Where none is to be had the shard is stored all the same,
// and moves once there is one.

// mostPerRack is that parity, which is the same in every geometry.
const mostPerRack = vault.CellFailures

// Racks counts the shards of one pack or key in each rack. A node with no rack is in none.
type Racks map[string]int

// RacksOf counts one shard for each holder that is among a cell's members.
func RacksOf(members []*Node, holders []uint32) Racks {
	racks := Racks{}
	for _, id := range holders {
		racks.Add(Among(members, id))
	}
	return racks
}

// Among returns the one of some nodes that has an ID, or nil.
func Among(nodes []*Node, id uint32) *Node {
	for _, node := range nodes {
		if node.Id == id {
			return node
		}
	}
	return nil
}

// Add counts a shard on a node, which may be nil.
func (r Racks) Add(node *Node) {
	if rack := node.GetRack(); rack != "" {
		r[rack]++
	}
}

// HasRoom reports whether a node's rack may take one more shard.
func (r Racks) HasRoom(node *Node) bool { return r[node.GetRack()] < mostPerRack }

// Crowds reports whether a node's rack has too many.
func (r Racks) Crowds(node *Node) bool { return r[node.GetRack()] > mostPerRack }

// Crowded reports whether any rack has too many.
func (r Racks) Crowded() bool {
	for _, shards := range r {
		if shards > mostPerRack {
			return true
		}
	}
	return false
}

// Uncrowded returns how many shards some nodes can take without crowding a rack.
func Uncrowded(nodes []*Node) (shards int) {
	racks := Racks{}
	for _, node := range nodes {
		if racks.HasRoom(node) {
			racks.Add(node)
			shards++
		}
	}
	return shards
}

// MayCrowd reports whether some nodes could take more than the racks allow. If not, no placement on them is crowded.
func MayCrowd(nodes []*Node) bool { return Uncrowded(nodes) < len(nodes) }

// CrowdedWarning is what a cell's leader reports of some packs or keys.
func CrowdedWarning(count uint64, what string) string {
	return fmt.Sprintf("%d of its cell's %s have over two shards in one rack, whose loss this site would not outlast: "+
		"they are spread again once nodes in other racks are up and have room", count, what)
}
