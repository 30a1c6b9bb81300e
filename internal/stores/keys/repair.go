package keys

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const (
	// repairsAtOnce paces repair, and lets it share batches.
	repairsAtOnce = 512
	// repairStep is how many are begun between rests, on a node that is busy with backups.
	repairStep = 512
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
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(repairsAtOnce)
	began := time.Now()
	for i, id := range ids {
		// A rewrite costs about as much as a small backup, and a node holds shards of most keys.
		if i > 0 && i%repairStep == 0 && !s.urgent() {
			s.clients.Rest(ctx, max(time.Since(began), leastStepTime))
			began = time.Now()
		}
		group.Go(func() (err error) {
			if b := s.backup(id); b != nil && needed(b) {
				err = s.Rewrite(ctx, b)
			}
			if err != nil && s.isLost(id) {
				return nil
			}
			if err != nil {
				mu.Lock()
				defer mu.Unlock()
				failed = append(failed, id)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil && ctx.Err() == nil {
		s.Logger.Warn("some keys could not be repaired yet", "keys", len(failed), "error", err)
	}
	return failed
}

// urgent reports whether some keys may have no shard to spare at this site.
func (s *Service) urgent() bool {
	anyDead := slices.ContainsFunc(s.Peers.Members(), func(n *site.Node) bool { return !n.Leaving && !s.Peers.Alive(n.NodeID()) })
	return anyDead && s.ownRepairs.Load() > 0 || s.strandedKeys.Load() > 0 && s.worstMissing.Load() >= vault.KeyParityShards
}

// Rewrite wraps a backup's key under a fresh secret at this site, and closes the
// old one (R14). If this site cannot rebuild the key, it asks the twin, and if that cannot either, logs the loss.
func (s *Service) Rewrite(ctx context.Context, b *catalog.Backup) error {
	ctx, cancel := context.WithTimeout(ctx, rewriteTime)
	defer cancel()
	read := s.StartRead(b)
	key, err := s.recoverKey(ctx, read)
	if err != nil {
		return err
	}
	if _, err := Unseal(&key, b.ID(), b.SealedManifest); err != nil {
		return err
	}
	wrap, err := s.foundWrap(ctx, b, &key)
	if err != nil {
		return err
	}
	secret := cmp.Or(wrap.GetSecret(), newSecretName())
	if err := s.revise(ctx, catalog.ToOpenSecret(b, secret)); err != nil {
		return err
	}
	if wrap == nil {
		got, _ := read.shards.Wait(ctx) // after an error no holder has given any
		if wrap, err = s.rewrites.Do(ctx, rewrapped{namedKey{b.ID(), key, secret}, holdersOf(s.wrapIn(b), &got.shards)}, 1); err != nil {
			return err
		}
	}
	// An erasure that came before these shards has not destroyed them. They are useless unless the wrap is logged.
	if err := s.Log.Barrier(ctx); err != nil {
		return err
	}
	if !s.keeps(b.ID()) {
		return catalog.NoSuchBackup(b.ID())
	}
	wrap.Earlier = s.earlierWraps(b)
	return s.revise(ctx, catalog.ToSwitchSecret(b.ID(), wrap))
}

func (s *Service) keeps(id vault.BackupID) (kept bool) {
	s.Log.View(func(state rsm.Reader) { kept = s.keysOf(state, id) != nil })
	return kept
}

// revise logs a command in one with those of other repairs, so that every replica sums their changes together.
func (s *Service) revise(ctx context.Context, command *catalog.Command) error {
	result, err := s.revisions.Do(ctx, command, 1)
	if err != nil {
		return err
	}
	return result.Err()
}

func (s *Service) logRevisions(ctx context.Context, commands []*catalog.Command) ([]*catalog.Result, error) {
	raw, err := s.Log.Propose(ctx, rsm.Catalog, catalog.BatchOf(commands).Encode())
	if err != nil {
		return nil, err
	}
	return catalog.ParseResults(raw)
}
