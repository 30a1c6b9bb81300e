package keys

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/catalog"
	"github.com/lockvault/lockvault/internal/retry"
	"github.com/lockvault/lockvault/internal/vault"
)

const (
	// firstScrub finds shards that this node lost between their writing and their backup's commit.
	firstScrub = 30 * time.Second
	scrubEvery = time.Hour
	// A scrub gives way to backups after each scrubStep keys, which count as leastStepTime.
	scrubStep = 4096
)

// Reconcile reads every slot anew, destroys those whose secret has closed (R16), and
// queues for repair each key of which this node should hold a shard and does not.
func (s *Service) Reconcile(ctx context.Context) error {
	if err := s.slots.load(); err != nil {
		return err
	}
	return s.examine(ctx, s.mismatches(func(secretName) {}))
}

// keepScrubbed does Reconcile's work now and then, without holding up any write.
func (s *Service) keepScrubbed(ctx context.Context) {
	for pause := firstScrub; retry.Sleep(ctx, pause); pause = scrubEvery {
		var scratch [SlotSize]byte
		rotted, count := false, 0
		ids := s.mismatches(func(name secretName) {
			_, whole := s.slots.read(scratch[:0], name)
			rotted = rotted || !whole && s.slots.holds(name)
			if count++; count%scrubStep == 0 {
				s.clients.Rest(ctx, leastStepTime)
			}
		})
		if s.noticed.add(ids...); rotted {
			s.examineAll.Ring()
		}
	}
}

// mismatches walks the catalog beside the slots. It returns the backups of which this node holds
// anything but the one shard that it should, and passes the shards that it should hold to visit.
func (s *Service) mismatches(visit func(secretName)) (ids []vault.BackupID) {
	held, self := s.slots.backups(), s.Peers.Self().Id
	slices.SortFunc(held, compareIDs)
	state, release := s.Log.Snapshot()
	defer release()
	for b := range catalog.Backups(state) {
		id, wrap := b.ID(), s.wrapIn(b)
		for ; len(held) > 0 && compareIDs(held[0], id) < 0; held = held[1:] {
			ids = append(ids, held[0])
		}
		holds, should := len(held) > 0 && held[0] == id, slices.Contains(wrap.GetNodes(), self)
		if holds {
			held = held[1:]
		}
		if holds && should {
			visit(secretName{id, wrap.Secret})
		}
		if holds != should || holds && !slices.Equal(s.slots.secrets(id), []uint64{wrap.Secret}) {
			ids = append(ids, id)
		}
	}
	return append(ids, held...)
}

func compareIDs(a, b vault.BackupID) int { return bytes.Compare(a[:], b[:]) }
