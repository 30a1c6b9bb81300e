package repair

import (
	"context"
	"errors"
	"slices"
	"time"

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

// judgeMissing logs which missing slots backups reach. None counts as unneeded unless every catalog has answered.
func (s *Service) judgeMissing(ctx context.Context) error {
	records, among := s.withMissing(), refset.Set{}
	if len(records) == 0 {
		return nil
	}
	names := make([][]vault.Ref, len(records))
	for i, p := range records {
		names[i] = s.packs.RefsOf(p.PackID(), p.MissingSlots())
		among.Merge(refset.Of(slices.DeleteFunc(slices.Clone(names[i]), vault.Ref.IsZero)...))
	}
	reached, unheard := s.config.Reached(ctx, among)
	for i, p := range records {
		var lost, unneeded refset.Slots
		for at, slot := range slices.Collect(p.MissingSlots().All()) {
			if reached.Has(names[i][at]) {
				lost = lost.With(slot)
			} else if unheard == nil {
				unneeded = unneeded.With(slot)
			}
		}
		lost, unneeded = lost.AndNot(p.ReachedSlots()), unneeded.AndNot(p.UnneededSlots())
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
