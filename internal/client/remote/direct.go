package remote

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// directPatience allows for two rounds of dials.
const directPatience = 2 * hedgeAfter

// storingCell is the subject of site.Health for direct calls alone. Their failure says nothing of its leader.
type storingCell cellAt

// PackCell returns one of the cells that take packs. Numbers in a row give them in turn, and clients start at different ones.
func (r Route) PackCell(number int) vault.CellID {
	var cells []vault.CellID
	for id, cell := range r.cluster.Map().Cells {
		if cell.TakesPacks() {
			cells = append(cells, vault.CellID(id))
		}
	}
	return cells[(r.cluster.spread+number)%len(cells)]
}

// Direct returns a way to make a Put or a Read at the cell that stores its bytes. If that cell is out of reach or
// fails the call, it goes to the gateway, a node of the route's own cell, which passes the bytes on.
func (r Route) Direct(s vault.Site, cell vault.CellID, gateway wire.Caller) wire.Caller {
	m := r.cluster.Map()
	if cell == r.cell || int(cell) >= len(m.Cells) || r.cluster.health.Has(storingCell{s, cell}, site.Failed) {
		return gateway
	}
	if r.IsSlow() { // a further connection would cost the client more than its few bytes cost the gateway
		return gateway
	}
	// A job's lanes are shared out among the cells, so that it has about as many connections as with one.
	nodes := r.cluster.lineUp(m, s, cell, func(l site.Lineup) int {
		return (r.cluster.spread + r.lane/len(m.Cells)) % len(l.Nodes)
	})
	if nodes = slices.DeleteFunc(nodes, func(n *site.Node) bool { return r.cluster.outOfReach(n.NodeID()) }); len(nodes) == 0 {
		return gateway
	}
	return direct{r.cluster, storingCell{s, cell}, nodes, gateway}
}

type direct struct {
	cluster *Cluster
	cell    storingCell
	nodes   []*site.Node
	gateway wire.Caller
}

// Call implements wire.Caller.
func (d direct) Call(ctx context.Context, method wire.Spec, request, reply wire.Message) error {
	node := d.connect(ctx)
	if node == nil {
		return d.gateway.Call(ctx, method, request, reply)
	}
	c := d.cluster
	to := c.pool.At(node.Address, node.NodeID())
	var way wire.Caller = to
	if method.Is(wire.Upload) {
		way = c.leavingIfDemoted(node)
	}
	err := way.Call(ctx, method, request, reply)
	switch kind := vault.KindOf(err); {
	case err == nil || ctx.Err() != nil:
		return err
	case kind == vault.Busy && method.Is(wire.Restore): // the gateway asks another node
		return d.gateway.Call(ctx, method, request, reply)
	case kind == vault.Busy || kind == vault.Full: // to send the bytes again at once would only add to the load
		return err
	case !to.Down() && !to.Slow() || c.health.Has(node.NodeID(), site.Failed): // it is not one node's trouble
		d.avoidCell()
	}
	c.noteFailure(node)
	return d.gateway.Call(ctx, method, request, reply)
}

// connect returns nil if the cell is out of reach. Behind a firewall it stays so, and no call waits for it a second time.
func (d direct) connect(ctx context.Context) *site.Node {
	if _, failedBefore := d.cluster.unreached.Load(d.cell); failedBefore {
		d.avoidCell()
		go d.dial(context.WithoutCancel(ctx))
		return nil
	}
	return d.dial(ctx)
}

func (d direct) dial(ctx context.Context) *site.Node {
	dialling, cancel := context.WithTimeout(ctx, directPatience)
	defer cancel()
	c := d.cluster
	node, err := c.connect(dialling, d.nodes, false)
	if err != nil && ctx.Err() == nil {
		c.unreached.Store(d.cell, nil)
		d.avoidCell()
	}
	if _, failedBefore := c.unreached.Load(d.cell); failedBefore && err == nil {
		c.unreached.Delete(d.cell)
		c.health.Forget(d.cell, site.Failed)
	}
	return node
}

func (d direct) avoidCell() { d.cluster.health.Note(d.cell, site.Failed) }
