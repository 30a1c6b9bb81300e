package rebuild

import (
	"context"
	"fmt"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A comparison gives a cell all that its twin has, and gives the twin nothing. A twin that runs on finds what it lacks
// only at its next look (ahead.go). Until then some backups may be at one site, so the cluster is not healthy (R16).

// askRest keeps the searches of a twin that goes on lacking records to a small share of its time.
const askRest = 10

var missedCall = wire.NewMethod[Nothing, Missed]("rebuild.missed", vault.RoleNode, wire.Ordinary)

// doubtTwin ends a comparison. Nodes of an earlier release cannot be asked what they lack.
func (s *Service) doubtTwin() {
	if s.Peers.Map().Level() >= vault.ProofLevel {
		s.twinLacks.Store(new("Its cell has started, and its twin may lack some of its records."))
	}
}

func (s *Service) serveMissed(ctx context.Context, _ *vault.Identity, _ *Nothing) (*Missed, error) {
	missed, err := s.findMissed(ctx)
	if err != nil {
		return nil, vault.Rekind(vault.Unavailable, err)
	}
	return &Missed{Records: uint64(missed.count), Example: missed.last}, nil
}

// awaitTwin returns true once the twin lacks none of this cell's records, and false if ctx ends first.
func (s *Service) awaitTwin(ctx context.Context) bool {
	for pause := firstPause; ; pause = min(2*pause, watchGap) {
		began, rest := time.Now(), pause
		reply, err := callAtLength(ctx, missedCall, s.twin(), &Nothing{})
		if err == nil && reply.Records == 0 {
			return true
		}
		if err == nil {
			const problem = "Its twin lacks %d of its cell's records, such as %s."
			s.twinLacks.Store(new(fmt.Sprintf(problem, reply.Records, reply.Example)))
			rest = max(pause, askRest*time.Since(began))
		}
		if !pace.Sleep(ctx, rest) {
			return false
		}
	}
}
