package twin

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Each site counts a lock down for itself, and an erasure needs both (R13). So whoever shows a lock as over asks both.

// glancePatience is how long an answer that only informs people waits for the twin.
const glancePatience = 3 * time.Second

var locksCall = wire.NewMethod[api.LocksRequest, api.LocksReply]("twin.locks", vault.RoleNode, wire.NeedsLeader)

func (s *Service) serveLocks(ctx context.Context, _ *vault.Identity, request *api.LocksRequest) (*api.LocksReply, error) {
	reply, err := s.serveLocksHere(ctx, nil, request)
	if err != nil {
		return nil, err
	}
	for i, left := range s.locksAtTwin(ctx, request.Backups...) {
		reply.Left[i] = max(reply.Left[i], left)
	}
	return reply, nil
}

// locksAtTwin returns nil if the twin does not answer. Nothing can be erased then.
func (s *Service) locksAtTwin(ctx context.Context, backups ...[]byte) []int64 {
	if wire.Down(s.twin()) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, glancePatience)
	defer cancel()
	if reply, err := locksCall.Call(ctx, s.twin(), &api.LocksRequest{Backups: backups}); err == nil && len(reply.Left) == len(backups) {
		return reply.Left
	}
	return nil
}

func (s *Service) serveLocksHere(ctx context.Context, _ *vault.Identity, request *api.LocksRequest) (*api.LocksReply, error) {
	if len(request.Backups) > api.MaxLocksAtOnce || slices.ContainsFunc(request.Backups, func(id []byte) bool { return len(id) != len(vault.BackupID{}) }) {
		return nil, vault.Errorf(vault.Invalid, "a question about locks takes up to %d backup IDs", api.MaxLocksAtOnce)
	}
	left, err := s.locksLeft(ctx, &ProbeRequest{Quorum: true}, request.Backups)
	// An erasure logs a tick first, which may end a countdown.
	if slices.ContainsFunc(left, func(n int64) bool { return n > 0 && n <= int64(catalog.MaxTick) }) {
		left, err = s.locksLeft(ctx, &ProbeRequest{Tick: true}, request.Backups)
	}
	return &api.LocksReply{Left: left}, err
}

func (s *Service) locksLeft(ctx context.Context, probe *ProbeRequest, backups [][]byte) ([]int64, error) {
	here, err := s.probe(ctx, probe)
	if err != nil {
		return nil, err
	}
	erasure, left := new(catalog.Intent), make([]int64, len(backups))
	s.stamp(erasure, here, here)
	s.config.Log.View(func(r rsm.Reader) {
		for i, id := range backups {
			left[i] = int64(catalog.LockLeft(r, vault.BackupID(id), erasure.Passed[s.site]))
		}
	})
	return left, nil
}

// OtherDate returns the twin's date, or 0 if it does not answer. It is good only for showing to people.
func (s *Service) OtherDate(ctx context.Context) int64 {
	if wire.Down(s.twin()) {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, glancePatience)
	defer cancel()
	there, _ := s.probeTwin(ctx, new(ProbeRequest))
	return there.GetDate()
}
