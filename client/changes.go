package client

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/receipt"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// changePatience lets a change outlast the death of its node and then an election.
const changePatience = 6 * time.Second

// mapJudge orders the changes to the map, and those to credentials.
var mapJudge = remote.Judge{}

var twoSiteChange = remote.RetryPolicy{Patience: changePatience, OnceReached: remote.ElectionPatience}

// Receipt is both sites' signed word that a backup was erased. Keep it as JSON.
type Receipt = receipt.Receipt

// Lock locks a backup until span from now. It fails as Locked if that would shorten the lock.
// Like the other changes, it returns the backup as it now is, or nil if it has gone since.
func (c *Client) Lock(ctx context.Context, id BackupID, span Span) (_ *Listing, failure error) {
	defer giveKind(&failure)
	return changed(c.change(ctx, api.Lock, id, &api.ChangeRequest{Lock: span.API()}))
}

// Hold places a legal hold. Several can stand on one backup, under different names.
// While a site is away the other takes it alone, and the listing comes with an error of kind OneSite.
func (c *Client) Hold(ctx context.Context, id BackupID, name, reason string) (held *Listing, failure error) {
	defer giveKind(&failure)
	if err := c.cluster.KnowCell(ctx, id); err != nil {
		return nil, err
	}
	err := c.orAlone(ctx, c.routeTo(id), id.Cell(), func() (err error) {
		held, err = changed(c.change(ctx, api.PlaceHold, id, &api.ChangeRequest{Hold: name, Reason: reason}))
		return err
	}, func(at vault.Site) error {
		reply, err := c.holdAlone(ctx, at, id.Cell(), &api.LoneHoldRequest{Backup: id[:], Name: name, Reason: reason})
		held, _ = listingOf(reply.GetBackup()) // nil if it has gone since
		return err
	})
	return held, err
}

// Release lifts the named hold.
func (c *Client) Release(ctx context.Context, id BackupID, name, reason string) (_ *Listing, failure error) {
	defer giveKind(&failure)
	if err := c.cluster.KnowCell(ctx, id); err != nil {
		return nil, err
	}
	page, err := c.page(ctx, id.Cell(), &api.ListRequest{IdPrefix: id.String()})
	if err == nil && len(page.Backups) == 0 { // it may be parked, which only its home knows
		home := *c
		home.only = new(id.Home())
		page, err = home.page(ctx, id.Cell(), &api.ListRequest{IdPrefix: id.String(), Parked: true})
	}
	if err != nil && KindOf(err) != Denied { // the release's own refusal belongs in the audit trail
		return nil, err
	}
	request := &api.ChangeRequest{Hold: name, Reason: reason}
	if err == nil && len(page.Backups) > 0 {
		request.Seen = c.seenByRelease(ctx, page.Backups[0].Holds, "", name)
	}
	return changed(c.change(ctx, api.Release, id, request))
}

// Erase destroys a backup's key at both sites. Once it returns nil, no restore of
// the backup succeeds, not even one that is running. It fails as Locked under a lock or a hold.
func (c *Client) Erase(ctx context.Context, id BackupID) (_ *Receipt, failure error) {
	defer giveKind(&failure)
	reply, err := c.change(ctx, api.Erase, id, &api.ChangeRequest{})
	if err != nil {
		return nil, err
	}
	return receiptIn(reply)
}

func receiptIn(reply *api.ChangeReply) (*Receipt, error) {
	given, err := receipt.From(reply.Receipt)
	if err == nil {
		given.AbsentDisks = reply.AbsentDisks
	}
	return given, err
}

// Receipt returns the receipt of an earlier erasure.
func (c *Client) Receipt(ctx context.Context, id BackupID) (_ *Receipt, failure error) {
	defer giveKind(&failure)
	if err := c.cluster.KnowCell(ctx, id); err != nil {
		return nil, err
	}
	sent, err := api.GetReceipt.Call(ctx, c.routeTo(id).With(remote.Query), &api.ReceiptRequest{Backup: id[:]})
	if err != nil {
		return nil, err
	}
	return receipt.From(sent)
}

// routeTo reaches a backup's cell, which the map must have.
func (c *Client) routeTo(id BackupID) remote.Route { return c.anywhere(id.Cell()).Prefer(id.Home()) }

func (c *Client) change(
	ctx context.Context, method wire.Method[api.ChangeRequest, api.ChangeReply], id BackupID, request *api.ChangeRequest,
) (*api.ChangeReply, error) {
	request.Backup = id[:]
	return finalAnswer(ctx, c, method, id, request, &request.Ticket)
}

// judged makes a change in one call. ticket is the request's field for that.
func judged[Request, Reply any](
	ctx context.Context, route remote.Route, judge remote.Judge, method wire.Method[Request, Reply], request *Request, ticket **api.Ticket,
) (reply *Reply, err error) {
	err = route.Change(ctx, judge, func(to wire.Caller, fresh *api.Ticket) (err error) {
		*ticket = fresh
		reply, err = method.Call(ctx, to, request)
		return err
	})
	return reply, err
}

// finalAnswer repeats a request to change a backup until some node says how it ended.
func finalAnswer[Request any](
	ctx context.Context, c *Client, method wire.Method[Request, api.ChangeReply], id BackupID, request *Request, ticket **api.Ticket,
) (*api.ChangeReply, error) {
	if err := c.cluster.KnowCell(ctx, id); err != nil {
		return nil, err
	}
	home := remote.Judge{Site: id.Home(), Cell: id.Cell(), Remembers: true} // its twin knows which requests were done
	reply, err := judged(ctx, c.routeTo(id).Gathered().With(twoSiteChange), home, method, request, ticket)
	switch {
	case KindOf(err) == Unknown:
		return nil, errMayChange(id, err)
	case KindOf(err) == NotFound:
		return nil, vault.Errorf(NotFound, "no such backup: %s", id)
	case err != nil:
		return nil, err
	case reply.Refused != 0:
		return nil, vault.Errorf(Kind(reply.Refused), "%s", reply.Reason)
	case reply.Receipt != nil:
		c.cluster.NoteErased(id, true)
	}
	return reply, nil
}

func errMayChange(id BackupID, why error) error {
	return vault.Errorf(Unknown, "the change to backup %s may or may not take effect: %w", id, why)
}

func changed(reply *api.ChangeReply, err error) (*Listing, error) {
	if err != nil || reply.Backup == nil {
		return nil, err
	}
	return listingOf(reply.Backup)
}
