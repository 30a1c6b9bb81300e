package api

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// FinishUpgrade raises the cluster's format level to the highest that its nodes know, if they all know the same.
var FinishUpgrade = wire.NewMethod[FinishUpgradeRequest, FinishUpgradeReply]("upgrade.finish", vault.RoleAdmin, wire.Ordinary)
