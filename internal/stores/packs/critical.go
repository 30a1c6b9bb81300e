package packs

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	// pauseFor is how long other restores stand still after a sign of a critical one. It covers
	// that one's time between calls, and spares it the others' work on the nodes and the network.
	pauseFor = 80 * time.Millisecond
	// noticeGap is the least time between a node's notices to its cell.
	noticeGap = pauseFor / 4
	// Others stand still for longestPause at a stretch, and then for one part in pauseShare of the
	// time: a critical restore may be long, and too slow to use what they leave it.
	longestPause = 5 * time.Second
	pauseShare   = 4
)

var pauseMethod = wire.NewMethod[Notice, Notice]("packs.pause", vault.RoleNode, wire.Ordinary)

// ExpectCritical pauses other restores for a moment, on all nodes of the cell: they share its disks.
func (s *Service) ExpectCritical() {
	s.gate.pause()
	s.notices.Do(func() {
		for _, node := range s.config.Peers.Members() {
			if to := s.config.Peers.Node(node.NodeID()); node.Id != s.self.Id && !wire.Down(to) {
				go func() { _, _ = pauseMethod.Call(s.life, to, &Notice{}) }() // a lost notice costs only speed
			}
		}
	})
}

// GiveWay waits out the pause that is in force, which is pauseFor at most.
func (s *Service) GiveWay(ctx context.Context) {
	s.gate.mu.Lock()
	left := time.Until(s.gate.pausedUntil)
	s.gate.mu.Unlock()
	if left > 0 {
		pace.Sleep(ctx, left)
	}
}

func (s *Service) servePause(context.Context, *vault.Identity, *Notice) (*Notice, error) {
	s.gate.pause()
	return &Notice{}, nil
}

// pause stops reads of priority Restore until pauseFor from now, if their share of the time allows.
func (g *gate) pause() {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	added := pauseFor - max(g.pausedUntil.Sub(now), 0)
	// Each moment of pause takes the allowance of pauseShare moments.
	used := max(g.allowanceBack.Sub(now), 0) + pauseShare*added
	if used > (pauseShare-1)*longestPause {
		return
	}
	g.pausedUntil, g.allowanceBack = now.Add(pauseFor), now.Add(used)
	if g.release != nil {
		g.release.Reset(pauseFor)
		return
	}
	g.release = time.AfterFunc(pauseFor, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.admit()
	})
}

// paused reports whether a priority must stand still. The caller holds mu.
func (g *gate) paused(priority Priority) bool {
	return priority == Restore && time.Now().Before(g.pausedUntil)
}
