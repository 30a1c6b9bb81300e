package cases

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/escrow"
)

// An officer can widen an open case by more paths, and can say whether a lookalike is one of its files.
// Each is in the audit trail, without the paths.

// stillOpenWithPaths is withPaths for a change that a closed case cannot take.
func (s *service) stillOpenWithPaths(ctx context.Context, reference string) (*api.Case, error) {
	c, err := s.withPaths(ctx, reference)
	if err == nil && c.Closed != 0 {
		err = errClosed(reference)
	}
	return c, vault.NoEffect(err)
}

func (s *service) addPaths(ctx context.Context, request *requests.Request, change *api.CaseChange, by string) (*api.Case, error) {
	c, err := s.stillOpenWithPaths(ctx, change.Reference)
	if err != nil {
		return nil, err
	}
	if _, err := checkPaths(slices.Concat(c.Paths, change.Paths)); err != nil {
		return nil, err
	}
	opening := &api.Opening{Nonce: escrow.KeyOf(string(request.Ticket.Request))}
	if opening.SealedPaths, err = s.seal(sealsPaths, &api.Case{Paths: change.Paths}); err != nil {
		return nil, err
	}
	request.Events = []*catalog.Event{{Action: "case include", By: by, Detail: c.Reference}}
	return s.logAtBoth(ctx, &Command{Case: &api.Case{Reference: c.Reference}, Opening: opening, Request: request})
}

// rule adds a backup's lookalikes to the case's names, as its own or as ruled out.
func (s *service) rule(ctx context.Context, request *requests.Request, change *api.CaseChange, by string) (*api.Case, error) {
	ruling := change.Ruling
	c, err := s.stillOpenWithPaths(ctx, change.Reference)
	if err != nil {
		return nil, err
	}
	if err := checkRuling(c, ruling); err != nil {
		return nil, err
	}
	var links []*api.Link
	for _, path := range ruling.Paths {
		links = append(links, &api.Link{Path: path, Source: ruling.Source, Origin: ruling.Backup, BackupCreated: ruling.Created, RuledOut: !ruling.Include})
	}
	if err := checkLinks(slices.Concat(c.Links, without(links, c.Links))); err != nil {
		return nil, err
	}
	names, err := s.sealNames(&api.Case{Links: links})
	if err != nil {
		return nil, err
	}
	event := &catalog.Event{Action: "case include", By: by, Backup: ruling.Backup, Source: ruling.Source, Detail: c.Reference}
	if !ruling.Include {
		event.Action, event.Detail = "case rule-out", c.Reference+": "+ruling.Reason
	}
	request.Events = []*catalog.Event{event}
	ruled := &api.Case{Reference: c.Reference, SealedNames: []*api.SealedNames{names}}
	c, err = s.logAtBoth(ctx, &Command{Case: ruled, Request: request})
	if err == nil && c.Closed != 0 {
		return nil, errClosed(c.Reference)
	}
	return c, err
}

func checkRuling(c *api.Case, ruling *api.Ruling) error {
	if _, err := checkPaths(ruling.Paths); err != nil {
		return err
	}
	if _, err := vault.ID16[vault.BackupID](ruling.Backup); err != nil {
		return err
	}
	switch {
	case ruling.Source == "" || !policy.Matches(c.Sources, ruling.Source):
		return vault.Errorf(vault.Invalid, "case %q does not cover the source %q", c.Reference, ruling.Source)
	case ruling.Created == 0:
		return vault.Errorf(vault.Invalid, "the ruling lacks its backup's date")
	case ruling.Include:
		return nil
	}
	return catalog.CheckReason(ruling.Reason)
}
