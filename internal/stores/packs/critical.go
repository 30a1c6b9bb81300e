package packs

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/retry"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	// holdFor is how long other restores stand still after a sign of a critical one. It covers
	// that one's time between calls, and spares it the others' work on the nodes and the network.
	holdFor = 80 * time.Millisecond
	// noticeGap is the least time between a node's notices to its cell.
	noticeGap = holdFor / 4
	// Others stand still for longestHold at a stretch, and then for one part in holdShare of the
	// time: a critical restore may be long, and too slow to use what they leave it.
	longestHold = 5 * time.Second
	holdShare   = 4
)

var holdMethod = wire.NewMethod[Notice, Notice]("packs.hold", vault.RoleNode, wire.Ordinary)

// ExpectCritical holds other restores back for a moment, on all nodes of the cell: they share its disks.
func (s *Service) ExpectCritical() {
	s.gate.hold()
	s.notices.Do(func() {
		for _, node := range s.config.Peers.Members() {
			if to := s.config.Peers.Node(node.NodeID()); node.Id != s.self.Id && !wire.Down(to) {
				go func() { _, _ = holdMethod.Call(s.life, to, &Notice{}) }() // a lost notice costs only speed
			}
		}
	})
}

// GiveWay waits out the hold that is in force, which is holdFor at most.
func (s *Service) GiveWay(ctx context.Context) {
	s.gate.mu.Lock()
	left := time.Until(s.gate.heldUntil)
	s.gate.mu.Unlock()
	if left > 0 {
		retry.Sleep(ctx, left)
	}
}

func (s *Service) serveHold(context.Context, *vault.Identity, *Notice) (*Notice, error) {
	s.gate.hold()
	return &Notice{}, nil
}

// hold stops reads of priority Restore until holdFor from now, if their share of the time allows.
func (g *gate) hold() {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	added := holdFor - max(g.heldUntil.Sub(now), 0)
	// Each moment of holding is paid off in holdShare moments.
	debt := max(g.holdsPaid.Sub(now), 0) + holdShare*added
	if debt > (holdShare-1)*longestHold {
		return
	}
	g.heldUntil, g.holdsPaid = now.Add(holdFor), now.Add(debt)
	if g.release != nil {
		g.release.Reset(holdFor)
		return
	}
	g.release = time.AfterFunc(holdFor, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.admit()
	})
}

// held reports whether a priority must stand still. The caller holds mu.
func (g *gate) held(priority Priority) bool {
	return priority == Restore && time.Now().Before(g.heldUntil)
}
