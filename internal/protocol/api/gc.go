package api

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// GC expires what is due, then reclaims and compacts all that is unreachable, at
// both sites. Any node answers it, and it may be repeated.
var GC = wire.NewMethod[GCRequest, GCReply]("cleanup.gc", vault.RoleAdmin|vault.RoleCompliance, wire.Lengthy)
