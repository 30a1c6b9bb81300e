package keys

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// The slots may be newer than the log, which may be old or empty. So that the log has not opened a secret is no
// reason to destroy its shard (R14). These are:
//
//   - The backup was erased or has expired, and is not held back. That is final in every history.
//   - This node has seen the log close the secret, or was given the shard, and the cell has all of its twin's records.
//     Before that, an old log may time out an upload that became a backup, or replace a secret that the right disks name.
//   - The shard was found on the disk, the cell is a whole copy, and the log has what took the shard's place:
//     the end of its upload or group, or another secret.
//
// In the last two cases, a secret in whose place a kept backup has another needs a further proof: see closable.

// judgePause is how often a node that keeps shards in doubt looks whether its cell has come further.
const judgePause = time.Second

// trust is how far the log's word goes.
type trust int

const (
	mayBeOld trust = iota
	compared
	whole
)

func (s *Service) trust() trust {
	switch {
	case s.Whole == nil || s.Whole():
		return whole
	case s.Compared():
		return compared
	}
	return mayBeOld
}

// doubts are the shards that look closed, and are kept for want of proof.
type doubts struct {
	mu     sync.Mutex
	onDisk map[secretName]bool // all of them, and whether each was found on the disk
	judged trust               // the least with which any was kept
	added  pace.Broadcast
}

// destroyProved destroys those of some shards whose end is proved. It follows a Barrier.
func (s *Service) destroyProved(ctx context.Context, suspects []secretName, onDisk bool) error {
	before := s.trust()
	state, release := s.Log.Snapshot()
	defer release()
	level := min(before, s.trust())

	var proved, found, kept []secretName
	var replaced []replacedShard
	s.retained.forget(suspects)
	s.doubts.mu.Lock()
	if s.doubts.onDisk == nil {
		s.doubts.onDisk = map[secretName]bool{}
	}
	for _, name := range suspects {
		isFound := onDisk || s.doubts.onDisk[name]
		delete(s.doubts.onDisk, name)
		b := s.keysOf(state, name.backup)
		if s.mustKeep(state, b, name) {
			continue
		}
		isJudged := level == whole || level == compared && !isFound
		if isFound || !isJudged {
			s.doubts.onDisk[name] = isFound
		}
		switch successor := s.wrapIn(b); {
		case keyUnwanted(state, name.backup):
			proved = append(proved, name)
		case !isJudged:
			kept = append(kept, name)
		case b != nil && (isFound || successor.GetSecret() != name.secret):
			replaced = append(replaced, replacedShard{name, successor})
		case isFound:
			found = append(found, name)
		default:
			proved = append(proved, name)
		}
	}
	if len(kept) > 0 {
		s.doubts.judged = min(s.doubts.judged, level)
		s.doubts.added.Raise()
	}
	s.doubts.mu.Unlock()

	proved = slices.Concat(proved, s.closable(ctx, replaced), ended(state, found))
	if err := s.slots.destroy(proved); err != nil {
		return err
	}
	s.doubts.mu.Lock()
	defer s.doubts.mu.Unlock()
	for _, name := range proved {
		delete(s.doubts.onDisk, name)
	}
	return nil
}

// ended returns those of some secrets, whose backups are not kept, of which the log has the upload's or group's end.
func ended(state rsm.Reader, names []secretName) (proved []secretName) {
	var unknown []secretName
	for _, name := range names {
		if catalog.Ended(state, name.backup) {
			proved = append(proved, name)
		} else {
			unknown = append(unknown, name)
		}
	}
	secrets := make([]uint64, len(unknown))
	for i, name := range unknown {
		secrets[i] = name.secret
	}
	ofEnded := catalog.OfEndedGroups(state, secrets)
	return append(proved, slices.DeleteFunc(unknown, func(name secretName) bool { return !ofEnded(name.secret) })...)
}

// judgeAgain has the shards in doubt examined whenever the cell has come further.
func (s *Service) judgeAgain(ctx context.Context) {
	for {
		added, level := s.doubts.added.Next(), s.trust()
		s.doubts.mu.Lock()
		if level > s.doubts.judged {
			maps.DeleteFunc(s.doubts.onDisk, func(name secretName, _ bool) bool { return !s.slots.holds(name) })
			for name := range s.doubts.onDisk {
				s.noticed.add(name.backup)
			}
			s.doubts.judged = level
		}
		waiting := s.doubts.judged < whole && len(s.doubts.onDisk) > 0
		s.doubts.mu.Unlock()
		if !waiting {
			select {
			case <-ctx.Done():
			case <-added:
			}
		}
		if !pace.Sleep(ctx, judgePause) {
			return
		}
	}
}
