package cases

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// stillOpen returns the open cases that cover a source, or with no source all of them. Their paths stay sealed.
func (s *service) stillOpen(ctx context.Context, _ *vault.Identity, request *api.ListRequest) (*api.CasesReply, error) {
	if err := s.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	state, release := s.Log.Snapshot()
	defer release()
	reply := new(api.CasesReply)
	for _, raw := range rsm.ScanPrefix(state, caseKey("")) {
		c, err := decode(raw)
		if err != nil {
			return nil, err
		}
		if c.Closed == 0 && (request.Source == "" || policy.Matches(c.Sources, request.Source)) {
			reply.Cases = append(reply.Cases, c)
		}
	}
	return reply, nil
}

// visible returns a backup of this cell, if the caller has one of the roles or is its source.
func (s *service) visible(ctx context.Context, from *vault.Identity, rawID []byte, roles vault.Roles) (*catalog.Backup, error) {
	id, err := vault.ID16[vault.BackupID](rawID)
	if err != nil {
		return nil, err
	}
	b, err := s.Twin.Backup(ctx, id)
	if err == nil && !from.Has(roles) && !from.Owns(b.Source) {
		return nil, vault.Errorf(vault.Denied, "backup %s belongs to another source", id)
	}
	return b, err
}

// casesIn needs only this site, as the restore that asks does.
func (s *service) casesIn(ctx context.Context, from *vault.Identity, request *api.CasesInRequest) (*api.CasesInReply, error) {
	b, err := s.visible(ctx, from, request.Backup, vault.RoleRestore)
	if err != nil {
		return nil, err
	}
	reply := new(api.CasesInReply)
	open, err := stillOpenCall.Call(ctx, s.Peers.Cell(s.Peers.Self().SiteID(), 0), &api.ListRequest{Source: b.Source})
	if err != nil || len(open.Cases) == 0 {
		return reply, err
	}
	manifest, reader, err := s.read(ctx, b)
	if err != nil {
		return nil, err
	}
	o, selected := manifest.Origin(), []string{""}
	if len(request.Paths) > 0 {
		selected = nil
	}
	for _, path := range request.Paths {
		if place, possible := o.Place(string(path)); possible {
			selected = append(selected, place)
		}
	}
	for _, c := range open.Cases {
		if err := s.unsealPaths(c); err != nil {
			return nil, err
		}
		in, err := checkScope(c.Paths, c.Links)
		if err != nil {
			return nil, err
		}
		held, err := in.heldIn(reader, o)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(held, func(place string) bool { return overlaps(place, selected) }) {
			reply.References = append(reply.References, c.Reference)
		}
	}
	return reply, nil
}

func overlaps(path string, others []string) bool {
	return slices.ContainsFunc(others, func(other string) bool { return tree.Within(path, other) || tree.Within(other, path) })
}
