package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/tiebreaker"
)

// TiebreakerOptions say how to reach the tiebreaker that the cluster has now.
type TiebreakerOptions struct {
	// Folder is where this machine has it, if that is not the path which it was set with.
	Folder string
	// Lost makes SetTiebreaker leave it alone.
	Lost bool
}

func (o TiebreakerOptions) log(m *Shape) tiebreaker.Log {
	return tiebreaker.In(cmp.Or(o.Folder, m.Settings.Tiebreaker.GetFolder()), m)
}

// SetTiebreaker makes a folder outside both sites the cluster's tiebreaker, and returns its absolute path. Both sites must be up.
// It closes the old one, and so ends the claim of a replacement that was abandoned.
func (c *Client) SetTiebreaker(ctx context.Context, folder string, old TiebreakerOptions) (_ string, failure error) {
	defer giveKind(&failure)
	m, err := c.Shape(ctx)
	if err != nil {
		return "", err
	}
	if m.Level() < vault.LineLevel {
		return "", vault.Errorf(Failed, "a tiebreaker needs format level %d: run lockvault upgrade finish first", vault.LineLevel)
	}
	closes := m.Settings.Tiebreaker != nil && !old.Lost
	if closes {
		if err := old.log(m).Touch(); err != nil {
			return "", fmt.Errorf("the present tiebreaker must be closed first, and %w. Name its place with --old, or give --old-is-lost", err)
		}
	}
	request := &api.SetTiebreakerRequest{Turn: m.Settings.Tiebreaker.GetTurn()}
	if request.Tiebreaker, err = tiebreaker.Prepare(folder, m); err != nil {
		return "", err
	}
	reply, err := judged(ctx, c.anywhere(0), mapJudge, api.SetTiebreaker, request, &request.Ticket)
	if err == nil {
		err = reply.Map.Check()
	}
	if err != nil {
		return "", err
	}
	c.cluster.Learn(reply.Map)
	// In this order, or a site that missed the change could claim in one folder while the other claimed in the other.
	if closes {
		err = old.log(m).Close()
	}
	if err == nil {
		err = tiebreaker.In(request.Tiebreaker.Folder, m).Begin(request.Tiebreaker.Turn)
	}
	if err != nil {
		return "", vault.Errorf(Unknown, "the cluster has the new tiebreaker, which works only once this command is repeated: %v", err)
	}
	return request.Tiebreaker.Folder, nil
}

// CheckTiebreaker fails unless this machine could claim a turn for either site. It returns the tiebreaker's folder.
func (c *Client) CheckTiebreaker(ctx context.Context, at TiebreakerOptions) (_ string, failure error) {
	defer giveKind(&failure)
	m, err := c.Shape(ctx)
	if err != nil {
		return "", err
	}
	held := m.Settings.Tiebreaker
	if held == nil {
		return "", vault.Errorf(Failed, "the cluster has no tiebreaker: give it one with lockvault tiebreaker set")
	}
	switch err = at.log(m).Check(held.Turn); {
	case errors.Is(err, tiebreaker.ErrNotExclusive):
		err = fmt.Errorf("%w. Move it with lockvault tiebreaker set", err)
	case KindOf(err) == Failed:
		err = fmt.Errorf("%w. If both sites are up, lockvault tiebreaker set starts a new turn", err)
	}
	return cmp.Or(at.Folder, held.Folder), err
}

// replacesCellZero reports whether the surviving site makes a change by itself.
func replacesCellZero(change *Reshaping) bool {
	return change.Lost && slices.ContainsFunc(change.Add, func(n *site.Node) bool { return n.GetCell() == 0 })
}

// inTurn sends a change, with a claim if it needs one. The nodes refuse one that needs a claim and has none.
func (c *Client) inTurn(ctx context.Context, change *Reshaping, at TiebreakerOptions, send func() (*Shape, error)) (*Shape, error) {
	m := c.cluster.Map()
	if !replacesCellZero(change) || m.Level() < vault.LineLevel {
		change.WithoutTiebreaker = false // earlier releases do not know the field
		return send()
	}
	if change.WithoutTiebreaker || m.Settings.Tiebreaker == nil {
		return send()
	}
	log, turn, survivor := at.log(m), m.Settings.Tiebreaker.Turn, m.Sites[change.Add[0].SiteID().Other()%vault.Sites].Name
	next, err := log.Claim(turn, survivor)
	if err != nil {
		return nil, fmt.Errorf("nothing was replaced: %w. If this machine has the tiebreaker elsewhere, name it with --tiebreaker. "+
			"Give --without-tiebreaker only if you are sure that the other site will not run on", err)
	}
	change.Claim = &api.TurnClaim{Turn: turn, Next: next}
	after, err := send()
	if err != nil && (KindOf(err) == Unknown || ctx.Err() != nil) {
		return nil, fmt.Errorf("%w. The turn stays claimed for %s: repeat the command, or run lockvault tiebreaker set once both sites are back", err, survivor)
	}
	// A claim that stays unsettled does no harm to a replacement that took effect, since the next command finds its turn in the map.
	if unsettled := log.Settle(next, after.GetSettings().GetTiebreaker().GetTurn()); unsettled != nil && err != nil {
		err = fmt.Errorf("%w. The turn stays claimed for %s, since %v", err, survivor, unsettled)
	}
	return after, err
}
