package keys

import (
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/keyring"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Once another master secret is in force, each cell's leader rewrites every key as a repair would. That destroys
// the old shards, so the old wraps in logs, in earlier wraps and at the twin open nothing either (R32).

const (
	// sealedKeyBytes is a nonce, a key and a tag. After a rotation the generation follows (4, big-endian).
	sealedKeyBytes = 12 + len(vault.BackupKey{}) + 16
	// surveyGap spaces the surveys for a wrap which was made before a rotation, and filed long after it. Each life begins with one, since its disks may be old.
	surveyGap = 24 * time.Hour
	// maxSurveyed is how many keys are rewritten after one survey, and maxAwaited how many unfinished changes are waited for.
	maxSurveyed, maxAwaited = 1 << 20, 1 << 16
)

func (s *Service) ring() *keyring.Ring {
	if s.Keyring == nil {
		return &keyring.Ring{All: []keyring.Keys{{Wrapping: s.Master}}}
	}
	return s.Keyring()
}

// GenerationOf returns that of the master secret under which a key was wrapped.
func GenerationOf(wrapped []byte) uint32 {
	if len(wrapped) != sealedKeyBytes+4 {
		return 0
	}
	return binary.BigEndian.Uint32(wrapped[sealedKeyBytes:])
}

// wrap seals a key under its shards and the master secret in force.
func (s *Service) wrap(k *namedKey, shards *Shards) []byte {
	ring := s.ring()
	wrapped := wrapper((*[32]byte)(&ring.Current().Wrapping), k.id, shards).Seal(nil, nil, k.key[:], nil)
	if ring.InForce() == 0 {
		return wrapped
	}
	return binary.BigEndian.AppendUint32(wrapped, ring.InForce())
}

// unwrap is Unwrap with the wrap's own generation. One that this node has yet to hear of is no sign of damage.
func (s *Service) unwrap(id vault.BackupID, shards Shards, wrapped []byte) (vault.BackupKey, error) {
	all, generation := s.ring().All, GenerationOf(wrapped)
	if uint64(generation) >= uint64(len(all)) {
		return vault.BackupKey{}, vault.Errorf(vault.Unavailable, "key of backup %s: %s has yet to get the master secret that wraps it", id, s.Peers.Self().Name)
	}
	return Unwrap((*[32]byte)(&all[generation].Wrapping), id, shards, wrapped)
}

// rewrapping is what the leader knows of the keys under earlier master secrets.
type rewrapping struct {
	state atomic.Pointer[rewrapState] // nil unless this node leads
	// filed has the backups that have changed since the last look, while watching is set.
	filed    *idSet
	watching atomic.Bool
	// clean is when this node last found no old key under a generation. It outlasts a term.
	clean atomic.Pointer[cleanSurvey]
}

type rewrapState struct {
	generation uint32
	old        uint64
	waiting    string
}

type cleanSurvey struct {
	generation uint32
	at         time.Time
}

func (r *rewrapping) notice(event []byte) {
	if r.watching.Load() && len(event) >= idSize {
		r.filed.add(vault.BackupID(event))
	}
}

// OldKeys returns, on the leader, how many keys of this site secrets before a generation open, and what else keeps them from opening none.
func (s *Service) OldKeys(generation uint32) (count uint64, waiting string) {
	state := s.rewrapping.state.Load()
	if state == nil || state.generation < generation {
		return 0, "it is counting its keys"
	}
	if state.old == 0 && state.waiting == "" {
		return uint64(len(s.oldAmongFiled(generation))), ""
	}
	return state.old, state.waiting
}

// rewrapOld is the leader's job. It reads nothing in a cluster whose secret has never been changed.
func (s *Service) rewrapOld(ctx context.Context, _ uint64) {
	r := &s.rewrapping
	defer r.state.Store(nil)
	defer r.watching.Store(false)
	var done uint32
	for pace.Tick(ctx, memberCheck) {
		ring, clean := s.ring(), r.clean.Load()
		generation, unfinished := ring.InForce(), ring.Generation.Unfinished()
		if generation == 0 || s.trust() != whole {
			continue
		}
		r.watching.Store(unfinished)
		surveyed := clean != nil && clean.generation == generation && time.Since(clean.at) < surveyGap
		if surveyed && (done == generation || !unfinished) && len(s.oldAmongFiled(generation)) == 0 {
			continue
		}
		if done = 0; s.rewrapAll(ctx, generation) {
			done = generation
			r.clean.Store(&cleanSurvey{generation, time.Now()})
			r.state.Store(&rewrapState{generation: generation})
		}
	}
}

// rewrapAll reports whether it has left no key that a secret before a generation opens.
func (s *Service) rewrapAll(ctx context.Context, generation uint32) bool {
	began, settled, quiet := time.Now(), false, !s.ring().Generation.Unfinished()
	say := func(old uint64, waiting string) { s.rewrapping.state.Store(&rewrapState{generation, old, waiting}) }
	isOld := func(b *catalog.Backup) bool { return s.isOld(b.ID(), s.wrapIn(b), generation) }
	s.rewrapping.state.Store(nil)
	for ctx.Err() == nil && s.ring().InForce() == generation {
		ids, old := s.surveyOld(ctx, generation)
		if quiet = quiet && old == 0; quiet { // the rotation was complete, and nothing old has come back
			return true
		}
		if old == 0 && settled {
			say(0, "it is destroying the old shards")
			done, retained := s.shedEverywhere(ctx)
			if retained {
				say(0, "it keeps shards under the old secret while nodes may be on the wrong disks: see lockvault status")
				pace.Sleep(ctx, retainedPause)
			}
			return done
		}
		if old == 0 {
			say(0, "commits that began under the old secret may be running")
			settled = pace.Sleep(ctx, callTimeout-time.Since(began)) && s.awaitChanges(ctx)
		}
		for run := range slices.Chunk(ids, repairRun) {
			say(old, "")
			failed := s.repairAll(ctx, run, isOld)
			if old -= uint64(len(run) - len(failed)); len(failed) > 0 {
				say(old, "some keys cannot be rewritten yet")
				pace.Sleep(ctx, repairPause)
			}
		}
	}
	return false
}

var shedCall = wire.NewMethod[Blob, Blob]("keys.shed", vault.RoleNode, wire.Ordinary)

// serveShed returns once this node has destroyed the shards of every secret that is closed. It fails if the node
// retains one that an earlier master secret wraps, since a leader of 0.8.0 looks at nothing but the error.
func (s *Service) serveShed(ctx context.Context, _ *vault.Identity, _ *Blob) (*Blob, error) {
	if err := s.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	if s.trust() != whole {
		return nil, vault.Errorf(vault.Unavailable, "%s is catching up", s.Peers.Self().Name)
	}
	held, _ := s.slots.inspect()
	if err := s.examine(ctx, s.mismatches(held, func() {}), false); err != nil {
		return nil, err
	}
	// Only another history of the log has the wrap of a secret that this one does not carry.
	if s.retainsAny(func(successor *catalog.Wrap, secret uint64) bool {
		return GenerationOf(earlierWrap(successor, secret).GetWrapped()) < s.ring().InForce()
	}) {
		return nil, s.errRetains()
	}
	return new(Blob), nil
}

// shedEverywhere reports whether at most two shards of any old secret are left, as after an erasure (R15), and
// whether that fails since some node retains one.
func (s *Service) shedEverywhere(ctx context.Context) (done, retained bool) {
	ctx, cancel := context.WithTimeout(ctx, scrubPatience)
	defer cancel()
	members := s.Peers.Members()
	outcomes := make(chan error, len(members))
	for _, node := range members {
		go func() {
			_, err := shedCall.Call(ctx, s.Peers.Node(node.NodeID()), new(Blob))
			outcomes <- err
		}()
	}
	missed := 0
	for range members {
		if err := <-outcomes; err != nil {
			missed++
			retained = retained || isRetaining(err)
		}
	}
	return missed <= vault.CellFailures && !retained, retained
}

// awaitChanges returns true once the commits and redactions that this cell has yet to finish with its twin have ended. They carry wraps.
func (s *Service) awaitChanges(ctx context.Context) bool {
	type change struct {
		id       vault.BackupID
		sequence uint64
	}
	var first map[change]bool
	for {
		still := map[change]bool{}
		s.Log.View(func(state rsm.Reader) {
			for _, o := range catalog.Intents(state, maxAwaited) {
				action, c := o.Intent.GetAction(), change{o.ID, o.Intent.GetSequence()}
				carries := action == catalog.Action_COMMIT || action == catalog.Action_COMMIT_GROUP || o.Intent.GetCopy() != nil
				if carries && (first == nil || first[c]) {
					still[c] = true
				}
			}
		})
		if first = still; len(still) == 0 {
			return true
		}
		if !pace.Sleep(ctx, repairPause) {
			return false
		}
	}
}

func (s *Service) isOld(id vault.BackupID, wrap *catalog.Wrap, generation uint32) bool {
	return len(wrap.GetNodes()) > 0 && GenerationOf(wrap.GetWrapped()) < generation && !s.isLost(id)
}

// surveyOld returns the first keys that are wrapped under an earlier generation, and how many there are.
func (s *Service) surveyOld(ctx context.Context, generation uint32) (ids []vault.BackupID, count uint64) {
	s.rewrapping.filed.take()
	state, release := s.Log.Snapshot()
	defer release()
	read := 0
	for id, wrap := range catalog.Wraps(state, s.Peers.Self().SiteID()) {
		if read++; read%scrubStep == 0 && ctx.Err() == nil {
			s.clients.Rest(ctx, leastStepTime)
		}
		if !s.isOld(id, wrap, generation) {
			continue
		}
		if count++; len(ids) < maxSurveyed {
			ids = append(ids, id)
		}
	}
	return ids, count
}

// oldAmongFiled forgets the others.
func (s *Service) oldAmongFiled(generation uint32) []vault.BackupID {
	old := slices.DeleteFunc(s.rewrapping.filed.take(), func(id vault.BackupID) bool {
		b := s.backup(id)
		return b == nil || !s.isOld(id, s.wrapIn(b), generation)
	})
	s.rewrapping.filed.add(old...)
	return old
}
