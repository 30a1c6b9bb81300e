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
	repairsAtOnce = 256
	// repairStep is how many are begun between rests, on a node that is busy with backups.
	repairStep = 2 * repairsAtOnce
	// leastStepTime is what a step counts for, however quick: its work falls on the whole cell.
	leastStepTime = 100 * time.Millisecond
	repairPause   = time.Second
	rewriteTime   = 3 * callTimeout
	// memberCheck is how often a leader looks for dead and leaving nodes.
	memberCheck = 2 * time.Second
	// deadGrace spares a node that is only restarting the rewrite of all its keys.
	deadGrace = 20 * time.Second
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
		ids := s.lacking.take()
		s.noteMending(ids)
		failed := s.repairAll(ctx, ids, func(b *catalog.Backup) bool { return s.lacks(b) && !s.isLost(b.ID()) })
		s.lacking.add(failed...)
		s.noteMending(nil)
		s.ownRepairs.Store(0)
		if len(failed) > 0 {
			// At random, since another node may be repairing the same keys.
			pace.Sleep(ctx, rand.N(repairPause))
		}
	}
}

func (s *Service) noteMending(ids []vault.BackupID) {
	s.lacking.mu.Lock()
	defer s.lacking.mu.Unlock()
	s.mending = ids
}

// watchMembers, on the leader, rewrites the keys that have shards on nodes that
// are dead, leaving or gone.
func (s *Service) watchMembers(ctx context.Context, _ uint64) {
	defer s.strandedKeys.Store(0)
	var usable, clean map[uint32]bool // clean: the usable nodes when no key was stranded
	var since time.Time
	for pace.Tick(ctx, memberCheck) {
		now, dying := s.usableNodes()
		if s.keylessFiled.Swap(false) {
			clean = nil
		}
		if !maps.Equal(now, usable) {
			usable, since = now, time.Now()
		} else if maps.Equal(now, clean) && !slices.ContainsFunc(s.Peers.Members(), (*site.Node).GetLeaving) { // which may take shards yet
			continue
		}
		isStranded := func(b *catalog.Backup) bool { return missingFrom(s.wrapIn(b), usable) > 0 }
		stranded := s.survey(usable)
		if clean = nil; len(stranded) == 0 && time.Since(since) > callTimeout { // by then no write can name another node
			clean = usable
		}
		if len(stranded) > 0 && staying(usable) >= vault.KeyShards && !dying {
			s.strandedKeys.Store(int64(len(s.repairAll(ctx, stranded, isStranded))))
		} else if len(stranded) > 0 {
			s.awaitChange(ctx, usable)
		}
	}
}

// awaitChange saves surveying again and again while nothing can be done.
func (s *Service) awaitChange(ctx context.Context, usable map[uint32]bool) {
	for began := time.Now(); time.Since(began) < deadGrace && pace.Sleep(ctx, memberCheck/8); {
		if now, _ := s.usableNodes(); !maps.Equal(now, usable) {
			s.survey(now)
			return
		}
	}
}

// usableNodes has the live nodes: true for those that stay. It also reports whether one that stays is down, and has not been for deadGrace.
func (s *Service) usableNodes() (usable map[uint32]bool, dying bool) {
	usable = map[uint32]bool{}
	for _, node := range s.Peers.Members() {
		switch lasted, down := site.DownFor(s.Peers, node.NodeID()); {
		case !down:
			usable[node.Id] = !node.Leaving
		case !node.Leaving && lasted < deadGrace:
			dying = true
		}
	}
	return usable, dying
}

// survey finds the keys with shards outside the usable nodes, and notes them for Report.
func (s *Service) survey(usable map[uint32]bool) (stranded []vault.BackupID) {
	state, release := s.Log.Snapshot()
	defer release()
	worst, self, isWhole := 0, s.Peers.Self().SiteID(), s.trust() == whole
	for id, wrap := range catalog.Wraps(state, self) {
		// A key with no shards is a rebuild's to fetch, unless it came back by itself. A lost one is sought apart.
		ours := len(wrap.Nodes) > 0 || isWhole && catalog.GetBackup(state, id).ReinstatedKeyless(self)
		if missingFrom(wrap, usable) > 0 && ours && !catalog.KeyLost(state, id) {
			stranded, worst = append(stranded, id), max(worst, unreachable(wrap, usable))
		}
	}
	s.worstMissing.Store(int64(worst))
	s.strandedKeys.Store(int64(len(stranded)))
	return stranded
}

func staying(usable map[uint32]bool) (count int) {
	for _, stays := range usable {
		if stays {
			count++
		}
	}
	return count
}

// unreachable counts the shards that are on no live node. One that is leaving can still be read.
func unreachable(wrap *catalog.Wrap, usable map[uint32]bool) int {
	missing := vault.KeyShards
	for _, node := range wrap.GetNodes() {
		if _, live := usable[node]; live {
			missing--
		}
	}
	return missing
}

func missingFrom(wrap *catalog.Wrap, usable map[uint32]bool) int {
	missing := vault.KeyShards
	for _, node := range wrap.GetNodes() {
		if usable[node] {
			missing--
		}
	}
	return missing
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
	if _, err := s.Log.Propose(ctx, rsm.Catalog, catalog.OpenSecretCommand(b, secret)); err != nil {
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
	if s.backup(b.ID()) == nil {
		return catalog.NoSuchBackup(b.ID())
	}
	wrap.Earlier = s.earlierWraps(b)
	_, err = s.Log.Propose(ctx, rsm.Catalog, catalog.SwitchSecretCommand(b.ID(), wrap))
	return err
}
