package keys

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
)

// A repair logs a new secret wherever it can store one, which may be on nodes that run on the wrong disks. When the
// right disks come back, those shards are gone. So the log's switch does not close the secret that it replaces. Each
// holder destroys its shard only once it has itself opened the key with the new secret, from four nodes that are not
// in doubt. Whatever disks return, some secret then has four shards, and its wrap is in the log (R14).

const (
	// trustTimeout is how long a node has to say that it is not in doubt.
	trustTimeout = 2 * time.Second
	// A node looks whether the shards that it has retained may go every retainedPause, or retainedRest times as
	// long as one look takes, if that is more.
	retainedPause = 2 * time.Second
	retainedRest  = 50
)

// isTrusted reports whether this node has compared its slots with the log, and is not in doubt.
func (s *Service) isTrusted() bool { return s.audited.Load() && s.Doubt.IsProved() }

// noteAudit takes the outcome of a comparison of all the slots with the log. What a node loses once it has caught up
// is rot, and no sign of another disk.
func (s *Service) noteAudit(anyLacking bool) {
	if anyLacking && (!s.audited.Load() || s.trust() != whole) {
		s.Doubt.NoteLack()
	}
	s.audited.Store(true)
}

// nodeSet is some of a cell's nodes.
type nodeSet map[uint32]bool

// holdEnough reports whether four of a secret's holders are in the set.
func (set nodeSet) holdEnough(holders []uint32) bool {
	count := 0
	for _, node := range holders {
		if set[node] {
			count++
		}
	}
	return count >= vault.KeyDataShards
}

// trustedNodes returns the nodes that say, after the call, that they are not in doubt. One that is silent is in
// doubt, and so is one of release 0.8.0, which cannot tell.
func (s *Service) trustedNodes(ctx context.Context) nodeSet {
	trusted, _ := s.trustPolls.Do(ctx, struct{}{}, 1) // after an error none is
	return trusted
}

func (s *Service) pollTrust(ctx context.Context, askers []struct{}) ([]nodeSet, error) {
	ctx, cancel := context.WithTimeout(ctx, trustTimeout)
	defer cancel()
	var (
		all sync.WaitGroup
		mu  sync.Mutex
	)
	trusted := nodeSet{}
	for _, node := range s.Peers.Members() {
		if !s.Peers.Alive(node.NodeID()) {
			continue
		}
		all.Go(func() {
			if reply, err := fetchCall.Call(ctx, s.Peers.Node(node.NodeID()), new(Blob)); err == nil && reply.Trusted {
				mu.Lock()
				defer mu.Unlock()
				trusted[node.Id] = true
			}
		})
	}
	all.Wait()
	return slices.Repeat([]nodeSet{trusted}, len(askers)), nil
}

// replacedShard is this node's shard of a kept backup's secret, in whose place the log has another.
type replacedShard struct {
	name secretName
	// successor is the wrap that the log names now.
	successor *catalog.Wrap
}

// closable returns those of some shards whose successors open their keys from nodes that are not in doubt.
// It retains the others.
func (s *Service) closable(ctx context.Context, shards []replacedShard) []secretName {
	if len(shards) == 0 {
		return nil
	}
	// A node that is trusted now has been on one disk since it stored its shard of a wrap that was logged before.
	proved, unproved := s.provedBy(ctx, s.trustedNodes(ctx), shards)

	members, leaving := s.members(), s.isAboutToLeave()
	var useless []replacedShard
	for _, shard := range unproved {
		if leaving || s.isBeyondUse(shard.name, members) {
			useless = append(useless, shard)
		} else {
			s.retained.add(shard)
		}
	}
	more, unproved := s.provedBy(ctx, members, useless)
	for _, shard := range unproved {
		s.retained.add(shard)
	}
	return append(proved, more...)
}

// isBeyondUse reports whether too few of a secret's holders are left to open it, whatever disks return. The cell never
// reads a removed node's shards, and no erasure reaches them. So such a secret goes before a fourth holder can leave
// with its shard, and so does every replaced shard of a node that is being dismissed. Any node may prove the successor.
func (s *Service) isBeyondUse(name secretName, members nodeSet) bool {
	holders := earlierWrap(s.wrapIn(s.backup(name.backup)), name.secret).GetNodes()
	return len(holders) > 0 && !members.holdEnough(holders)
}

