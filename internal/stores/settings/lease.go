package settings

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A node that stood still, or was cut off, may have missed a revocation. So it judges clients by its map only for a
// short while after most of its cell's voters have shown it theirs. Spread waits that long for a node that it cannot reach.

const (
	// leaseLife is that while, and leaseWait outlasts it on a clock that a time service is slewing.
	leaseLife = time.Second
	leaseWait = leaseLife + leaseLife/4
)

var freshMethod = wire.NewMethod[FetchRequest, FetchReply]("settings.fresh", vault.RoleNode, wire.Ordinary)

var leaseLimits = batch.Limits{InFlight: 2, BatchWeight: 1 << 20, QueueWeight: 1 << 20}

type lease struct {
	renewals *batch.Batcher[struct{}, struct{}]
	began    atomic.Pointer[time.Time] // when the voters were last asked, with success
}

// Fresh returns once this node's map has every change that was spread before the call. It needs no leader, and in a catalog cell no cell 0.
func (s *Service) Fresh(ctx context.Context) error {
	// Only the date counts the time for which a machine was suspended.
	if began := s.lease.began.Load(); began != nil && max(time.Since(*began), time.Since(began.Round(0))) < leaseLife {
		return nil
	}
	_, err := s.lease.renewals.Do(ctx, struct{}{}, 1)
	return vault.NoEffect(err)
}

func (s *Service) renewLease(waiting []struct{}) ([]struct{}, error) {
	if s.Map().Cells[s.config.Peers.Self().Cell].Joining {
		return waiting, s.borrowLease()
	}
	began, voters := time.Now(), s.config.Log.Voters()
	answers := make(chan error, len(voters))
	for _, id := range voters {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), site.CallTimeout)
			defer cancel()
			answers <- s.ask(ctx, fetchMethod, s.config.Peers.Node(id))
		}()
	}
	for needed, pending := len(voters)/2+1, len(voters); needed <= pending; pending-- {
		if <-answers != nil {
			continue
		}
		if needed--; needed == 0 {
			s.lease.began.Store(&began)
			return waiting, nil
		}
	}
	return nil, vault.Errorf(vault.Unavailable, "%s cannot reach most of its cell, and so cannot tell which credentials have been revoked", s.config.Peers.Self().Name)
}

// borrowLease stands in for a lease in a cell that is no catalog cell, for which Spread does not wait.
func (s *Service) borrowLease() (err error) {
	self := s.config.Peers.Self()
	for _, at := range []vault.Site{self.SiteID(), self.SiteID().Other()} {
		ctx, cancel := context.WithTimeout(context.Background(), site.ElectionPatience)
		err = s.ask(ctx, freshMethod, s.config.Peers.Cell(at, 0))
		if cancel(); err == nil {
			return nil
		}
	}
	return vault.Errorf(vault.Unavailable, "%s cannot reach a cell 0, and so cannot tell which credentials have been revoked: %v", self.Name, err.Error())
}

func (s *Service) serveFresh(ctx context.Context, from *vault.Identity, request *FetchRequest) (*FetchReply, error) {
	if err := s.Fresh(ctx); err != nil {
		return nil, err
	}
	return s.serveFetch(ctx, from, request)
}
