package api

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// MaxLocksAtOnce bounds a LocksRequest.
const MaxLocksAtOnce = 4096

// LocksLeft judges the locks of some of a cell's backups as an erasure would, at each site that answers.
var LocksLeft = wire.NewMethod[LocksRequest, LocksReply]("backup.locks", vault.RoleCompliance|vault.RoleAuditor|vault.RoleAdmin, wire.NeedsLeader)
