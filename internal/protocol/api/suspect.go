package api

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Suspect has a node ping one that was silent. It is only a hint, and nobody waits for its answer.
var Suspect = wire.NewMethod[SuspectRequest, Empty]("peers.doubt", vault.AnyUser|vault.RoleNode, wire.AnyStage|wire.Recovery)