func (s *Service) members() nodeSet {
	all := nodeSet{}
	for _, node := range s.Peers.Members() {
		all[node.Id] = true
	}
	return all
}

// provedBy sorts some shards by whether their successors open their keys from some nodes.
func (s *Service) provedBy(
	ctx context.Context, nodes nodeSet, shards []replacedShard,
) (proved []secretName, unproved []replacedShard) {
	order := slices.DeleteFunc(s.askingOrder(), func(node vault.NodeID) bool { return !nodes[uint32(node)] })
	for some := range slices.Chunk(shards, idleRepairStep) {
		var tried []replacedShard
		var wanted []wrapOf
		for _, shard := range some {
			if nodes.holdEnough(shard.successor.GetNodes()) {
				tried, wanted = append(tried, shard), append(wanted, wrapOf{shard.name.backup, shard.successor})
			} else {
				unproved = append(unproved, shard)
			}
		}
		for i, got := range s.collectFrom(ctx, order, wanted) {
			if shard := tried[i]; s.opensWith(shard.name.backup, shard.successor, got) {
				proved = append(proved, shard.name)
			} else {
				unproved = append(unproved, shard)
			}
		}
	}
	return proved, unproved
}

// retainsAny reports whether this node retains a shard that matters, and is worth waiting for. That of a lost key is
// not: no successor opens the key, so the shard stays in case a disk comes back.
func (s *Service) retainsAny(matters func(successor *catalog.Wrap, secret uint64) bool) bool {
	state, release := s.Log.Snapshot()
	defer release()
	for name := range s.retained.copied() {
		b := catalog.Kept(state, name.backup)
		if b != nil && !catalog.KeyLost(state, name.backup) && matters(s.wrapIn(b), name.secret) {
			return true
		}
	}
	return false
}

// errRetains is the answer to a leader that is to wait for a retained shard. No fault of a call has its kind.
func (s *Service) errRetains() error {
	return vault.Errorf(vault.Locked, "%s keeps key shards that repair has replaced", s.Peers.Self().Name)
}

func isRetaining(err error) bool { return vault.KindOf(err) == vault.Locked }

func (s *Service) opensWith(id vault.BackupID, wrap *catalog.Wrap, got gathered) bool {
	if got.isShort() {
		return false
	}
	_, err := s.unwrap(id, got.shards, wrap.GetWrapped())
	return err == nil
}

// retained has the replaced shards that this node keeps, each with the holders of its successor.
type retained struct {
	mu     sync.Mutex
	shards map[secretName]catalog.Placement
	added  pace.Bell
}

func (r *retained) add(shard replacedShard) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.shards[shard.name] = catalog.PlacementOf(shard.successor)
	r.added.Ring()
}

func (r *retained) forget(names []secretName) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, name := range names {
		delete(r.shards, name)
	}
}

func (r *retained) count() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.shards)
}

func (r *retained) copied() map[secretName]catalog.Placement {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.shards)
}

// watchRetained has each retained shard examined again once enough of its successor's holders are trusted, or the
// cell's members have changed.
func (s *Service) watchRetained(ctx context.Context) {
	members := s.members()
	for pause := retainedPause; pace.Sleep(ctx, pause); {
		if s.retained.count() == 0 {
			select {
			case <-ctx.Done():
			case <-s.retained.added:
			}
			continue
		}
		trusted := s.trustedNodes(ctx)
		began, before := time.Now(), members
		members = s.members()
		reshaped := !maps.Equal(before, members)
		var gone []secretName
		var due []vault.BackupID
		for name, holders := range s.retained.copied() {
			if !slices.Contains(s.slots.secrets(name.backup), name.secret) {
				gone = append(gone, name)
			} else if reshaped || trusted.holdEnough(holders[:]) {
				due = append(due, name.backup)
			}
		}
		s.retained.forget(gone)
		s.noticed.add(due...)
		pause = max(retainedPause, retainedRest*time.Since(began))
	}
}
