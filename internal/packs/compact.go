package packs

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/packdir"
	"github.com/lockvault/lockvault/internal/refset"
	"github.com/lockvault/lockvault/internal/retry"
	"github.com/lockvault/lockvault/internal/shard"
	"github.com/lockvault/lockvault/internal/vault"
	"github.com/lockvault/lockvault/internal/wire"
)

const (
	// compactPause parts routine rounds, and compactIdle is the longest wait between two.
	compactPause = 10 * time.Second
	compactIdle  = 10 * time.Minute
	// restFactor keeps a routine scan of the directory to a small share of one core.
	restFactor = 30
	// orphanAge is how long a shard may wait for its place before its writer is made to start again.
	orphanAge = 5 * time.Second
)

var compactMethod = wire.NewMethod[CompactRequest, CompactReply]("packs.compact", vault.RoleNode)

// Compact returns once this cell, at this site, has dropped the index entries and the bytes of
// all slots reclaimed so far. A node that is down drops its part when it returns.
func (s *Service) Compact(ctx context.Context) error {
	if err := s.config.Log.Barrier(ctx); err != nil {
		return err
	}
	// Space comes back even while some packs cannot be trimmed.
	trimErr := s.trim(ctx)
	request := &CompactRequest{Applied: s.config.Log.Applied()}
	var all errgroup.Group
	for _, node := range s.config.Peers.Members() {
		all.Go(func() error {
			return retry.For(ctx, 2*readPatience, func() error {
				if !s.config.Peers.Alive(node.NodeID()) {
					return nil
				}
				_, err := compactMethod.Call(ctx, s.config.Peers.Node(node.NodeID()), request)
				if err != nil && s.config.Peers.Alive(node.NodeID()) {
					return vault.Errorf(vault.Unavailable, "compacting on %s: %v", node.Name, err)
				}
				return nil
			})
		})
	}
	return errors.Join(trimErr, all.Wait())
}

func (s *Service) serveCompact(ctx context.Context, _ *vault.Identity, request *CompactRequest) (*CompactReply, error) {
	if err := s.config.Log.WaitApplied(ctx, request.Applied); err != nil {
		return nil, err
	}
	_, err := s.compactDisk(ctx, true)
	return &CompactReply{}, err
}

// keepCompact is thorough at the start, for what was erased while the node was away, when the
// disk is full, and well before the deadline.
func (s *Service) keepCompact(ctx context.Context) {
	for first := true; ; first = false {
		// Cleanup's cycles may have used half of the deadline already.
		due := time.Duration(s.config.Peers.Map().Settings.GetCompactionDeadline()) / 4
		age := s.dead.age()
		scan, err := s.compactDisk(ctx, first && age == 0 || age > due || s.store.Space().Free <= 0)
		s.warn(ctx, "compaction failed", err)
		if !s.trimmed.wait(ctx, min(compactIdle, due/4)) || !retry.Sleep(ctx, max(min(compactPause, due/4), restFactor*scan, time.Second)) {
			return
		}
	}
}

// compactDisk drops from this node what the log says is dead, and tells how long finding it took.
func (s *Service) compactDisk(ctx context.Context, thorough bool) (scan time.Duration, err error) {
	start := time.Now()
	keep, orphans, strays := s.findDead()
	scan = time.Since(start)
	if len(strays) > 0 {
		fence := &packdir.Fence{}
		for _, h := range strays {
			fence.Before = max(fence.Before, h.Begun+1)
		}
		if _, err = (&packdir.Command{Fence: fence}).Propose(ctx, s.config.Log); err == nil {
			keep, orphans, _ = s.findDead() // a stray may have got its place just before
		}
	}
	s.store.Remove(orphans)
	clean, rewriteErr := s.store.Rewrite(ctx, keep, thorough)
	return scan, errors.Join(err, rewriteErr, s.dead.note(clean))
}

// findDead returns what stays of the shards that hold trimmed slots, the shards that can never have a
// place, and those that have waited too long for one.
func (s *Service) findDead() (keep map[shard.Key]refset.Slots, orphans, strays []shard.Held) {
	held, keep := s.held(), map[shard.Key]refset.Slots{}
	if len(held) == 0 {
		return nil, nil, nil
	}
	state, release := s.config.Log.Snapshot()
	defer release()
	for p := range packdir.All(state) {
		for index, node := range p.Stripe.Nodes {
			key := shard.Key{Pack: p.PackID(), Index: uint8(index)}
			switch h, here := held[key]; {
			case !here:
			case node == s.self.Id:
				if slots := p.AllSlots().AndNot(p.TrimmedSlots()); slots.Len() < h.Slots {
					keep[key] = slots
				}
				delete(held, key)
			case h.Begun < p.Stripe.Begun: // it lost to a spare, or its shard has moved since
				orphans = append(orphans, h)
				delete(held, key)
			}
		}
	}
	fence := packdir.FencedBefore(state)
	for _, h := range held {
		if h.Begun < fence {
			orphans = append(orphans, h)
		} else if h.Age >= orphanAge {
			strays = append(strays, h)
		}
	}
	return keep, orphans, strays
}

func (s *Service) held() map[shard.Key]shard.Held {
	list := s.store.List()
	held := make(map[shard.Key]shard.Held, len(list))
	for _, h := range list {
		held[h.Key] = h
	}
	return held
}
