package cases

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/receipt"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// exportSkew is how far the date of an export may be from the one that a signer takes it for.
const exportSkew = time.Hour

var signCall = wire.NewMethod[api.CaseExport, api.Signature]("cases.sign", vault.RoleNode, wire.NeedsLeader)

// export has each site sign a case as its own log holds it.
func (s *service) export(ctx context.Context, _ *vault.Identity, request *api.ExportRequest) (_ *api.CaseExport, err error) {
	e, here := &api.CaseExport{Erased: request.Erased}, s.Peers.Self().SiteID()
	if e.Date, err = s.Twin.Today(ctx); err != nil {
		return nil, err
	}
	if e.Case, err = s.exported(ctx, request.Reference, e.Erased); err != nil {
		return nil, err
	}
	signatures := make([]*api.Signature, vault.Sites)
	if signatures[here], err = receipt.SignExport(s.Credential, e); err != nil {
		return nil, err
	}
	if signatures[here.Other()], err = signCall.Call(ctx, site.Twin(s.Peers), e); err != nil {
		return nil, vault.Rekind(vault.Unavailable, fmt.Errorf("the other site has not signed the export: %w", err))
	}
	e.Signatures = signatures
	return e, nil
}

func (s *service) sign(ctx context.Context, _ *vault.Identity, e *api.CaseExport) (*api.Signature, error) {
	today, err := s.Twin.Today(ctx)
	if err != nil {
		return nil, err
	}
	own, err := s.exported(ctx, e.Case.GetReference(), e.Erased)
	if err != nil {
		return nil, err
	}
	if !proto.Equal(own, e.Case) || max(today-e.Date, e.Date-today) > exportSkew.Milliseconds() {
		return nil, vault.Errorf(vault.Unavailable, "the sites do not agree on case %q or on the date yet", own.Reference)
	}
	return receipt.SignExport(s.Credential, e)
}

// exported returns what an export says of a case, which must have all the backups.
func (s *service) exported(ctx context.Context, reference string, backups [][]byte) (c *api.Case, err error) {
	if err := s.Log.Barrier(ctx); err != nil {
		return nil, vault.NoEffect(err)
	}
	state, release := s.Log.Snapshot()
	defer release()
	if c, err = get(state, reference); err != nil {
		return nil, err
	}
	for _, id := range backups {
		if !hasBackup(state, reference, id) {
			return nil, vault.Errorf(vault.Invalid, "an export names a backup that is not part of case %q", reference)
		}
	}
	return &api.Case{
		Reference: c.Reference, Sources: c.Sources, OpenedBy: c.OpenedBy,
		Received: c.Received, Deadline: c.Deadline, Closed: c.Closed, RetainedUntil: c.RetainedUntil,
	}, nil
}

func hasBackup(r rsm.Reader, reference string, id []byte) bool {
	return r.Get(append(backupsPrefix(reference), id...)) != nil
}
