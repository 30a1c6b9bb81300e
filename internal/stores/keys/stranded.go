package keys

import (
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/log/tally"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// A key is stranded if it has a shard on a node that is dead, leaving or gone. The catalog counts its keys by their
// holders, so the leader reads records only when it is about to rewrite some.

const (
	// memberCheck is how often a leader looks for dead and leaving nodes.
	memberCheck = 2 * time.Second
	// deadGrace spares a node that is only restarting the rewrite of all its keys.
	deadGrace = 20 * time.Second
	// surveyRest keeps surveys that find nothing to a small share of one core, where the sums do not cover all keys.
	surveyRest = 30
)

// watchMembers, on the leader, rewrites the stranded keys.
func (s *Service) watchMembers(ctx context.Context, _ uint64) {
	defer s.strandedKeys.Store(0)
	var usable map[uint32]bool
	var since, due time.Time // due: when the next survey is, unless the nodes change
	isClean := false         // no key is stranded, and none can come to be
	for pace.Tick(ctx, memberCheck) {
		now, dying := s.usableNodes()
		keyless := s.keylessFiled.Swap(false)
		if !maps.Equal(now, usable) {
			usable, since = now, time.Now()
		} else if !keyless && (isClean || time.Now().Before(due)) {
			continue
		}
		began := time.Now()
		stranded := s.survey(usable)
		// A commit may be filed minutes after its key was stored, so any member may be named at any time. One that has
		// left is barred, and by callTimeout no write can name it.
		isClean = stranded == 0 && staying(usable) == len(s.Peers.Members()) && time.Since(since) > callTimeout
		if due = (time.Time{}); stranded == 0 {
			due = time.Now().Add(surveyRest * time.Since(began))
		}
		if stranded > 0 && staying(usable) >= vault.KeyShards && !dying {
			s.repairStranded(ctx, usable)
		} else if stranded > 0 {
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

// survey counts the keys with shards outside the usable nodes, and notes them for Report.
func (s *Service) survey(usable map[uint32]bool) (stranded uint64) {
	state, release := s.Log.Snapshot()
	defer release()
	worst, counts := 0, s.placementsToKeep(state)
	if counts[catalog.Placement{}] > 0 { // only their records tell which of these are stranded
		clear(counts)
		for _, wrap := range s.strandedIn(state, usable) {
			counts[catalog.PlacementOf(wrap)]++
		}
	}
	for placement, count := range counts {
		if wrap := (&catalog.Wrap{Nodes: placement.Nodes()}); missingFrom(wrap, usable) > 0 {
			stranded, worst = stranded+count, max(worst, unreachable(wrap, usable))
		}
	}
	s.worstMissing.Store(int64(worst))
	s.strandedKeys.Store(int64(stranded))
	return stranded
}

// placementsToKeep leaves out the lost keys, which are sought apart, and while the cell is copying, those that it has yet to fetch.
func (s *Service) placementsToKeep(state rsm.Reader) map[catalog.Placement]uint64 {
	counts := catalog.Placements(state, s.Peers.Self().SiteID())
	for _, id := range catalog.LostKeys(state) {
		if b := catalog.GetReadable(state, id); b != nil || catalog.GetTombstone(state, id).GetHeldBack() != nil {
			counts[catalog.PlacementOf(s.wrapIn(catalog.Kept(state, id)))]--
		}
	}
	maps.DeleteFunc(counts, func(p catalog.Placement, count uint64) bool {
		return count == 0 || p == catalog.Placement{} && s.trust() != whole
	})
	return counts
}

// strandedIn yields the keys that survey counts, in the order of their IDs, and then the parked ones.
func (s *Service) strandedIn(state rsm.Reader, usable map[uint32]bool) iter.Seq2[vault.BackupID, *catalog.Wrap] {
	self, counts, unusable := s.Peers.Self().SiteID(), s.placementsToKeep(state), map[uint32]bool{}
	for placement := range counts {
		for _, node := range placement.Nodes() {
			if !usable[node] {
				unusable[node] = true
			}
		}
	}
	spans, anyKeyless := catalog.SpansNaming(state, slices.Collect(maps.Keys(unusable))), counts[catalog.Placement{}] > 0
	if anyKeyless {
		spans = []tally.Span{{}}
	}
	return func(yield func(vault.BackupID, *catalog.Wrap) bool) {
		for _, wraps := range []iter.Seq2[vault.BackupID, *catalog.Wrap]{catalog.WrapsIn(state, self, spans), catalog.ParkedWraps(state, self)} {
			for id, wrap := range wraps {
				// A key with no shards is a rebuild's to fetch, unless it came back by itself.
				ours := len(wrap.Nodes) > 0 || anyKeyless && catalog.GetBackup(state, id).ReinstatedKeyless(self)
				if missingFrom(wrap, usable) > 0 && ours && !catalog.KeyLost(state, id) && !yield(id, wrap) {
					return
				}
			}
		}
	}
}

// repairStranded stops once the usable nodes are others, since one that has come back keeps the shards that have not moved.
func (s *Service) repairStranded(ctx context.Context, usable map[uint32]bool) {
	var ids []vault.BackupID
	state, release := s.Log.Snapshot()
	for id := range s.strandedIn(state, usable) {
		ids = append(ids, id)
	}
	release()
	s.strandedKeys.Store(int64(len(ids)))
	for run := range slices.Chunk(ids, repairRun) {
		failed := s.repairAll(ctx, run, func(b *catalog.Backup) bool { return missingFrom(s.wrapIn(b), usable) > 0 })
		s.strandedKeys.Add(int64(len(failed) - len(run)))
		if now, _ := s.usableNodes(); !maps.Equal(now, usable) || ctx.Err() != nil {
			return
		}
	}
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
