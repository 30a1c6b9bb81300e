package api

import (
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// AskPromise asks a node how soon it would serve a small backup. It is refused whenever a Hello would be.
var AskPromise = wire.NewMethod[PromiseRequest, Promises]("upload.promise", vault.RoleSource|vault.RoleNode, wire.Upload|wire.NeedsLeader|wire.NeedsTwin)

// moveCost is about what a client loses by going to another node.
const moveCost = 200 * time.Millisecond

// IsFarUnder reports whether the promise is worth leaving a node for, at which the wait is so long.
func (p *Promise) IsFarUnder(wait time.Duration) bool {
	return 2*time.Duration(max(p.Wait, p.ProofTook))+moveCost < wait
}
