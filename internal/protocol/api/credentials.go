package api

import (
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// MaxCredentialBatch bounds the credentials in one call.
const MaxCredentialBatch = 1000

// The calls that make and end credentials. Each may be repeated.
var (
	IssueCredentials = wire.NewMethod[IssueRequest, IssueReply]("credential.issue", vault.RoleAdmin, wire.Ordinary)
	Enrol            = wire.NewMethod[CertifyRequest, CertifyReply]("credential.enrol", vault.RoleInvited, wire.Recovery)
	RenewCredential  = wire.NewMethod[CertifyRequest, CertifyReply]("credential.renew", vault.AnyUser, wire.Ordinary)
	// RegisterCredential has the cluster record its caller, if it has not.
	RegisterCredential = wire.NewMethod[Empty, Empty]("credential.register", vault.AnyUser, wire.Ordinary)
	ListCredentials    = wire.NewMethod[ListCredentialsRequest, CredentialList]("credential.list", vault.RoleAdmin|vault.RoleAuditor, wire.Ordinary)
	LeastMade          = wire.NewMethod[LeastMadeRequest, LeastMadeReply]("credential.least-made", vault.AnyUser, wire.Ordinary)
	RevokeCredential   = wire.NewMethod[RevokeRequest, CredentialList]("credential.revoke", vault.RoleAdmin, wire.Ordinary)
)

// Left returns how much of the issuing site's run time the credential has left. It is 0 for nil.
func (r *Recovery) Left() time.Duration { return time.Duration(max(r.GetLife()-r.GetUsed(), 0)) }
