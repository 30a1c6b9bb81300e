package client

import (
	"context"
	"crypto/rand"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/receipt"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	requestIDBytes = 16
	// changePatience lets a change outlast the death of its node and then an election.
	changePatience = 6 * time.Second
)

var twoSiteChange = remote.RetryPolicy{Patience: changePatience, OnceReached: remote.ElectionPatience}

// Receipt is both sites' signed word that a backup was erased. Keep it as JSON.
type Receipt = receipt.Receipt

// Lock locks a backup until span from now. It fails as Locked if that would shorten the lock.
// Like the other changes, it returns the backup as it now is, or nil if it has gone since.
func (c *Client) Lock(ctx context.Context, id BackupID, span Span) (*Listing, error) {
	return changed(c.change(ctx, api.Lock, id, &api.ChangeRequest{Lock: span.API()}))
}

// Hold places a legal hold. Several can stand on one backup, under different names.
func (c *Client) Hold(ctx context.Context, id BackupID, name, reason string) (*Listing, error) {
	return changed(c.change(ctx, api.PlaceHold, id, &api.ChangeRequest{Hold: name, Reason: reason}))
}

// Release lifts the named hold.
func (c *Client) Release(ctx context.Context, id BackupID, name, reason string) (*Listing, error) {
	return changed(c.change(ctx, api.Release, id, &api.ChangeRequest{Hold: name, Reason: reason}))
}

// Erase destroys a backup's key at both sites. Once it returns nil, no restore of
// the backup succeeds, not even one that is running. It fails as Locked under a lock or a hold.
func (c *Client) Erase(ctx context.Context, id BackupID) (*Receipt, error) {
	reply, err := c.change(ctx, api.Erase, id, &api.ChangeRequest{})
	if err != nil {
		return nil, err
	}
	return receipt.From(reply.Receipt)
}

// Receipt returns the receipt of an earlier erasure.
func (c *Client) Receipt(ctx context.Context, id BackupID) (*Receipt, error) {
	sent, err := api.GetReceipt.Call(ctx, c.routeTo(id).With(remote.Query), &api.ReceiptRequest{Backup: id[:]})
	if err != nil {
		return nil, err
	}
	return receipt.From(sent)
}

// routeTo reaches a backup's cell, or for a cell that the client does not know of, one that may.
func (c *Client) routeTo(id BackupID) remote.Route {
	if int(id.Cell()) >= len(c.cluster.Map().Cells) {
		return c.anywhere(0)
	}
	return c.anywhere(id.Cell()).Prefer(id.Home())
}

func newRequestID() []byte {
	id := make([]byte, requestIDBytes)
	rand.Read(id)
	return id
}

func (c *Client) change(
	ctx context.Context, method wire.Method[api.ChangeRequest, api.ChangeReply], id BackupID, request *api.ChangeRequest,
) (*api.ChangeReply, error) {
	request.Backup, request.Request = id[:], newRequestID()
	return finalAnswer(ctx, c, method, id, request)
}

// finalAnswer repeats a request, under its one ID, until some node says how it ended.
func finalAnswer[Request any](
	ctx context.Context, c *Client, method wire.Method[Request, api.ChangeReply], id BackupID, request *Request,
) (*api.ChangeReply, error) {
	reply, err := method.Call(ctx, c.routeTo(id).Gathered().With(twoSiteChange), request)
	switch {
	case KindOf(err) == Unknown && !strings.Contains(err.Error(), id.String()):
		return nil, vault.Errorf(Unknown, "the change to backup %s may or may not take effect: %w", id, err)
	case err != nil:
		return nil, err
	case reply.Refused != 0:
		return nil, vault.Errorf(Kind(reply.Refused), "%s", reply.Reason)
	}
	return reply, nil
}

func changed(reply *api.ChangeReply, err error) (*Listing, error) {
	if err != nil || reply.Backup == nil {
		return nil, err
	}
	return listingOf(reply.Backup)
}
