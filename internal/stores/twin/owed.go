package twin

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// An erasure first sets any lock that a policy owes (R20), so nobody may be shown such a backup as unlocked. A listing
// has the lock set too, since a date that it shows must never go back. A search only tells what an erasure would meet.

var (
	lockOwedCall         = wire.NewMethod[api.ListRequest, api.Empty]("twin.lock-owed", vault.RoleNode, wire.NeedsLeader)
	lockOwedAsLeaderCall = wire.NewMethod[api.ListRequest, api.Empty]("twin.lock-owed-as-leader", vault.RoleNode, wire.NeedsLeader)
)

// OwedLocks returns what gives the end of the lock that a policy has yet to set on a backup, or 0. It plans each source once.
func (s *Service) OwedLocks(r rsm.Reader) func(*catalog.Backup) int64 {
	set := s.config.Peers.Map().Policies
	planned, owed := map[string]bool{}, map[vault.BackupID]int64{}
	return func(b *catalog.Backup) int64 {
		if !planned[b.Source] && set.Locks(b.Source) {
			planned[b.Source] = true
			for _, o := range s.owed(r, b.Source) {
				owed[o.Backup.ID()] = o.Lock.Until
			}
		}
		return owed[b.ID()]
	}
}

// owed returns the orders to lock a source's backups. A twin's countdown may be behind the home's, so it goes by the date too.
func (s *Service) owed(r rsm.Reader, source string) (locks []catalog.Order) {
	planner, err := s.config.Peers.Map().Policies.Planner()
	if err != nil {
		return nil // then no lock is set, and nothing is erased
	}
	orders, _ := catalog.Orders(r, planner, source)
	for _, o := range orders {
		if o.Lock != nil && (o.Backup.ID().Home() == s.site || o.Lock.Until > s.config.Clock.Now().UnixMilli()) {
			locks = append(locks, o)
		}
	}
	return locks
}

// lockBeforeListing has both homes set what they owe, before a listing's first page. It takes a barrier before and after.
// Where no lock can be set, nothing can be erased either, and the listing goes on.
func (s *Service) lockBeforeListing(ctx context.Context, source string, request *api.ListRequest) error {
	if err := s.config.Log.Barrier(ctx); err != nil || len(request.After) > 0 || request.Newest || request.Erased {
		return err
	}
	id, notWhole := vault.ParseBackupID(request.IdPrefix)
	if notWhole == nil && source == "" {
		source = view(s, func(r rsm.Reader) string { return catalog.GetBackup(r, id).GetSource() })
	}
	if request.IdPrefix != "" && (notWhole != nil || source == "") || !s.mayOwe(source) || !s.twinServes(ctx) {
		return nil
	}
	asked := &api.ListRequest{Source: source}
	_ = both(
		func() error { _, err := s.serveLockOwed(ctx, nil, asked); return err },
		func() error { _, err := lockOwedCall.Call(ctx, s.twin(), asked); return err },
	)
	return s.config.Log.Barrier(ctx)
}

// mayOwe leaves it to the leaders to plan all sources, since they know which have changed.
func (s *Service) mayOwe(source string) bool {
	if !s.config.Peers.Map().Policies.Locks(source) || !s.config.Compared() || wire.Down(s.twin()) {
		return false
	}
	state, release := s.config.Log.Snapshot()
	defer release()
	return source == "" || len(s.owed(state, source)) > 0
}

func (s *Service) twinServes(ctx context.Context) bool {
	if s.InTouch() {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, touchGap)
	defer cancel()
	_, err := touchCall.Call(ctx, s.twin(), new(api.Empty))
	return err == nil
}

func (s *Service) serveLockOwed(ctx context.Context, _ *vault.Identity, request *api.ListRequest) (*api.Empty, error) {
	if shrunk, none := vault.ParseBackupID(request.IdPrefix); none == nil {
		return new(api.Empty), s.markBaselinesForTwin(ctx, shrunk)
	}
	return askLeader(ctx, s, lockOwedAsLeaderCall, request)
}

func (s *Service) serveLockOwedAsLeader(ctx context.Context, _ *vault.Identity, request *api.ListRequest) (*api.Empty, error) {
	if !s.config.Compared() {
		return new(api.Empty), nil
	}
	if err := s.config.LockOwed(ctx, request.Source); err != nil {
		s.config.Logger.Debug("a listing goes without some locks that the policies owe", "error", err)
	}
	return new(api.Empty), nil
}
