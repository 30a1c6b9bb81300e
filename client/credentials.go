package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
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
	// Source is the source that RoleSource acts for, or the start of several followed by "*". It defaults to Name.
	// Without that role, it limits RoleRestore to those sources.
	Source string
	// MaxLock, if not 0, is the longest lock that RoleSource may ask for. A nanosecond allows none.
	MaxLock time.Duration
	// Recovery, if not 0, makes a credential that can only restore Source, for so long by the issuing site's
	// run time. It needs only one site. All the grants of a call must have the same.
	Recovery time.Duration
}

// Identity returns what a new credential for the grant says.
func (g Grant) Identity() vault.Identity {
	id := vault.Identity{Name: g.Name, Serial: pki.NewSerial(), Roles: g.Roles, Source: g.Source, MaxLock: g.MaxLock}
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
	// RecoverySite is the site that issued a recovery credential, and empty for any other.
	RecoverySite string `json:"recovery_site,omitempty"`
	// State is "invited", "enrolled", "expired", "suspended" or "revoked".
	State   string    `json:"state"`
	Created time.Time `json:"created,omitzero"`
}

// Issue makes a credential for each grant, in order. The keys are made here, and the
// configs share all else. It needs RoleAdmin and, but for recovery credentials, both sites.
func (c *Client) Issue(ctx context.Context, grants []Grant) (_ []*Config, failure error) {
	defer giveKind(&failure)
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
// once, within validFor. It needs what Issue does.
func (c *Client) Invite(ctx context.Context, grants []Grant, validFor time.Duration) (_ []string, failure error) {
	defer giveKind(&failure)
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
	var patterns []string
	for _, grant := range grants {
		if grant.Source != "" && grant.Source != grant.Name {
			patterns = append(patterns, grant.Source)
		}
	}
	if err := c.checkNotGlobs(ctx, slices.Compact(patterns)...); err != nil {
		return nil, err
	}
	for batch := range slices.Chunk(grants, api.MaxCredentialBatch) {
		request, keys := &api.IssueRequest{TokenSeconds: tokenSeconds}, make([]ed25519.PrivateKey, len(batch))
		for i, grant := range batch {
			if grant.Recovery != grants[0].Recovery {
				return nil, vault.Errorf(Invalid, "recovery credentials are made apart from others, and with one life")
			}
			if request.RecoverySeconds = int64(grant.Recovery / time.Second); request.RecoverySeconds == 0 && grant.Recovery != 0 {
				return nil, vault.Errorf(Invalid, "a recovery credential must last at least a second")
			}
			id := grant.Identity()
			keys[i] = pki.NewKey()
			request.Credentials = append(request.Credentials, &api.Credential{
				Serial: id.Serial, Name: id.Name, Roles: uint32(id.Roles), Source: id.Source, PublicKey: pki.PublicKey(keys[i]),
				MaxLock: int64(id.MaxLock),
			})
		}
		// A repeat has the same serials.
		judge := remote.Judge{AnySite: request.RecoverySeconds != 0, Remembers: true}
		reply, err := judged(ctx, c.anywhere(0), judge, api.IssueCredentials, request, &request.Ticket)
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

// LeastMade returns what a credential that is made from the secrets file must have as its Made, so
// that the revocations of its name so far leave it in force. It is 0 for a name that was never revoked.
func (c *Client) LeastMade(ctx context.Context, name string) (_ int64, failure error) {
	defer giveKind(&failure)
	reply, err := api.LeastMade.Call(ctx, c.cluster.Anywhere(0).With(remote.BestEffort), &api.LeastMadeRequest{Name: name})
	return reply.GetMade(), vault.NoEffect(err)
}

// Register has the cluster record this client's credential, which it may not know if it was made from the secrets file.
func (c *Client) Register(ctx context.Context) (failure error) {
	defer giveKind(&failure)
	_, err := api.RegisterCredential.Call(ctx, c.cluster.Anywhere(0).With(remote.BestEffort), new(api.Empty))
	return err
}

// Credentials lists the credentials that the cluster has a record of, by name. If match is
// not empty, it lists those with that name or serial. It needs RoleAdmin or RoleAuditor.
// The recovery credentials that a site issued while it was cut off are listed only if it answers.
func (c *Client) Credentials(ctx context.Context, match string) (_ []Credential, failure error) {
	defer giveKind(&failure)
	records, failures := c.atEachSite(true, func(_ vault.Site, at remote.Route) ([]*api.Credential, error) { return listAt(ctx, at, match) })
	if len(failures) == vault.Sites && remote.IsBehind(failures[0]) && remote.IsBehind(failures[1]) {
		// Each lacks what the other has revoked alone, and the two lists together lack nothing.
		records, failures = c.atEachSite(true, func(_ vault.Site, at remote.Route) ([]*api.Credential, error) { return listUnchecked(ctx, at, match) })
		if len(failures) > 0 {
			return nil, failures[0]
		}
	}
	if at := slices.IndexFunc(failures, func(err error) bool { return !vault.Transient(err) }); at >= 0 {
		return nil, failures[at]
	} else if len(failures) == len(c.cluster.Sites()) {
		return nil, failures[0]
	}
	return c.credentialsOf(records), nil
}

// listUnchecked is listAt that takes a site's answer without comparing it with the other's.
func listUnchecked(ctx context.Context, at remote.Route, match string) (records []*api.Credential, err error) {
	at.Retry.NoEffect = true
	err = at.Do(ctx, func(_ vault.Site, node wire.Caller) (err error) {
		records, err = listAt(ctx, node, match)
		return err
	})
	return records, err
}

func listAt(ctx context.Context, at wire.Caller, match string) (records []*api.Credential, err error) {
	for request := (&api.ListCredentialsRequest{Match: match}); ; {
		page, err := api.ListCredentials.Call(ctx, at, request)
		if err != nil {
			return nil, err
		}
		if records, request.After = append(records, page.Credentials...), page.Next; page.Next == "" {
			return records, nil
		}
	}
}

// Revoke ends the credential with a serial, or all with a name, tokens and those made from the secrets
// file included, and returns those on record. Their backups stay, and the S3 keys that they issued end too. It needs RoleAdmin.
//
// While a site is away the other takes it alone, and the records come with an error of kind OneSite.
// A person's credential is then only suspended, until Revoke or Resume is called with both sites up.
func (c *Client) Revoke(ctx context.Context, nameOrSerial string) (_ []Credential, failure error) {
	defer giveKind(&failure)
	return c.RevokeWith(ctx, nameOrSerial, RevokeOptions{})
}

// RevokeOptions are about the S3 keys that the revoked credentials have issued.
type RevokeOptions struct {
	// KeepS3Keys lets them go on working.
	KeepS3Keys bool
	// EndedS3Key, which may be nil, is told the name of each that has ended.
	EndedS3Key func(name string)
}

// RevokeWith is Revoke with options.
func (c *Client) RevokeWith(ctx context.Context, nameOrSerial string, options RevokeOptions) (_ []Credential, failure error) {
	defer giveKind(&failure)
	var list *api.CredentialList
	err := c.orAlone(ctx, c.anywhere(0), 0, func() (err error) {
		request := &api.RevokeRequest{Match: nameOrSerial, KeepS3Keys: options.KeepS3Keys}
		list, err = judged(ctx, c.anywhere(0), mapJudge, api.RevokeCredential, request, &request.Ticket)
		return err
	}, func(at vault.Site) (err error) {
		list, err = c.revokeAlone(ctx, at, nameOrSerial, options.KeepS3Keys)
		return err
	})
	if err != nil && KindOf(err) != OneSite {
		return nil, err
	}
	for _, name := range list.S3Keys {
		if options.EndedS3Key != nil {
			options.EndedS3Key(name)
		}
	}
	if len(list.Credentials) == 0 {
		return nil, vault.Errorf(NotFound,
			"no credential on record has the name or serial %q: check the spelling. Any that was made under that name with --secrets is revoked all the same", nameOrSerial)
	}
	return c.credentialsOf(list.Credentials), err
}

// RevokeRecovery ends the recovery credentials with a name or serial that the sites in reach have issued. It needs RoleAdmin.
// With a site out of reach, it fails if one of that site's is known to be live, or if it has ended no live one of the name.
func (c *Client) RevokeRecovery(ctx context.Context, nameOrSerial string) (_ []Credential, failure error) {
	defer giveKind(&failure)
	var live []*api.Credential // beforehand, as any site knew them
	var answered [vault.Sites]bool
	records, failures := c.atEachSite(false, func(issuer vault.Site, at remote.Route) ([]*api.Credential, error) {
		known, err := listUnchecked(ctx, at, nameOrSerial) // even a site that is behind knows its own recovery credentials
		if err != nil {
			return nil, err
		}
		live = append(live, slices.DeleteFunc(known, func(r *api.Credential) bool { return r.Revoked || r.Recovery.Left() == 0 })...)
		request := &api.RevokeRequest{Match: nameOrSerial, Recovery: true}
		list, err := judged(ctx, at, remote.Judge{Site: issuer}, api.RevokeCredential, request, &request.Ticket)
		answered[issuer] = err == nil
		return list.GetCredentials(), err
	})
	if doubt := slices.IndexFunc(failures, func(err error) bool { return KindOf(err) == Unknown }); doubt >= 0 {
		return nil, failures[doubt]
	}
	for _, err := range failures {
		if len(records) == 0 || !errors.Is(err, Unavailable) {
			return nil, err
		}
	}
	unfinished, away := Unknown, c.cluster.Map().Sites[max(slices.Index(answered[:], false), 0)].Name
	if len(records) == 0 {
		unfinished = Unavailable
	}
	switch left := slices.IndexFunc(live, func(r *api.Credential) bool { return !answered[r.Recovery.Site%vault.Sites] }); {
	case left >= 0:
		return nil, vault.Errorf(unfinished, "the recovery credential %s is not revoked, since only %s, which issued it, can do that: repeat this when that site is in reach",
			live[left].Serial, away)
	case len(records) == 0:
		return nil, vault.Errorf(NotFound, "no recovery credential has the name or serial %q", nameOrSerial)
	case len(failures) > 0 && len(live) == 0 && records[0].Serial != nameOrSerial:
		return nil, vault.Errorf(Unknown, "the known recovery credentials for %q had all ended already, and %s, which is out of reach, may have issued another: repeat this when it is back",
			nameOrSerial, away)
	}
	return c.credentialsOf(records), nil
}

// atEachSite merges the records of the sites that answer. Of two with one serial, it keeps the further advanced.
func (c *Client) atEachSite(
	noEffect bool, ask func(vault.Site, remote.Route) ([]*api.Credential, error),
) (records []*api.Credential, failures []error) {
	for _, at := range c.cluster.Sites() {
		found, err := ask(at, c.anywhere(0).At(at).With(remote.RetryPolicy{Patience: statusPatience, OnceReached: remote.ElectionPatience, NoEffect: noEffect}))
		if records = append(records, found...); err != nil {
			failures = append(failures, err)
		}
	}
	slices.SortFunc(records, func(a, b *api.Credential) int {
		return cmp.Or(cmp.Compare(a.Serial, b.Serial), cmp.Compare(lastingStageOf(b), lastingStageOf(a)), cmp.Compare(b.Expires, a.Expires))
	})
	return slices.CompactFunc(records, func(a, b *api.Credential) bool { return a.Serial == b.Serial }), failures
}

var stages = []string{"invited", "enrolled", "expired", "suspended", "revoked"}

// stageOf returns an index of stages.
func stageOf(r *api.Credential) int {
	if r.Expired && !r.Revoked && !r.Suspended {
		return 2
	}
	return lastingStageOf(r)
}

// lastingStageOf leaves out an expiry by date, since only the other site may know of a renewal.
func lastingStageOf(r *api.Credential) int {
	switch {
	case r.Revoked:
		return 4
	case r.Suspended:
		return 3
	case r.Recovery != nil && r.Recovery.Left() == 0:
		return 2
	case len(r.PublicKey) > 0 || r.TokenExpires == 0:
		return 1
	}
	return 0
}

func (c *Client) credentialsOf(records []*api.Credential) []Credential {
	credentials := make([]Credential, len(records))
	for i, r := range records {
		one := Credential{Serial: r.Serial, Name: r.Name, Roles: Roles(r.Roles).Names(), Source: r.Source, State: stages[stageOf(r)]}
		if r.Created != 0 {
			one.Created = time.Unix(r.Created, 0).UTC()
		}
		if r.Recovery != nil {
			one.RecoverySite = c.cluster.Map().Sites[r.Recovery.Site%vault.Sites].Name
		}
		credentials[i] = one
	}
	slices.SortStableFunc(credentials, func(a, b Credential) int { return cmp.Or(cmp.Compare(a.Name, b.Name), a.Created.Compare(b.Created)) })
	return credentials
}
