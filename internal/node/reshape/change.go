package reshape

import (
	"bytes"
	"errors"
	"net"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// maxNodeText keeps the nodes from filling the map.
const maxNodeText = 512

// maxReplaced has room for a first replacement, and one that corrects it.
const maxReplaced = 2 * config.MaxCellNodes

var errRepeat = errors.New("the change has been made already")

func invalid(format string, args ...any) error { return vault.Errorf(vault.Invalid, format, args...) }

// checkRequest refuses what apply and the guards could not work with.
func checkRequest(m *site.Map, request *api.ReshapeRequest) error {
	if len(request.Add)+len(request.Drain) == 0 || request.Lost && (len(request.Add) == 0 || len(request.Drain) > 0) ||
		(request.WholeSite || request.AcceptLoss && len(request.Add) > 0) && !request.Lost {
		return invalid("the change names no nodes, or mixes kinds of change")
	}
	for _, n := range request.Add {
		_, _, err := net.SplitHostPort(n.GetAddress())
		switch {
		case err != nil || n.Name == "" || n.Site >= vault.Sites || n.Leaving:
			return invalid("a new node needs a name, a site, and an address with a port")
		case max(len(n.Name), len(n.Address), len(n.Rack), len(n.Disk)) > maxNodeText:
			return invalid("a node's name, address, rack and disk have up to %d bytes each", maxNodeText)
		case int(n.Cell) > len(m.Cells) || request.Lost && int(n.Cell) == len(m.Cells):
			return invalid("there is no cell %d: the cells are 0 to %d", n.Cell, len(m.Cells)-1)
		case request.Lost && n.Site != request.Add[0].Site:
			return invalid("lost nodes can be replaced at only one site at a time: the other has the only copy")
		}
	}
	return nil
}

// made reports whether the map shows the change.
func made(m *site.Map, request *api.ReshapeRequest) bool {
	return !slices.ContainsFunc(request.Add, func(n *site.Node) bool { return !sameNode(m.Node(n.NodeID()), n) }) &&
		!slices.ContainsFunc(request.Drain, func(id uint32) bool {
			n := m.Node(vault.NodeID(id))
			return (!n.GetLeaving() || request.AcceptLoss) && (n != nil || vault.NodeID(id) >= m.NextNode())
		})
}

// sameNode reports whether a node of the map, which may be nil, is the one that was asked for.
func sameNode(is, asked *site.Node) bool {
	return is != nil && is.Name == asked.Name && is.Site == asked.Site && is.Cell == asked.Cell &&
		is.Address == asked.Address && is.Rack == asked.Rack && bytes.Equal(is.Disk, asked.Disk)
}

// lostCells returns the cells whose nodes a request replaces.
func lostCells(request *api.ReshapeRequest) (cells []vault.CellID) {
	for _, n := range request.Add {
		if request.Lost && !slices.Contains(cells, n.CellID()) {
			cells = append(cells, n.CellID())
		}
	}
	return cells
}

// apply edits the map. It does no I/O.
func apply(m *site.Map, request *api.ReshapeRequest) error {
	if made(m, request) {
		return errRepeat
	}
	next, lost := m.NextNode(), lostCells(request)
	if request.WholeSite && len(lost) != len(m.Cells) {
		return invalid("the new site has nodes for %d cells, and needs them for all %d", len(lost), len(m.Cells))
	}
	if slices.Contains(lost, 0) && m.Level() >= vault.GuardLevel {
		noteReplaced(m, request.Add[0].SiteID(), request.Claim != nil)
	}
	drop(m, func(n *site.Node) bool { return slices.Contains(lost, n.CellID()) && n.Site == request.Add[0].Site })
	for i, n := range request.Add {
		if n.NodeID() != next+vault.NodeID(i) {
			return vault.Errorf(vault.Failed, "the cluster's nodes have changed meanwhile: look at them, and try again")
		}
		if at := slices.IndexFunc(m.Nodes, func(o *site.Node) bool { return o.Address == n.Address || o.Name == n.Name }); at >= 0 {
			return invalid("%s at %s clashes with %s at %s", n.Name, n.Address, m.Nodes[at].Name, m.Nodes[at].Address)
		}
		if m.Nodes = append(m.Nodes, n.CloneVT()); int(n.Cell) == len(m.Cells) {
			m.Cells = append(m.Cells, &site.Cell{Joining: true})
		}
	}
	for _, id := range request.Drain {
		n := m.Node(vault.NodeID(id))
		if n == nil {
			return invalid("the cluster has no node %d", id)
		}
		if request.AcceptLoss && !n.Leaving {
			return invalid("%s is not leaving: replace or remove it first, since its shards may yet be rebuilt", n.Name)
		}
		if n.Leaving = true; request.AcceptLoss {
			drop(m, func(o *site.Node) bool { return o.Id == id })
		}
	}
	return checkSizes(m)
}

// noteReplaced keeps where the nodes of a site's cell 0 were, so that the cluster notices if they run on (R8).
func noteReplaced(m *site.Map, at vault.Site, claimed bool) {
	var nodes []*site.Node
	for _, n := range m.Members(at, 0) {
		nodes = append(nodes, &site.Node{Id: n.Id, Address: n.Address, Claimed: claimed})
	}
	nodes = append(nodes, m.Sites[at].Replaced...)
	m.Sites[at].Replaced = nodes[:min(len(nodes), maxReplaced)]
}

// drop takes nodes out of the map for good.
func drop(m *site.Map, doomed func(*site.Node) bool) {
	m.LastNode = uint32(m.NextNode() - 1)
	m.Nodes = slices.DeleteFunc(m.Nodes, doomed)
}

// cellSizes counts the nodes that stay, by cell and site.
func cellSizes(m *site.Map) [][vault.Sites]int {
	sizes := make([][vault.Sites]int, len(m.Cells))
	for _, n := range m.Nodes {
		if !n.Leaving {
			sizes[n.Cell][n.Site]++
		}
	}
	return sizes
}

func checkSizes(m *site.Map) error {
	for cell, size := range cellSizes(m) {
		for at, count := range size {
			if count < config.MinCellNodes || count > config.MaxCellNodes {
				return invalid("cell %d at %s would have %d nodes: a cell has at most %d, and needs %d to keep every shard safe while two are down",
					cell, m.Sites[at].Name, count, config.MaxCellNodes, config.MinCellNodes)
			}
		}
	}
	return nil
}
