package peers

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// suspectGap is the least time between two suspicions of one node that are acted on, whoever has them.
const suspectGap = 2 * time.Second

// A backup passes through several nodes, and would wait at each for the same silent one. So the
// first to notice tells the others, and they wait side by side. None takes its word: each pings.

// spreadSuspicion acts on a silence or a refusal that this node has seen itself.
func (p *Peers) spreadSuspicion(id vault.NodeID) {
	if mate := p.mate(id); mate != nil {
		mate.startSearch()
	}
	p.suspect(&api.SuspectRequest{Node: uint32(id), Silence: int64(wire.SuspectAfter), Spread: api.SuspectRequest_CELLS}, false)
}

func (p *Peers) serveSuspicion(_ context.Context, _ *vault.Identity, request *api.SuspectRequest) (*api.Empty, error) {
	p.suspect(request, true)
	return &api.Empty{}, nil
}

func (p *Peers) suspect(request *api.SuspectRequest, reported bool) {
	id, v := vault.NodeID(request.Node), p.view.Load()
	suspect, n := v.siteMap.Node(id), p.node(id)
	if id == p.identity.Node || suspect == nil || n == nil || reported && wire.Down(n.caller) {
		return
	}
	// Among very many starved nodes, forty handshakes for each suspicion of a stranger would starve them further.
	if suspect.Cell != v.self.Cell {
		return
	}
	news := false
	if n.suspicions.Do(func() { news = true }); !news {
		return
	}
	silence := min(max(time.Duration(request.Silence), 0), wire.DefaultPatience)
	if reported {
		n.remote.Suspect(silence)
	}
	// Nodes often fail together, and two silences need not cost two waits either. One at the other site
	// may mean that this node is cut off from there, and its calls would then wait for each of the twin's nodes in turn.
	neighbours := v.members
	if suspect.Site != v.self.Site {
		neighbours = slices.Concat(neighbours, v.siteMap.Members(suspect.SiteID(), suspect.CellID()))
	}
	for _, member := range neighbours {
		p.alive(member.NodeID(), wire.SuspectAfter)
	}
	tell := func(to wire.Caller, spread api.SuspectRequest_Spread) {
		go func() {
			_, _ = api.Suspect.Call(p.life, to, &api.SuspectRequest{Node: request.Node, Silence: int64(silence), Spread: spread})
		}()
	}
	if request.Spread >= api.SuspectRequest_CELL {
		for _, member := range p.membersBut(id, v.self.SiteID(), v.self.CellID()) {
			tell(member, api.SuspectRequest_NOBODY)
		}
	}
	if request.Spread >= api.SuspectRequest_CELLS {
		tell(wire.Failover(p.membersBut(id, v.self.SiteID().Other(), v.self.CellID())...), api.SuspectRequest_CELL)
	}
}

// membersBut reaches a cell's nodes other than the suspect and this one.
func (p *Peers) membersBut(suspect vault.NodeID, at vault.Site, cell vault.CellID) (callers []wire.Caller) {
	for _, member := range p.Map().Members(at, cell) {
		if id := member.NodeID(); id != suspect && id != p.identity.Node {
			callers = append(callers, p.Node(id))
		}
	}
	return callers
}
