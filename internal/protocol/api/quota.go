package api

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// The calls about quotas. A source may ask only for its own usage.
var (
	SetQuota = wire.NewMethod[QuotaChange, Empty]("quota.set", vault.RoleAdmin, wire.Ordinary)
	// ListQuotas is for cell 0.
	ListQuotas = wire.NewMethod[Empty, QuotaList]("quota.list", vault.AnyUser, wire.Ordinary)
	GetUsage   = wire.NewMethod[UsageRequest, Usage]("quota.usage", vault.RoleSource|vault.RoleAdmin|vault.RoleAuditor, wire.Ordinary)
)
