package rebuild

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A refill may take weeks, and until it ends the other site has the only copy. So it begins with what an outage
// would need first. The order is only advice: whatever goes wrong here, every pack is still copied.

const (
	// mostJobs bounds the backups of one source that count as its newest.
	mostJobs = 256
	// The catalogs get sortPatience to say what is urgent, and sortPatiencePerPack more, which is far less than a copy takes.
	sortPatience        = 2 * time.Second
	sortPatiencePerPack = time.Millisecond
	// urgentTries is how often a pack is tried again before less urgent ones go ahead.
	urgentTries = 10
)

var mostUrgentFirst = []Urgency{Urgency_CRITICAL, Urgency_NEWEST, Urgency_LOCKED, Urgency_ANY}

// newestBackups yields the last backup of each job that has run lately, and of each source.
func newestBackups(state rsm.Reader, wanted func(source string) bool) iter.Seq[*catalog.Backup] {
	return func(yield func(*catalog.Backup) bool) {
		for source := range catalog.Sources(state) {
			if !wanted(source) {
				continue
			}
			heads := catalog.RecentLines(state, source, nil, mostJobs)
			last := catalog.Newest(state, source)
			if last != nil && !slices.ContainsFunc(heads, func(b *catalog.Backup) bool { return b.ID() == last.ID() }) {
				heads = append(heads, last)
			}
			for _, b := range heads {
				if !yield(b) {
					return
				}
			}
		}
	}
}

// rootsOf yields the encoded refsets of this cell's backups of an urgency. Each is valid only until the next.
func rootsOf(state rsm.Reader, policies *policy.Set, urgency Urgency) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if urgency == Urgency_CRITICAL || urgency == Urgency_NEWEST {
			for b := range newestBackups(state, func(source string) bool { return policies.IsCritical(source) == (urgency == Urgency_CRITICAL) }) {
				for _, refs := range b.EncodedRefs(state) {
					if len(refs) > 0 && !yield(refs) {
						return
					}
				}
			}
			return
		}
		for _, generation := range catalog.Generations(state) {
			if urgency == Urgency_LOCKED && !generation.Locked() {
				continue
			}
			for _, refs := range catalog.Roots(state, generation.ID, 0) {
				if !yield(refs) {
					return
				}
			}
		}
	}
}

// keysByUrgency sorts some of this cell's backups, which come with the locked ones first.
func (s *Service) keysByUrgency(ids []vault.BackupID) []vault.BackupID {
	if len(ids) < 2 {
		return ids
	}
	state, release := s.Log.Snapshot()
	defer release()
	policies, ahead := s.Peers.Map().Policies, map[vault.BackupID]int{}
	for b := range newestBackups(state, func(string) bool { return true }) {
		if ahead[b.ID()] = 1; policies.IsCritical(b.Source) {
			ahead[b.ID()] = 2
		}
	}
	slices.SortStableFunc(ids, func(a, b vault.BackupID) int { return ahead[b] - ahead[a] })
	return ids
}

// splitUrgent takes out of some packs, which ascend, those that backups of an urgency reach. It returns them newest first,
// since of the packs that no urgent backup needs, the oldest expire soonest.
func (s *Service) splitUrgent(ctx context.Context, urgency Urgency, packs []vault.PackID) (urgent, rest []vault.PackID) {
	if urgency == Urgency_ANY || len(packs) < 2 {
		slices.Reverse(packs)
		return packs, nil
	}
	var mu sync.Mutex
	isUrgent := make([]bool, len(packs))
	note := func(part refset.Set) {
		mu.Lock()
		defer mu.Unlock()
		for id := range part {
			if at, found := slices.BinarySearchFunc(packs, id, vault.PackID.Compare); found {
				isUrgent[at] = true
			}
		}
		clear(part)
	}
	ctx, cancel := context.WithTimeout(ctx, sortPatience+time.Duration(len(packs))*sortPatiencePerPack)
	defer cancel()
	if s.Peers.Map().Level() >= vault.LineLevel {
		_, _ = s.reached(ctx, reachCall, urgency, packs[0], packs[len(packs)-1], note)
	} else {
		s.reachedHere(urgency, note)
	}
	for at, id := range slices.Backward(packs) {
		if isUrgent[at] {
			urgent = append(urgent, id)
		} else {
			rest = append(rest, id)
		}
	}
	slices.Reverse(rest)
	return urgent, rest
}

// copyAgain retries the urgent packs that have failed. The next pass over all that is missing may be weeks away.
func (s *Service) copyAgain(ctx context.Context, work *copying, packs []vault.PackID, failed error) error {
	for range urgentTries {
		if failed == nil || vault.KindOf(failed) == vault.Full || wire.Down(s.twin()) || !pace.Sleep(ctx, backfillPause) {
			break
		}
		state, release := s.Log.Snapshot()
		packs = slices.DeleteFunc(packs, func(id vault.PackID) bool { return packdir.Get(state, id) != nil })
		release()
		failed = s.copyPacks(ctx, work, packs)
	}
	return failed
}

// reachedHere goes by this cell's catalog alone. Below format level 4, no other can be asked.
func (s *Service) reachedHere(urgency Urgency, note func(refset.Set)) {
	state, release := s.Log.Snapshot()
	defer release()
	for refs := range rootsOf(state, s.Peers.Map().Policies, urgency) {
		if part, err := refset.Decode(refs); err == nil {
			note(part)
		}
	}
}
