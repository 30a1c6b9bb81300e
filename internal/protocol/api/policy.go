package api

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// The calls about retention policies. Changing one that locks also needs RoleCompliance.
var (
	ChangePolicy  = wire.NewMethod[PolicyChange, policy.Set]("policy.change", vault.RoleAdmin, wire.Ordinary)
	PreviewPolicy = wire.NewMethod[PreviewRequest, PreviewReply]("policy.preview", vault.RoleAdmin|vault.RoleCompliance|vault.RoleAuditor, wire.Lengthy)
)
