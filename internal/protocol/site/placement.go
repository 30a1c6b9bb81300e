package site

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Placement returns the nodes of a cell that may take new shards, best first: live ones before the
// rest and quick ones before slow, then spread over racks, then at random in proportion to free
// space. One whose space is not known comes first, so that it becomes known. With no free, all are alike.
// Only two nodes in doubt come before the other quick ones, unless more are needed to keep a rack from crowding.
// A live node that is leaving follows the other live ones, since its successor may not have started.
func Placement(p Peers, free func(*Node) int64) []*Node { return placement(p, free, nil, nil) }

// Replacement is Placement for shards that take the place of others. The holders that still had theirs come
// first, and the other former holders last, as far as the racks allow.
func Replacement(p Peers, former, sound []uint32) []*Node { return placement(p, nil, former, sound) }

func placement(p Peers, free func(*Node) int64, former, sound []uint32) []*Node {
	type candidate struct {
		node             *Node
		condition        Condition
		resort           int // 0 if it stays and is live, 1 if it is leaving, 2 if it is down
		unproved, failed int // 0 or 1
		surplus          int // 1 if a replacement there would crowd its rack
		crowding         int // 1 if it would crowd its rack by coming before a node in doubt
		doubtful         int // 1 if it is in doubt, and is not one of the two that are favoured
		crowd            int
		draw             float64
	}
	members, avoided := p.Members(), doubtsToAvoid(p)
	all := make([]candidate, 0, len(members))
	for _, node := range members {
		one, known := candidate{node: node, condition: ConditionOf(p, node.NodeID())}, int64(1)
		switch {
		case node.Leaving && one.condition == Down:
			continue
		case node.Leaving:
			one.resort = 1
		case one.condition == Down:
			one.resort = 2
		}
		if !slices.Contains(sound, node.Id) {
			if one.unproved = 1; slices.Contains(former, node.Id) {
				one.failed = 1
			}
		}
		if slices.Contains(avoided, node.Id) {
			one.doubtful = 1
		}
		if free != nil {
			known = free(node)
		}
		if known > 0 {
			one.draw = rand.ExpFloat64() / float64(known)
		}
		all = append(all, one)
	}
	order := func(a, b candidate) int {
		return cmp.Or(
			cmp.Compare(a.resort, b.resort), cmp.Compare(a.surplus, b.surplus),
			cmp.Compare(a.unproved, b.unproved), cmp.Compare(a.condition, b.condition),
			cmp.Compare(a.crowding, b.crowding), cmp.Compare(a.doubtful, b.doubtful), cmp.Compare(a.crowd, b.crowd),
			cmp.Compare(a.failed, b.failed), cmp.Compare(a.draw, b.draw),
		)
	}
	slices.SortFunc(all, order)
	racksCanHold, favoured := len(avoided) > 0 && Uncrowded(members) >= vault.PackShards, 0
	for i := range all {
		one := &all[i]
		for _, earlier := range all[:i] {
			if rack := one.node.Rack; rack != "" && rack == earlier.node.Rack {
				one.crowd++
			}
		}
		if former != nil && one.crowd >= mostPerRack {
			one.surplus = 1
		}
		// A rack's sure nodes were counted first, so a node in doubt is favoured only where its rack has too few.
		if racksCanHold && one.crowd >= mostPerRack {
			one.crowding = 1
		} else if one.doubtful == 1 && favoured < vault.CellFailures {
			one.doubtful = 0
			favoured++
		}
	}
	slices.SortFunc(all, order)
	nodes := make([]*Node, len(all))
	for i := range all {
		nodes[i] = all[i].node
	}
	return nodes
}
