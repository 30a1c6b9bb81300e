package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
)

// Roles is a set of the roles that a credential holds.
type Roles = vault.Roles

// The roles.
const (
	RoleSource     = vault.RoleSource     // adds and restores its own backups
	RoleRestore    = vault.RoleRestore    // lists and restores any backup
	RoleCompliance = vault.RoleCompliance // locks, holds and erases
	RoleAuditor    = vault.RoleAuditor    // reads listings, reports and the audit trail
	RoleAdmin      = vault.RoleAdmin      // runs the cluster, its policies and its credentials
)

// Grant describes a credential to make.
type Grant struct {
	Name  string
	Roles Roles
	// Source is the source that RoleSource acts for, or "*" for all. It defaults to Name.
	Source string
}

// Identity returns what a new credential for the grant says.
func (g Grant) Identity() vault.Identity {
	id := vault.Identity{Name: g.Name, Serial: pki.NewSerial(), Roles: g.Roles, Source: g.Source}
	if id.Has(RoleSource) {
		id.Source = cmp.Or(g.Source, g.Name)
	}
	return id
}

// Credential is the cluster's record of a credential.
type Credential struct {
	Serial string   `json:"serial"`
	Name   string   `json:"name"`
	Roles  []string `json:"roles"`
	Source string   `json:"source"`
	// State is "invited", "enrolled" or "revoked".
	State   string    `json:"state"`
	Created time.Time `json:"created,omitzero"`
}

// Issue makes a credential for each grant, in order. The keys are made here, and the
// configs share all else. It needs RoleAdmin and both sites.
func (c *Client) Issue(ctx context.Context, grants []Grant) ([]*Config, error) {
	credentials, err := c.issue(ctx, grants, 0)
	if err != nil {
		return nil, err
	}
	configs := make([]*Config, len(grants))
	for i, credential := range credentials {
		configs[i] = &Config{Trust: c.config.Trust, Credential: credential, DedupSecret: c.config.DedupSecret, Map: c.cluster.Map()}
	}
	return configs, nil
}

// Invite makes a token for each grant, in order, which Enrol turns into a credential
// once, within validFor. It needs RoleAdmin and both sites.
func (c *Client) Invite(ctx context.Context, grants []Grant, validFor time.Duration) ([]string, error) {
	if validFor < time.Second {
		return nil, vault.Errorf(Invalid, "a token must last at least a second")
	}
	credentials, err := c.issue(ctx, grants, int64(validFor/time.Second))
	if err != nil {
		return nil, err
	}
	current, tokens := &Config{Trust: c.config.Trust, Map: c.cluster.Map()}, make([]string, len(grants))
	for i, credential := range credentials {
		if tokens[i], err = current.Token(credential); err != nil {
			return nil, err
		}
	}
	return tokens, nil
}

// issue is harmless if it fails: the keys of whatever the cluster recorded are dropped.
func (c *Client) issue(ctx context.Context, grants []Grant, tokenSeconds int64) (credentials []*pki.Credential, err error) {
	if _, err := c.cluster.Refresh(ctx); err != nil {
		return nil, err
	}
	for batch := range slices.Chunk(grants, api.MaxCredentialBatch) {
		request, keys := &api.IssueRequest{TokenSeconds: tokenSeconds}, make([]ed25519.PrivateKey, len(batch))
		for i, grant := range batch {
			id := grant.Identity()
			keys[i] = pki.NewKey()
			request.Credentials = append(request.Credentials, &api.Credential{
				Serial: id.Serial, Name: id.Name, Roles: uint32(id.Roles), Source: id.Source, PublicKey: pki.PublicKey(keys[i]),
			})
		}
		reply, err := api.IssueCredentials.Call(ctx, c.anywhere(0).Harmless(), request)
		if err != nil {
			return nil, err
		}
		if len(reply.Certificates) != len(batch) {
			return nil, vault.Errorf(Failed, "asked for %d certificates, and got %d", len(batch), len(reply.Certificates))
		}
		for i, certificate := range reply.Certificates {
			credentials = append(credentials, &pki.Credential{Certificate: certificate, Key: keys[i]})
		}
	}
	return credentials, nil
}

// Credentials lists the credentials that the cluster has issued, by name. If match is
// not empty, it lists those with that name or serial. It needs RoleAdmin or RoleAuditor.
func (c *Client) Credentials(ctx context.Context, match string) ([]Credential, error) {
	var records []*api.Credential
	for request := (&api.ListCredentialsRequest{Match: match}); ; {
		page, err := api.ListCredentials.Call(ctx, c.anywhere(0).Harmless(), request)
		if err != nil {
			return nil, err
		}
		if records, request.After = append(records, page.Credentials...), page.Next; page.Next == "" {
			return credentialsOf(records), nil
		}
	}
}

// Revoke ends the credential with a serial, or all with a name, tokens included, and
// returns them. Their backups stay. It needs RoleAdmin and both sites.
func (c *Client) Revoke(ctx context.Context, nameOrSerial string) ([]Credential, error) {
	list, err := api.RevokeCredential.Call(ctx, c.anywhere(0), &api.RevokeRequest{Match: nameOrSerial})
	if err != nil {
		return nil, err
	}
	return credentialsOf(list.Credentials), nil
}

func credentialsOf(records []*api.Credential) []Credential {
	credentials := make([]Credential, len(records))
	for i, r := range records {
		c := Credential{Serial: r.Serial, Name: r.Name, Roles: Roles(r.Roles).Names(), Source: r.Source, State: "invited"}
		if r.Revoked {
			c.State = "revoked"
		} else if len(r.PublicKey) > 0 {
			c.State = "enrolled"
		}
		if r.Created != 0 {
			c.Created = time.Unix(r.Created, 0).UTC()
		}
		credentials[i] = c
	}
	slices.SortStableFunc(credentials, func(a, b Credential) int { return cmp.Or(cmp.Compare(a.Name, b.Name), a.Created.Compare(b.Created)) })
	return credentials
}
