package cell

import (
	"context"
	"math/rand/v2"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/lsm"
)

// borrow replaces this node's log and state with another member's state, before the replica starts. Raft cannot,
// since it never takes back what a node has committed. The Raft ID stays: no start trusts the disk anyway (R16).
// It returns why the copy failed, or an error if the disk has.
func (c *Cell) borrow(from *Standing) (why string, _ error) {
	in, request := &c.incoming, &Piece{Lineage: from.Charter.Lineage, From: from.RaftId, To: c.disk.id, Transfer: rand.Uint64() | 1}
	c.config.Logger.Warn("this node's log does not fit the cell's; copying the state of another", "member", nodeOf(from.RaftId))
	in.mu.Lock()
	in.asked, in.last = request.Transfer, nil
	in.mu.Unlock()
	_, err := lendMethod.Call(c.ctx, c.config.Peers.Node(nodeOf(from.RaftId)), request)
	in.mu.Lock()
	defer in.mu.Unlock()
	stage, last := in.stage, in.last
	in.asked, in.stage, in.last = 0, nil, nil
	if err != nil {
		return "it could not copy the cell's state: " + err.Error(), nil
	}
	if last.GetCharter().GetLineage() != request.Lineage {
		return "the node that it was to copy has dropped its history", nil
	}
	if err := c.disk.clearLog(); err != nil {
		return "", err
	}
	if err := stage.Install(lsm.Point{Index: last.At.Index, Term: last.At.Term, Note: encode(last.Charter)}); err != nil {
		return "", err
	}
	c.announceReplaced()
	return "", c.disk.resume(nil)
}

func (c *Cell) serveLend(ctx context.Context, from *vault.Identity, request *Piece) (*Receipt, error) {
	if err := c.admit(from, request.To); err != nil {
		return nil, err
	}
	c.lending.RLock()
	defer c.lending.RUnlock()
	if c.ctx.Err() != nil {
		return nil, errStopped
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	return &Receipt{}, c.streamSnapshot(ctx, &Piece{From: request.From, To: request.To, Transfer: request.Transfer})
}
