package peers

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Afresh is Node for a caller who needs to know that a node of the other site is out of reach now, and not
// that it was lately. A node that is known to be down is dialled anew. Call done when the calls have ended.
func (p *Peers) Afresh(id vault.NodeID) (to wire.Caller, done func()) {
	listed := p.Map().Node(id)
	if to = p.Node(id); listed == nil || !wire.Down(to) {
		return to, func() {}
	}
	return p.Dial(listed)
}

// Dial reaches a node that the map need not list. Call done when the calls have ended.
func (p *Peers) Dial(n *site.Node) (to wire.Caller, done func()) {
	pool := wire.NewPool(p.dialling)
	return farCaller{&p.link, pool.At(n.Address, n.NodeID())}, pool.Close
}
