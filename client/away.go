package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A hold or a revocation only protects, so one site can take it while the other is away.

// orAlone makes a change at both sites or, if a cell is without its twin, at the site that says so.
func (c *Client) orAlone(ctx context.Context, route remote.Route, cell vault.CellID, atBoth func() error, alone func(vault.Site) error) error {
	at, away := c.twinAway(ctx, route, cell)
	if !away {
		err := atBoth()
		if KindOf(err) != Unavailable {
			return err
		}
		if at, away = c.twinAway(ctx, route, cell); !away { // it may have gone just now
			return err
		}
	}
	return alone(at)
}

// twinAway reports whether the cell that a route reaches is without its twin, and at which site that is.
func (c *Client) twinAway(ctx context.Context, route remote.Route, cell vault.CellID) (at vault.Site, away bool) {
	// If no node answers, the change itself says why.
	_ = route.With(remote.BestEffort).Do(ctx, func(s vault.Site, node wire.Caller) error {
		reply, err := api.TwinAway.Call(ctx, node, new(api.Empty))
		at, away = s, reply.GetAway()
		return err
	})
	return at, away && c.cluster.CheckSite(ctx, at, cell) == nil
}

// holdAlone returns the reply together with an error of kind OneSite, if the hold is placed.
func (c *Client) holdAlone(ctx context.Context, at vault.Site, cell vault.CellID, request *api.LoneHoldRequest) (*api.LoneHoldReply, error) {
	route := c.anywhere(cell).At(at).With(twoSiteChange)
	reply, err := judged(ctx, route, remote.Judge{Site: at, Cell: cell}, api.HoldAlone, request, &request.Ticket)
	if id, none := vault.ID16[BackupID](request.Backup); none == nil && KindOf(err) == Unknown {
		return nil, errMayChange(id, err)
	}
	if err != nil {
		return nil, err
	}
	sites := c.cluster.Map().Sites
	here, there := sites[at].Name, sites[at.Other()].Name
	var inDoubt []string
	for _, raw := range reply.InDoubt {
		id, _ := vault.ID16[BackupID](raw) // it is only printed
		inDoubt = append(inDoubt, id.String())
	}
	switch doubts := strings.Join(inDoubt, ", "); {
	case len(inDoubt) == 0:
		return reply, vault.Errorf(OneSite, "the hold is in force at %s, and %s gets it when it is back", here, there)
	case len(request.Backup) > 0:
		return nil, vault.Errorf(Unknown,
			"backup %s was being removed when %s went away, and may be gone: it is held if it is listed once both sites are back", doubts, there)
	default:
		return reply, vault.Errorf(OneSite,
			"the hold is in force at %s, and %s gets it when it is back; these backups were being removed, and may be gone: %s", here, there, doubts)
	}
}

// revokeAlone revokes at a site and, if the two are only cut apart, at the other too, where the credential would go on working.
func (c *Client) revokeAlone(
	ctx context.Context, first vault.Site, match string, keepKeys bool,
) (*api.CredentialList, error) {
	var command uint64
	if c.cluster.Map().Level() >= vault.GuardLevel {
		command = rand.Uint64()
	}
	revokeAt := func(at vault.Site) (*api.CredentialList, error) {
		request := &api.RevokeRequest{Match: match, Alone: true, Command: command, KeepS3Keys: keepKeys}
		return judged(ctx, c.anywhere(0).At(at), remote.Judge{Site: at}, api.RevokeCredential, request, &request.Ticket)
	}
	list, err := revokeAt(first)
	if err != nil {
		return nil, err
	}
	sites, other, keys := c.cluster.Map().Sites, first.Other(), c.keysLeft(list, keepKeys)
	if c.anywhere(0).Reaches(other) && len(c.inReach(ctx, other)) > 0 {
		if _, err := revokeAt(other); err == nil {
			return list, vault.Errorf(OneSite,
				"the sites are cut apart, and each has taken the revocation by itself%s", keys)
		}
	}
	return list, vault.Errorf(OneSite, "the revocation is in force at %s, and %s gets it when it is back%s",
		sites[first].Name, sites[other].Name, keys)
}

// keysLeft ends the message of a revocation at one site. Below level 5, only both together can stop an S3 key.
func (c *Client) keysLeft(revoked *api.CredentialList, kept bool) string {
	if !slices.ContainsFunc(revoked.Credentials, func(r *api.Credential) bool { return vault.Roles(r.Roles)&vault.RoleAdmin != 0 }) {
		return ""
	}
	if !kept && c.cluster.Map().Level() >= vault.ProofLevel {
		return "; any S3 keys that it has issued are suspended with it"
	}
	return "; any S3 keys that it has issued go on working, so revoke it again once both sites are up, and until then stop the S3 endpoints if that matters"
}

// Resume lets a suspended credential work again. It takes the name or the serial that Revoke was given, and needs RoleAdmin and both sites.
func (c *Client) Resume(ctx context.Context, nameOrSerial string) (_ []Credential, failure error) {
	defer giveKind(&failure)
	request := &api.RevokeRequest{Match: nameOrSerial, Resume: true}
	list, err := judged(ctx, c.anywhere(0), mapJudge, api.RevokeCredential, request, &request.Ticket)
	if err != nil {
		return nil, err
	}
	return c.credentialsOf(list.Credentials), nil
}
