package api

import (
	"slices"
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

// EntryNodes is how many of a cell's nodes take its small backups, unless they are crowded.
const EntryNodes = 4

// EntriesAmong returns them. They follow the first node, which tends to lead.
func EntriesAmong[Node any](members []Node) []Node {
	return members[min(1, len(members)):min(1+EntryNodes, len(members))]
}

// InTurn returns a cell's nodes in the order to try them, from the one at first. An entry node is followed by a stand-in that is
// none: its neighbour has a crowd of its own, and with two would be the next to fall behind.
func InTurn[Node any](members []Node, first int) []Node {
	line := slices.Concat(members[first:], members[:first])
	if others := len(members) - 1 - EntryNodes; others > 0 && first > 0 && first <= EntryNodes {
		at := 1 + EntryNodes + (first-1)%others - first
		standIn := line[at]
		line = slices.Insert(slices.Delete(line, at, at+1), 1, standIn)
	}
	return line
}
