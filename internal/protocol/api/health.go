package api

import (
	"iter"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Status gathers every node's report. A source may not ask: one call wakes the whole cluster.
var Status = wire.NewMethod[StatusRequest, StatusReply]("status.cluster", vault.AnyUser&^vault.RoleSource|vault.RoleNode, wire.AnyStage)

// Age moves the clocks in a cell's reports on by the time since they arrived.
func (c *CellStatus) Age(arrived time.Time) {
	waited := time.Since(arrived).Milliseconds()
	for _, node := range c.Nodes {
		if node.Report != nil {
			node.Report.Clock += waited
		}
	}
}

// Reports yields the report of every node that answered.
func (r *StatusReply) Reports() iter.Seq[*NodeReport] {
	return func(yield func(*NodeReport) bool) {
		for _, site := range r.GetSites() {
			for _, cell := range site.Cells {
				for _, node := range cell.Nodes {
					if node.Report != nil && !yield(node.Report) {
						return
					}
				}
			}
		}
	}
}

// leastRoom holds one shard of the largest pack that a backup puts.
const leastRoom = MaxBatchBytes / vault.PackDataShards

// Full reports whether the node has stopped taking backups' shards, or all but the smallest.
func (r *NodeReport) Full() bool { return r.FreeBytes < leastRoom }

// Works reports whether the node, which may be nil, does its part in backups while it has room.
func (r *NodeReport) Works() bool { return r.GetCaughtUp() && !r.Unwritable }

// NoteUnwritable takes why the node cannot write what it keeps in a folder, or nil. A full disk is reason enough.
func (r *NodeReport) NoteUnwritable(what string, why error) {
	if why != nil && !r.Full() {
		r.Unwritable, r.Problems = true, append(r.Problems, "It cannot store "+what+": "+why.Error())
	}
}

// HasLeader reports whether a leader is among the nodes that answered.
func (c *CellStatus) HasLeader() bool {
	return slices.ContainsFunc(c.GetNodes(), func(n *NodeStatus) bool { return n.Report.GetLeader() })
}

// Split reports whether this may be the view from the smaller side of a cell whose other side works.
func (c *CellStatus) Split() bool {
	silent := 0
	for _, node := range c.Nodes {
		if node.Report == nil {
			silent++
		}
	}
	return !c.HasLeader() && silent > vault.Voters/2
}
