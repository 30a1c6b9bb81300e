package site

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Peers is how one node reaches the others. Every method is cheap. A call to the
// node itself skips the network, and one to a dead or paused node fails within a second.
type Peers interface {
	// Self returns this node.
	Self() *Node
	// Map returns the newest map that this node knows.
	Map() *Map
	// Members returns the nodes of this node's cell at its site, itself included.
	Members() []*Node
	// Node reaches one node. Outside its own cell, a node should use Cell instead.
	Node(id vault.NodeID) wire.Caller
	// Cell reaches one node of a cell, and repeats the call on others if that one
	// fails, so calls must be idempotent. For this node's own cell it is this node.
	Cell(s vault.Site, cell vault.CellID) wire.Caller
	// Alive reports whether a node of this cell, at this site, answered lately.
	Alive(id vault.NodeID) bool
	// Health is shared by all of this node's services.
	Health() *Health
}

// Twin reaches the twin of the node's cell.
func Twin(p Peers) wire.Caller { return p.Cell(p.Self().SiteID().Other(), p.Self().CellID()) }
