package cases

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/escrow"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

// A case that closed while a backup was removed has not searched it. So before the backup is reinstated, each such case
// of its source is reopened. Its closing dropped its paths, and it stays open until an officer has given them again.

var reopenCall = wire.NewMethod[ReopenRequest, api.Empty]("cases.reopen", vault.RoleNode, wire.NeedsTwin)

// Reopener returns what reopens the cases that may have closed over a backup which is about to be reinstated.
func Reopener(peers site.Peers) twin.ReopenCases {
	return func(ctx context.Context, b *catalog.Backup, removed int64, by string) error {
		request := &ReopenRequest{Backup: b.Id, Source: b.Source, Reinstated: b.Reinstated, Removed: removed, By: by}
		_, err := reopenCall.Call(ctx, peers.Cell(0, 0), request)
		return err
	}
}

// reopen may be repeated. It tells the open cases too, since one may be about to close.
func (s *service) reopen(ctx context.Context, from *vault.Identity, request *ReopenRequest) (*api.Empty, error) {
	if err := s.Log.Barrier(ctx); err != nil {
		return nil, vault.NoEffect(err)
	}
	openings, err := s.mayHaveMissed(ctx, request)
	if err != nil {
		return nil, err
	}
	for _, reference := range slices.Sorted(maps.Keys(openings)) {
		event := &catalog.Event{Action: "case reopen", By: request.By, Backup: request.Backup, Source: request.Source, Detail: reference}
		command := &Command{Case: &api.Case{Reference: reference}, Opening: openings[reference], Request: requests.Own(event)}
		if _, err := s.logAtBoth(ctx, command); err != nil {
			return nil, err
		}
	}
	return s.serveMark(ctx, from, nil)
}

// mayHaveMissed returns the opening that each case must gain for a backup that is reinstated or imported, by its reference.
func (s *service) mayHaveMissed(ctx context.Context, request *ReopenRequest) (_ map[string]*api.Opening, err error) {
	var today int64
	if request.Imported && request.Removed == 0 {
		if today, err = s.Twin.Today(ctx); err != nil {
			return nil, vault.NoEffect(err)
		}
	}
	skew, openings := time.Duration(s.Peers.Map().Settings.MaxSkew), map[string]*api.Opening{}
	since := request.Removed - skew.Milliseconds()
	state, release := s.Log.Snapshot()
	defer release()
	for _, raw := range rsm.ScanPrefix(state, caseKey("")) {
		c, err := decode(raw)
		if err != nil {
			return nil, err
		}
		var opening *api.Opening
		if request.Imported {
			opening = openingForImport(c, request, today, skew)
		} else if hasBackup(state, c.Reference, request.Backup) || policy.Matches(c.Sources, request.Source) && (c.Closed == 0 || c.Closed >= since) {
			opening = &api.Opening{Nonce: escrow.KeyOf(string(request.Backup), request.Reinstated), Reinstated: request.Backup}
		}
		if opening != nil && !includes(c, &api.Case{Nonce: opening.Nonce}) {
			openings[c.Reference] = opening
		}
	}
	return openings, nil
}

// reopenedFor reports whether a case has been told that a backup came back, or may have.
func reopenedFor(c *api.Case, b *catalog.Backup) bool {
	return slices.ContainsFunc(c.Rivals, func(o *api.Opening) bool {
		return o.AndOthers || o.Imported && b.Imported != 0 || bytes.Equal(o.Reinstated, b.Id)
	})
}
