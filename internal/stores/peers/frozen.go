package peers

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Each silence that ends well earns a node more patience, so one that freezes again and again is never given up, and
// each step of a call to it waits out another freeze (N78). Its cell may be unable to demote it. So a call that any
// member of a cell could take passes over a node that is silent once more, if a cellmate of that node answers
// meanwhile.
// On a full link the cellmate is late too, and the call stays.
const (
	// A node that is at work on a call answers a ping well within frozenAfter.
	frozenAfter = wire.SuspectAfter * 3 / 2
	// The cellmate must answer within witnessWait, which is also the pause between two looks.
	witnessWait = wire.SuspectAfter / 2
)

// passOverIfFrozen watches a call to a node until done is called. The call leaves once the node counts as slow.
func (p *Peers) passOverIfFrozen(id vault.NodeID, witness wire.Caller) (done func()) {
	ctx, cancel := context.WithCancel(context.Background())
	look := time.AfterFunc(frozenAfter, func() {
		n := p.node(id)
		isSilentAgain := func() bool { return n.remote.LatelySilent() && !n.remote.HeardWithin(frozenAfter) }
		for looking := n != nil; looking; looking = pace.Sleep(ctx, witnessWait) {
			if isSilentAgain() && answersSoon(ctx, witness) && isSilentAgain() {
				n.remote.PassOver()
				return
			}
		}
	})
	return func() {
		look.Stop()
		cancel()
	}
}

func answersSoon(ctx context.Context, node wire.Caller) bool {
	ctx, cancel := context.WithTimeout(ctx, witnessWait)
	defer cancel()
	_, err := ping.Call(ctx, node, &Ping{})
	return err == nil
}
