package settings

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// A node that stood still, or was cut off, may have missed a revocation. So it judges clients by its map only for a
// short while after most of its cell's voters have shown it theirs. Spread waits that long for a node that it cannot reach.

// leaseLife is that while.
const leaseLife = time.Second

var leaseLimits = batch.Limits{InFlight: 2, BatchWeight: 1 << 20, QueueWeight: 1 << 20}

type lease struct {
	renewals *batch.Batcher[struct{}, struct{}]
	began    atomic.Pointer[time.Time] // when the voters were last asked, with success
}

// Fresh returns once this node's map has every change that was spread before the call. It needs neither a leader nor cell 0.
func (s *Service) Fresh(ctx context.Context) error {
	if began := s.lease.began.Load(); began != nil && time.Since(*began) < leaseLife {
		return nil
	}
	_, err := s.lease.renewals.Do(ctx, struct{}{}, 1)
	return vault.NoEffect(err)
}

func (s *Service) renewLease(waiting []struct{}) ([]struct{}, error) {
	began, voters := time.Now(), s.config.Log.Voters()
	answers := make(chan error, len(voters))
	for _, id := range voters {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), site.CallTimeout)
			defer cancel()
			reply, err := fetchMethod.Call(ctx, s.config.Peers.Node(id), &FetchRequest{Have: s.Map().Version})
			if err == nil {
				err = s.use(reply.Map)
			}
			answers <- err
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
