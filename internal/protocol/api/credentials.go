package api

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// MaxCredentialBatch bounds the credentials in one call.
const MaxCredentialBatch = 1000

// The calls that make and end credentials. Each may be repeated.
var (
	IssueCredentials = wire.NewMethod[IssueRequest, IssueReply]("credential.issue", vault.RoleAdmin)
	Enrol            = wire.NewMethod[CertifyRequest, CertifyReply]("credential.enrol", vault.RoleInvited)
	RenewCredential  = wire.NewMethod[CertifyRequest, CertifyReply]("credential.renew", vault.AnyUser)
	ListCredentials  = wire.NewMethod[ListCredentialsRequest, CredentialList]("credential.list", vault.RoleAdmin|vault.RoleAuditor)
	RevokeCredential = wire.NewMethod[RevokeRequest, CredentialList]("credential.revoke", vault.RoleAdmin)
)
