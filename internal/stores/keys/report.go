package keys

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	// lackTimeout is how long a leader waits for a node to say which shards it lacks. One that is silent has its own problem.
	lackTimeout = 500 * time.Millisecond
	// maxLacksListed bounds the keys that a node names in one answer.
	maxLacksListed = 1 << 14
)

const retainedWarning = "key shards that repair has replaced are kept, since too few of the new ones lie on nodes " +
	"that answer and are not in doubt: a rotation waits for that"

var lacksCall = wire.NewMethod[Blob, Blob]("keys.lacks", vault.RoleNode, wire.Ordinary)

// ownLacks returns the first keys of which this node awaits a shard, in order.
func (s *Service) ownLacks() []vault.BackupID {
	s.lacking.mu.Lock()
	mending, waiting := slices.Clone(s.mending), slices.Collect(maps.Keys(s.lacking.ids))
	s.lacking.mu.Unlock()
	slices.SortFunc(waiting, compareIDs)
	state, release := s.Log.Snapshot()
	defer release()
	firstOf := func(runs ...[]vault.BackupID) (ids []vault.BackupID) {
		for _, run := range runs {
			for id, r := range catalog.InTurn(state, run) {
				if len(ids) == maxLacksListed {
					return ids
				}
				if b := s.keysOf(r, id); b != nil && s.lacks(b) {
					ids = append(ids, id)
				}
			}
		}
		return ids
	}
	ids := append(firstOf(mending...), firstOf(waiting)...)
	slices.SortFunc(ids, compareIDs)
	ids = slices.Compact(ids)
	return ids[:min(len(ids), maxLacksListed)]
}

// MayLack reports whether this node awaits a shard of some key.
func (s *Service) MayLack() bool {
	s.lacking.mu.Lock()
	defer s.lacking.mu.Unlock()
	return len(s.lacking.ids) > 0 || slices.ContainsFunc(s.mending, func(run []vault.BackupID) bool { return run != nil })
}

// serveLacks names the first of them, so that nodes which lack the same keys name the same.
func (s *Service) serveLacks(context.Context, *vault.Identity, *Blob) (*Blob, error) {
	reply := new(Blob)
	for _, id := range s.ownLacks() {
		reply.Items = append(reply.Items, id[:]...)
	}
	return reply, nil
}

// askLacks returns, for each key that is named, the nodes that lack their shards of it. heard has the nodes that have named all that they lack.
func (s *Service) askLacks(ctx context.Context, patience time.Duration) (lackers map[vault.BackupID][]uint32, heard []uint32) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var (
		all sync.WaitGroup
		mu  sync.Mutex
	)
	lackers = map[vault.BackupID][]uint32{}
	for _, node := range s.Peers.Members() {
		if !s.Peers.Alive(node.NodeID()) {
			continue
		}
		all.Go(func() {
			reply, err := lacksCall.Call(ctx, s.Peers.Node(node.NodeID()), new(Blob))
			if err != nil {
				return
			}
			ids, err := parseItems(reply, idSize, vault.ID16[vault.BackupID])
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if len(ids) < maxLacksListed {
				heard = append(heard, node.Id)
			}
			for _, id := range ids {
				lackers[id] = append(lackers[id], node.Id)
			}
		})
	}
	all.Wait()
	return lackers, heard
}

func (s *Service) reportRepairs(report *api.NodeReport) {
	if own := max(s.ownRepairs.Load(), int64(s.lacking.add())); own > 0 {
		report.Problems = append(report.Problems, fmt.Sprintf("it has lost its shards of %d backup keys, which are being rewritten", own))
	}
	if s.retained.count() > 0 {
		report.Warnings = append(report.Warnings, retainedWarning)
	}
	if crowded := s.crowdedKeys.Load(); crowded > 0 {
		report.Warnings = append(report.Warnings, site.CrowdedWarning(uint64(crowded), "backup keys"))
	}
	cell := report.Cell
	if cell == nil {
		return
	}
	cell.Crowded = cell.Crowded || s.crowdedKeys.Load() > 0
	worst := 0
	if cell.DegradedKeys = uint64(s.strandedKeys.Load()); cell.DegradedKeys > 0 {
		worst = int(s.worstMissing.Load())
	}
	usable, _ := s.usableNodes()
	lackers, _ := s.askLacks(context.Background(), lackTimeout)
	state, release := s.Log.Snapshot()
	defer release()
	for id, r := range catalog.InTurn(state, slices.SortedFunc(maps.Keys(lackers), compareIDs)) {
		wrap, nodes := s.wrapIn(s.keysOf(r, id)), lackers[id]
		if wrap == nil {
			continue
		}
		if missingFrom(wrap, usable) == 0 {
			cell.DegradedKeys++
		}
		nodes = slices.DeleteFunc(nodes, func(node uint32) bool {
			_, live := usable[node]
			return !live || !slices.Contains(wrap.Nodes, node)
		})
		if !catalog.KeyLost(state, id) {
			worst = max(worst, unreachable(wrap, usable)+len(nodes))
		}
	}
	cell.NoteMissing(uint32(worst))
	if cell.LostKeys = uint64(len(s.lostKeys())); cell.LostKeys > 0 {
		cell.WorstMissingShards = max(cell.WorstMissingShards, vault.CellFailures+1)
	}
}
