package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/stores/packs"
	"github.com/lockvault/lockvault/internal/stores/shard"
)

// A slot that neither site gives is logged as missing before any shard is stored without it. The leader then
// asks the catalogs whether that is a loss, and goes on seeking it, since a disk may come back.

// seekPause is the least time between two searches for the missing slots, and auditIdle the most.
const seekPause = 5 * time.Second

func (s *Service) markMissing(ctx context.Context, mark *packdir.MarkMissing) error {
	_, err := (&packdir.Command{MarkMissing: mark}).Propose(ctx, s.config.Log)
	return err
}

// withMissing returns the stored packs that have missing slots.
func (s *Service) withMissing() (found []*packdir.Pack) {
	state, release := s.config.Log.Snapshot()
	defer release()
	if packdir.Sum(state).AnyMissing() {
		for p := range packdir.Stored(state) {
			if !p.MissingSlots().Empty() {
				found = append(found, p)
			}
		}
	}
	return found
}

// keepSeeking is the leader's job. Once it has logged a slot as found, ordinary repair puts it back in the shards.
func (s *Service) keepSeeking(ctx context.Context, _ uint64) {
	for ctx.Err() == nil && s.life.Err() == nil {
		start, records := time.Now(), s.withMissing()
		if len(records) == 0 {
			s.missingChanged.WaitFor(ctx, auditIdle)
			continue
		}
		// A failure is a node or a site that does not answer, which others report.
		_ = inBatches(ctx, slices.Values(records), true, func(batch []*packdir.Pack) error { return s.seek(ctx, batch) })
		pace.Sleep(ctx, min(max(restFactor*time.Since(start), seekPause), auditIdle))
	}
}

func (s *Service) seek(ctx context.Context, records []*packdir.Pack) error {
	wants := wantsOf(records, (*packdir.Pack).MissingSlots)
	err := s.fetchInBackground(ctx, wants)
	if err != nil {
		return err
	}
	for _, w := range wants {
		if w.Nodes != nil && w.In == nil {
			err = errors.Join(err, s.packs.Seek(ctx, w))
		}
	}
	return err
}

func (s *Service) fetchInBackground(ctx context.Context, wants []*shard.Want) error {
	leave, err := s.packs.EnterBackground(ctx)
	if err != nil {
		return err
	}
	defer leave()
	_, err = s.packs.FetchOnce(ctx, wants, packs.SlotsAsked(wants), shard.Enough)
	return err
}

// verdict sorts some slots of a stored pack by whether backups reach them.
type verdict struct{ reached, unneeded refset.Slots }

// judge asks the catalogs about slots of stored packs. None counts as unneeded unless every catalog has answered.
func (s *Service) judge(ctx context.Context, slots refset.Set) (_ map[vault.PackID]verdict, unheard error) {
	names, among := map[vault.PackID][]vault.Ref{}, refset.Set{}
	for id := range slots {
		names[id] = s.packs.RefsOf(id, slots[id])
		among.Merge(refset.Of(slices.DeleteFunc(slices.Clone(names[id]), vault.Ref.IsZero)...))
	}
	reached, unheard := s.config.Reached(ctx, among)
	verdicts := map[vault.PackID]verdict{}
	for id := range slots {
		var v verdict
		for at, slot := range slices.Collect(slots[id].All()) {
			if reached.Has(names[id][at]) {
				v.reached = v.reached.With(slot)
			} else if unheard == nil {
				v.unneeded = v.unneeded.With(slot)
			}
		}
		verdicts[id] = v
	}
	return verdicts, unheard
}

// judgeMissing logs which missing slots backups reach.
func (s *Service) judgeMissing(ctx context.Context) error {
	records, missing := s.withMissing(), refset.Set{}
	if len(records) == 0 {
		return nil
	}
	for _, p := range records {
		missing[p.PackID()] = p.MissingSlots()
	}
	verdicts, unheard := s.judge(ctx, missing)
	for _, p := range records {
		v := verdicts[p.PackID()]
		lost, unneeded := v.reached.AndNot(p.ReachedSlots()), v.unneeded.AndNot(p.UnneededSlots())
		if !lost.Empty() {
			s.config.Logger.Error("backups need chunks that neither site can read", "pack", p.PackID().String(), "chunks", lost.Len())
		} else if unneeded.Empty() {
			continue
		}
		if err := s.markMissing(ctx, &packdir.MarkMissing{Pack: p.Id, Reached: packdir.EncodeSlots(lost), Unneeded: packdir.EncodeSlots(unneeded)}); err != nil {
			return err
		}
	}
	return unheard
}

// awaited are the slots that repairs could not get, and that silent nodes may yet give.
type awaited struct {
	mu    sync.Mutex
	slots refset.Set
	rest  time.Time // the catalogs are not asked before it
}

func (a *awaited) add(id vault.PackID, slots refset.Slots) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.slots[id] = slots
}

// giveUpUnneeded follows a round of repairs. It logs as missing the awaited slots that no backup reaches, so that
// the next round goes on without them: the twin has reclaimed those, and the nodes may never return.
func (s *Service) giveUpUnneeded(ctx context.Context) error {
	slots, start := s.awaited.slots, time.Now()
	if s.awaited.slots = (refset.Set{}); len(slots) == 0 || start.Before(s.awaited.rest) {
		return nil
	}
	verdicts, err := s.judge(ctx, slots)
	s.awaited.rest = time.Now().Add(min(restFactor*time.Since(start), auditIdle))
	var all errgroup.Group
	all.SetLimit(rebuilders)
	for id, v := range verdicts {
		if unneeded := packdir.EncodeSlots(v.unneeded); unneeded != nil {
			all.Go(func() error {
				return s.markMissing(ctx, &packdir.MarkMissing{Pack: id[:], Missing: unneeded, Unneeded: unneeded})
			})
		}
	}
	return cmp.Or(all.Wait(), err)
}

// slotsOf returns the slots that this node's copy of a shard has, or none if its table cannot be read.
func (s *Service) slotsOf(key shard.Key, p *packdir.Pack) (slots refset.Slots, ok bool) {
	reader := s.store.NewReader()
	defer reader.Close()
	raw, _ := reader.Read(key, p.AllSlots(), true)
	table, err := pack.ParseTable(raw)
	if err != nil {
		return nil, false
	}
	return table.Slots, true
}
