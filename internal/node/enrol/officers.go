package enrol

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// The number of officers switches the approvals on, so no old disk may lower it (R29). Each officer's name is a keyed record,
// which both sites' marks cover and every node keeps, before her certificate leaves the cluster.

// officersGap spaces a leader's looks for officers who have no such record.
const officersGap = 5 * time.Second

var markOfficersCall = wire.NewMethod[api.Empty, api.Empty]("enrol.mark-officers", vault.RoleNode, wire.NeedsTwin)

func (s *Service) guardLevel() bool { return s.config.Peers.Map().Level() >= vault.GuardLevel }

// confirmOfficers returns once those among some credentials, which both registries have, are safe against old disks.
func (s *Service) confirmOfficers(ctx context.Context, credentials ...*api.Credential) error {
	if !s.guardLevel() || !slices.ContainsFunc(credentials, isOfficer) {
		return nil
	}
	if _, err := markOfficersCall.Call(ctx, s.config.Peers.Cell(decidingSite, registryCell), new(api.Empty)); err != nil {
		return vault.Errorf(vault.Unknown, "the officer is recorded, and not yet safe against old disks: repeat the command: %v", err.Error())
	}
	return nil
}

func (s *Service) serveMarkOfficers(ctx context.Context, _ *vault.Identity, _ *api.Empty) (*api.Empty, error) {
	if err := s.config.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	if err := s.recordOfficers(ctx); err != nil {
		return nil, err
	}
	return new(api.Empty), s.config.Mark(ctx) // an earlier try may have made the records, and failed at the marks
}

// recordOfficers gives a keyed record to each officer in this node's registry who has none.
func (s *Service) recordOfficers(ctx context.Context) error {
	s.recording.Lock()
	defer s.recording.Unlock()
	state, release := s.config.Log.Snapshot()
	names := slices.DeleteFunc(s.people.Officers(state), func(name string) bool {
		return records.Get(state, record.Officer, []byte(name)).Exists()
	})
	release()
	if len(names) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	request := requests.Own()
	return s.config.Records.Change(ctx, request, func(tx *records.Tx) error {
		request.Events = nil
		for _, name := range names {
			if !tx.Get(record.Officer, []byte(name)).Exists() {
				tx.Put(record.Officer, []byte(name), []byte{formatVersion})
				event := &catalog.Event{Action: "officer", By: "guard", Detail: fmt.Sprintf("%q counts as an officer from now on", name)}
				request.Events = append(request.Events, event)
			}
		}
		return nil
	})
}

// watchOfficers is the job of the first site's leader. It records those whom no call has, as after an upgrade or an outage.
func (s *Service) watchOfficers(ctx context.Context, _ uint64) {
	for pace.Sleep(ctx, officersGap) {
		if !s.guardLevel() || s.recordOfficers(ctx) == nil {
			s.toRecord.Wait(ctx)
		}
	}
}

// recordedOfficers returns the names that have keyed records in a log, or in a node's copy.
func recordedOfficers(state rsm.Reader) (names []string) {
	for r := range records.List(state, record.Officer, nil) {
		if r.Exists() && !isMadeUpName(string(r.Key)) {
			names = append(names, string(r.Key))
		}
	}
	return names
}
