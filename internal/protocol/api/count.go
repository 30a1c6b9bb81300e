package api

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// CountNodes asks a node whether its cell and the twin have enough nodes running to take a backup, however slow or far behind they are.
// If its cell has lately been full, one that may have room must have enough too.
// Its reply tells a cluster that is worth waiting for from one that is down, and says if it is cut in two.
var CountNodes = wire.NewMethod[Empty, NodeCount]("cell.count", vault.RoleSource, wire.AnyStage)
