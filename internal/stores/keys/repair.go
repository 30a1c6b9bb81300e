package keys

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const (
	// repairsAtOnce bounds the keys that are each opened or repaired by themselves.
	repairsAtOnce = 512
	// repairStep is how many keys are repaired together, between rests, on a node that is busy with backups. An idle one takes idleRepairStep.
	repairStep     = 512
	idleRepairStep = 4 * repairStep
	// repairRun is how many neighbouring keys are repaired before any others.
	repairRun = 16 * repairStep
	// leastStepTime is what a step counts for, however quick: its work falls on the whole cell.
	leastStepTime = 100 * time.Millisecond
	repairPause   = time.Second
	rewriteTime   = 3 * callTimeout
)

// repairOwn rewrites the keys of which this node has lost its shard.
func (s *Service) repairOwn(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.lacking.wake:
		}
		s.ownRepairs.Store(int64(s.lacking.add()))
		runs, anyFailed := s.beginMending(), false
		// At random, so that two nodes which lack the same keys seldom meet at one.
		for _, at := range rand.Perm(len(runs)) {
			failed := s.repairAll(ctx, runs[at], func(b *catalog.Backup) bool { return s.lacks(b) && !s.isLost(b.ID()) })
			s.lacking.add(failed...)
			s.ownRepairs.Add(int64(len(failed) - len(runs[at])))
			s.noteMended(at)
			anyFailed = anyFailed || len(failed) > 0
		}
		s.ownRepairs.Store(0)
		if anyFailed {
			// At random, since another node may be repairing the same keys.
			pace.Sleep(ctx, rand.N(repairPause))
		}
	}
}

// beginMending takes the keys that this node lacks, in runs of neighbouring IDs, whose records lie together on every replica's disk.
func (s *Service) beginMending() [][]vault.BackupID {
	s.lacking.mu.Lock()
	defer s.lacking.mu.Unlock()
	runs := slices.Collect(slices.Chunk(slices.SortedFunc(maps.Keys(s.lacking.ids), compareIDs), repairRun))
	s.lacking.ids, s.mending = map[vault.BackupID]uint64{}, slices.Clone(runs)
	return runs
}

func (s *Service) noteMended(run int) {
	s.lacking.mu.Lock()
	defer s.lacking.mu.Unlock()
	s.mending[run] = nil
}

// repairAll rewrites the keys that still need it, and returns those that failed and are not lost.
func (s *Service) repairAll(ctx context.Context, ids []vault.BackupID, needed func(*catalog.Backup) bool) (failed []vault.BackupID) {
	var firstErr error
	for len(ids) > 0 {
		count := min(idleRepairStep, len(ids))
		if s.clients.Busy() && !s.urgent() {
			count = min(repairStep, count)
		}
		began, step := time.Now(), s.backupsThat(needed, ids[:count])
		for i, err := range s.rewriteAll(ctx, step) {
			if id := step[i].ID(); err != nil && !s.isLost(id) {
				failed, firstErr = append(failed, id), cmp.Or(firstErr, err)
			}
		}
		// A rewrite costs about as much as a small backup, and a node holds shards of most keys.
		if ids = ids[count:]; len(ids) > 0 && !s.urgent() {
			s.clients.Rest(ctx, max(time.Since(began), leastStepTime))
		}
	}
	if firstErr != nil && ctx.Err() == nil {
		s.Logger.Warn("some keys could not be repaired yet", "keys", len(failed), "error", firstErr)
	}
	return failed
}

// backupsThat returns the records of some of the kept backups among these.
func (s *Service) backupsThat(needed func(*catalog.Backup) bool, ids []vault.BackupID) (backups []*catalog.Backup) {
	state, release := s.Log.Snapshot()
	defer release()
	for id, r := range catalog.InTurn(state, ids) {
		if b := catalog.Kept(r, id); b != nil && needed(b) {
			backups = append(backups, b)
		}
	}
	return backups
}

// urgent reports whether some keys may have no shard to spare at this site.
func (s *Service) urgent() bool {
	anyDead := slices.ContainsFunc(s.Peers.Members(), func(n *site.Node) bool { return !n.Leaving && !s.Peers.Alive(n.NodeID()) })
	return anyDead && s.ownRepairs.Load() > 0 || s.strandedKeys.Load() > 0 && s.worstMissing.Load() >= vault.KeyParityShards
}
