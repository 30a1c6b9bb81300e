package api

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// The calls about erasure requests. None of them returns a file's content.
var (
	OpenCase   = wire.NewMethod[Case, Case]("case.open", vault.RoleCompliance)
	ChangeCase = wire.NewMethod[CaseChange, Case]("case.change", vault.RoleCompliance)
	// ListCases shows paths only to RoleCompliance.
	ListCases = wire.NewMethod[CasesRequest, CasesReply]("case.list", vault.RoleCompliance|vault.RoleAuditor|vault.RoleAdmin)
	Search    = wire.NewMethod[SearchRequest, SearchReply]("case.search", vault.RoleCompliance)
	Redact    = wire.NewMethod[RedactRequest, ChangeReply]("backup.redact", vault.RoleCompliance)
)
