package cases

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// No log knows of a backup that is in its small try, or between two tries, so a closing cannot wait for it. It turns
// the try away instead. A client that starts again asks whether that is why, and then gives up: it would read the files anew.

// announceClosing records at both sites that a closing was asked for, and lets the quick backups that were running end.
func (s *service) announceClosing(ctx context.Context, reference string, today int64) error {
	if _, err := s.merge(ctx, nil, &api.Case{Reference: reference, Closing: today}); err != nil {
		return vault.NoEffect(err)
	}
	if !pace.Sleep(ctx, api.ClosingGrace+api.ClosingsPatience) {
		return vault.Errorf(vault.Unavailable, "case %q stays open: %v", reference, context.Cause(ctx))
	}
	return nil
}

func (s *service) checkClosings(ctx context.Context, from *vault.Identity, request *api.ClosingsRequest) (*api.Empty, error) {
	if !from.Owns(request.Source) {
		return nil, vault.Errorf(vault.Denied, "the credential %q is not that of source %q", from.Name, request.Source)
	}
	date := s.Twin.Today
	if s.Twin.TwinAway(ctx) { // a backup that is to be parked asks too
		date = s.Twin.TodayAlone
	}
	today, err := date(ctx)
	if err == nil {
		err = s.Log.Barrier(ctx)
	}
	if err != nil {
		return nil, vault.NoEffect(err)
	}
	began := today - time.Duration(request.Age).Milliseconds() - time.Duration(s.Peers.Map().Settings.MaxSkew).Milliseconds()
	state, release := s.Log.Snapshot()
	defer release()
	for _, raw := range rsm.ScanPrefix(state, caseKey("")) {
		c, err := decode(raw)
		if err != nil {
			return nil, err
		}
		if c.Closing != 0 && c.Closing >= began && policy.Matches(c.Sources, request.Source) {
			return nil, vault.Errorf(vault.Stale, "an erasure request that covers %q was being closed while this backup ran, so none was made: back up again", request.Source)
		}
	}
	return new(api.Empty), nil
}
