package twin

import (
	"context"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A cell that is cut off cannot tell whether it has been replaced, and its successor may have erased backups since (R8).
// So a node's word needs no checking only for a while after the twin, which refuses a replaced node, last answered it.

const (
	touchGap   = time.Second
	inTouchFor = 4 * time.Second
	// A cell without a catalog vouches for no backup. Its nodes call once in quietGaps, only to learn whether they reach the twin.
	quietGaps = 10
)

var touchCall = wire.NewMethod[api.Empty, api.Empty]("twin.touch", vault.RoleNode, wire.NeedsLeader)

// Hail only shows that a node can be reached. Every node answers it.
var Hail = wire.NewMethod[api.Empty, api.Empty]("node.hail", vault.RoleNode, wire.AnyStage)

// touch is when a call to the twin was sent, by the monotonic clock and by the wall clock.
type touch struct{ sent, date time.Time }

// KeepInTouch calls the twin until ctx ends.
func (s *Service) KeepInTouch(ctx context.Context) {
	s.servesFrom.Store(s.config.Log.Applied())
	beginCounting := sync.OnceFunc(s.separation.begin)
	for gap := 0; ctx.Err() == nil; gap++ {
		next := time.After(pace.ToBeat(touchGap))
		if s.hasCatalog() {
			beginCounting()
			if s.callTwin(ctx) && !s.missesCellZero() {
				s.separation.heard()
			}
		} else if gap%quietGaps == 0 {
			s.greetTwin(ctx)
		}
		select {
		case <-ctx.Done():
		case <-next:
		}
	}
}

func (s *Service) hasCatalog() bool {
	return !s.config.Peers.Map().Cells[s.config.Peers.Self().Cell].Joining
}

// callTwin reports whether the twin has answered.
func (s *Service) callTwin(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, inTouchFor)
	defer cancel()
	sent := touch{time.Now(), s.config.Clock.Now()}
	_, err := touchCall.Call(ctx, s.twin(), &api.Empty{})
	s.touchFailed.Store(err != nil)
	if err != nil {
		s.missedTouches.Add(1)
		return false
	}
	s.touched.Store(&sent)
	return true
}

// greetTwin is callTwin without the barrier at the twin, and so proves nothing. The transport remembers its outcome.
func (s *Service) greetTwin(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, inTouchFor)
	defer cancel()
	_, _ = Hail.Call(ctx, s.twin(), &api.Empty{})
}

// serveTouch answers only with the cell's quorum, since a node that is cut off may not know of a replacement.
func (s *Service) serveTouch(ctx context.Context, _ *vault.Identity, _ *api.Empty) (*api.Empty, error) {
	return &api.Empty{}, vault.NoEffect(s.config.Log.Barrier(ctx))
}

// InTouch reports whether the twin has lately taken this node for a member of the cluster.
func (s *Service) InTouch() bool {
	last := s.touched.Load()
	return last != nil && time.Since(last.sent) < inTouchFor
}

// Vouched is InTouch, unless the machine may have been suspended since. Only its wall clock goes on meanwhile.
func (s *Service) Vouched() bool {
	return s.InTouch() && s.config.Clock.Now().Sub(s.touched.Load().date) < inTouchFor
}

// earlierLeasesHeld is how long after this node's start a restore may still rely on a lease that it knows nothing of:
// one of its own cell, or one that a replaced cell gave before it noticed that it was out of touch.
func (s *Service) earlierLeasesHeld() time.Duration {
	if m := s.config.Peers.Map(); int(m.NextNode()) > len(m.Nodes)+1 {
		return touchGap + inTouchFor + leaseHeld
	}
	return leaseHeld
}
