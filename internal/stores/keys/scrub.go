package keys

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/tally"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	scrubEvery    = time.Hour
	scrubPatience = time.Minute
	returnPoll    = time.Second
	// A scrub gives way to backups after each scrubStep of them, which count as leastStepTime.
	scrubStep = 1 << 14
)

// Reconcile reads every slot anew, destroys those whose secret is proved closed (R16), and
// queues for repair each key of which this node should hold a shard and does not.
func (s *Service) Reconcile(ctx context.Context) error {
	if err := s.slots.load(); err != nil {
		return errors.Join(err, s.examine(ctx, s.slots.noteUnread(), false))
	}
	held, _ := s.slots.inspect()
	return s.examine(ctx, s.mismatches(held, func() {}), true)
}

var scrubCall = wire.NewMethod[Blob, Blob]("keys.scrub", vault.RoleNode, wire.Ordinary)

// ScrubCell has each node of the cell read all of its slots. What they lack is in their reports when it returns.
// It returns the nodes that were silent, each of which is asked once it is back.
func (s *Service) ScrubCell(ctx context.Context) (unheard []uint32) {
	members, scrubbed := s.Peers.Members(), s.scrubCell(ctx)
	for _, node := range members {
		if !slices.Contains(scrubbed, node.Id) {
			unheard = append(unheard, node.Id)
		}
	}
	return unheard
}

// scrubCell returns the nodes that have done so.
func (s *Service) scrubCell(ctx context.Context) (scrubbed []uint32) {
	var (
		all sync.WaitGroup
		mu  sync.Mutex
	)
	for _, node := range s.Peers.Members() {
		all.Go(func() {
			if !s.Peers.Alive(node.NodeID()) || s.askScrub(ctx, node.NodeID()) != nil {
				s.unscrubbed.Store(node.NodeID(), time.Now())
				return
			}
			mu.Lock()
			defer mu.Unlock()
			scrubbed = append(scrubbed, node.Id)
		})
	}
	all.Wait()
	return scrubbed
}

func (s *Service) askScrub(ctx context.Context, node vault.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, scrubPatience)
	defer cancel()
	_, err := scrubCall.Call(ctx, s.Peers.Node(node), new(Blob))
	return err
}

// scrubReturned asks the nodes that ScrubCell did not hear. One that was only frozen has no other cause to read its slots.
func (s *Service) scrubReturned(ctx context.Context) {
	for pace.Tick(ctx, returnPoll) {
		for key, missed := range s.unscrubbed.Range {
			node := key.(vault.NodeID)
			if !s.Peers.Alive(node) {
				continue
			}
			// One that stays alive and keeps failing reports its disk.
			if pace.Retry(ctx, callTimeout, func() error { return s.askScrub(ctx, node) }) == nil || s.Peers.Alive(node) {
				s.unscrubbed.CompareAndDelete(node, missed)
			}
		}
	}
}

func (s *Service) serveScrub(ctx context.Context, _ *vault.Identity, _ *Blob) (*Blob, error) {
	if _, whole := s.slots.inspect(); whole {
		return new(Blob), nil
	}
	// A node that lags would not know that it should hold the shard of a new key.
	return new(Blob), errors.Join(s.Log.Barrier(ctx), s.Reconcile(ctx))
}

// NoteFolder takes the outcome of another write to the slots' folder. After a fault the slots are read, so that status tells of it.
func (s *Service) NoteFolder(err error) {
	if isFault(err) && s.slots.failing.cause() == nil {
		s.slots.trouble.Note(err)
		if _, whole := s.slots.inspect(); !whole {
			s.examineAll.Ring()
		}
	}
}

// keepScrubbed does Reconcile's work now and then, without holding up any write.
func (s *Service) keepScrubbed(ctx context.Context) {
	for pace.Sleep(ctx, scrubEvery) {
		held, whole := s.slots.inspect()
		if s.noticed.add(s.mismatches(held, func() { s.clients.Rest(ctx, leastStepTime) })...); !whole {
			s.examineAll.Ring()
		}
	}
}

// mismatches returns the backups of which this node holds anything but the one shard that it should. It walks
// the catalog beside the shards only where their digests differ, and calls rest after each step of that.
func (s *Service) mismatches(held []secretName, rest func()) (ids []vault.BackupID) {
	self, count, digests := s.Peers.Self(), 0, map[tally.Range]tally.Digest{}
	for _, name := range held {
		digest := digests[catalog.RangeOf(name.backup)]
		digest.Add(catalog.SecretDigest(name.backup, name.secret))
		digests[catalog.RangeOf(name.backup)] = digest
	}
	state, release := s.Log.Snapshot()
	defer release()
	spans := catalog.SpansUnlike(state, self.Id, digests)
	held = slices.DeleteFunc(held, func(name secretName) bool { return !tally.AnyHolds(spans, name.backup[:]) })
	slices.SortFunc(held, func(a, b secretName) int { return compareIDs(a.backup, b.backup) })
	for id, wrap := range catalog.WrapsIn(state, self.SiteID(), spans) {
		lacks := slices.Contains(wrap.Nodes, self.Id)
		for ; len(held) > 0 && compareIDs(held[0].backup, id) <= 0; held = held[1:] {
			if lacks && held[0] == (secretName{id, wrap.Secret}) {
				lacks = false
			} else {
				ids = append(ids, held[0].backup)
			}
		}
		if lacks {
			ids = append(ids, id)
		}
		if count++; count%scrubStep == 0 {
			rest()
		}
	}
	for _, name := range held {
		ids = append(ids, name.backup)
	}
	for id, wrap := range catalog.ParkedWraps(state, self.SiteID()) {
		if slices.Contains(wrap.Nodes, self.Id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func compareIDs(a, b vault.BackupID) int { return bytes.Compare(a[:], b[:]) }
