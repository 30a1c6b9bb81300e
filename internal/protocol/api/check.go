package api

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Check checks that one cell's backups are whole at one site.
var Check = wire.NewMethod[CheckRequest, CheckReply]("check.cell", vault.RoleAdmin|vault.RoleAuditor|vault.RoleRestore, wire.Lengthy)
