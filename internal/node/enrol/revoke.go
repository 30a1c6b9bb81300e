package enrol

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/retry"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const (
	spreadPatience = 10 * time.Second
	// maxRevoked bounds the map, which must fit in one command of the log.
	maxRevoked = 20_000
	// revocationMargin covers a renewal by a node that had not yet heard of the revocation.
	revocationMargin = 30 * 24 * time.Hour
)

// Admit refuses the calls of a credential that is revoked, or expired by the cluster's date.
func (s *Service) Admit(from *vault.Identity, _ string) error {
	if from.Has(vault.RoleNode) {
		return nil
	}
	state := s.config.Peers.Map().GetCredentials()
	if _, revoked := findRevocation(state.GetRevoked(), from.Serial); revoked {
		return vault.Errorf(vault.Denied, "the credential for %q has been revoked", from.Name)
	}
	if from.Expires != 0 && from.Expires < state.GetDate() {
		return vault.Errorf(vault.Denied, "the credential for %q has expired: enrol again", from.Name)
	}
	return nil
}

func findRevocation(revoked []*site.Revocation, serial string) (int, bool) {
	return slices.BinarySearchFunc(revoked, serial, func(r *site.Revocation, serial string) int { return strings.Compare(r.Serial, serial) })
}

func (s *Service) revoke(ctx context.Context, from *vault.Identity, request *api.RevokeRequest) (*api.CredentialList, error) {
	records, err := s.matching(ctx, request.Match)
	if err != nil {
		return nil, err
	}
	// One that was made from the secrets file has no record, and no known end.
	if len(records) == 0 {
		if !pki.IsSerial(request.Match) {
			return nil, vault.Errorf(vault.NotFound, "no credential has the name or serial %q", request.Match)
		}
		records = []*api.Credential{{Serial: request.Match}}
	}
	for _, record := range records {
		if record.Serial == from.Serial {
			return nil, vault.Errorf(vault.Invalid, "a credential cannot revoke itself: use another administrator's")
		}
		record.Revoked, record.PublicKey = true, nil
	}
	changed, err := s.config.UpdateMap(ctx, func(m *site.Map) error { return addRevocations(m, records) })
	if err != nil {
		return nil, err
	}
	s.awaitSpread(ctx, changed.Version)
	for batch := range slices.Chunk(records, api.MaxCredentialBatch) {
		if err == nil {
			err = s.log(ctx, batch...)
		}
	}
	if err == nil {
		err = s.auditAll(ctx, from, "credential-revoke", records)
	}
	if err != nil {
		return nil, vault.Errorf(vault.Unknown, "the revocation is in force, and not yet recorded: %v", err)
	}
	return &api.CredentialList{Credentials: records}, nil
}

// awaitSpread gives every node that answers time to take up a map. The rest do so as they catch up.
func (s *Service) awaitSpread(ctx context.Context, version uint64) {
	self := s.config.Peers.Node(s.config.Peers.Self().NodeID())
	_ = retry.For(ctx, spreadPatience, func() error {
		reply, _ := api.Status.Call(ctx, self, &api.StatusRequest{Quick: true})
		for report := range reply.Reports() {
			if report.CaughtUp && report.MapVersion < version {
				return vault.Busy
			}
		}
		return nil
	})
}

// matching asks both sites, since a site that was replaced has no older records.
func (s *Service) matching(ctx context.Context, match string) (records []*api.Credential, err error) {
	if match == "" {
		return nil, vault.Errorf(vault.Invalid, "name the credential to revoke")
	}
	for at := range vault.Site(vault.Sites) {
		for page := (&api.ListCredentialsRequest{Match: match}); ; {
			found, err := findRecords.Call(ctx, s.config.Peers.Cell(at, registryCell), page)
			if err != nil {
				return nil, err
			}
			if records, page.After = append(records, found.Credentials...), found.Next; found.Next == "" {
				break
			}
		}
	}
	slices.SortFunc(records, func(a, b *api.Credential) int { return strings.Compare(a.Serial, b.Serial) })
	return slices.CompactFunc(records, func(a, b *api.Credential) bool { return a.Serial == b.Serial }), nil
}

func addRevocations(m *site.Map, records []*api.Credential) error {
	if m.Credentials == nil {
		m.Credentials = new(site.Credentials)
	}
	state := m.Credentials
	for _, record := range records {
		revocation := &site.Revocation{Serial: record.Serial}
		if record.Created != 0 {
			revocation.Until = pki.Expiry(state.Date) + int64(revocationMargin/time.Second)
		}
		if at, present := findRevocation(state.Revoked, record.Serial); !present {
			state.Revoked = slices.Insert(state.Revoked, at, revocation)
		}
	}
	if len(state.Revoked) > maxRevoked {
		return vault.Errorf(vault.Full, "the cluster already holds its limit of %d revocations that have not expired", maxRevoked)
	}
	return nil
}
