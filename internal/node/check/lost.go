package check

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/packs"
	"github.com/lockvault/lockvault/internal/stores/repair"
)

// repairPatience is how long a check waits for repairs before it gives up as Unavailable.
const repairPatience = 30 * time.Second

var errUnderRepair = vault.Errorf(vault.Unavailable, "packs are being repaired, or wait for the other site")

// verify is Repair.Inspect, but waits until a repair has brought back, or given up on, what the site
// lacks. A backup must not be marked damaged for chunks that are on their way.
func (s *service) verify(ctx context.Context, b *batch, how depth) (found repair.Verified, err error) {
	readData := how == data
	if how == directory {
		found, err = s.Repair.LookUp(ctx, b.refs)
	} else {
		found, err = s.Repair.Inspect(ctx, b.refs, readData)
	}
	lost := found.Lost
	if err != nil || len(lost) == 0 {
		return found, err
	}
	err = pace.Retry(ctx, repairPatience, func() error {
		// No repair looks at chunks that the directory does not keep.
		if err := s.Log.Barrier(ctx); err != nil {
			return err
		}
		state, release := s.Log.Snapshot()
		lost.Subtract(lost.Without(b.stillReached(state)))
		release()
		if err := s.Repair.Account(ctx, lost); err != nil {
			return err
		}
		again, err := s.Repair.Inspect(ctx, lost, readData)
		if err != nil {
			return err
		}
		lost, found.Unheard = again.Lost, append(found.Unheard, again.Unheard...)
		return s.goneForGood(ctx, lost.Without(found.Suspect))
	})
	found.Lost = lost
	return found, err
}

// goneForGood asks for the chunks as a client would, which fails while a repair is due.
func (s *service) goneForGood(ctx context.Context, refs refset.Set) error {
	for some := range slices.Chunk(slices.Collect(refs.All()), readChunks) {
		sealed, err := s.Packs.Read(ctx, some, packs.Backup)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(sealed, func(chunk []byte) bool { return chunk != nil }) {
			return errUnderRepair
		}
	}
	return nil
}

// pastRepairs makes a fetch wait for the repair of chunks that go missing during the check, and not call them damaged.
func (s *service) pastRepairs(fetch tree.Fetch) tree.Fetch {
	return func(ctx context.Context, pointers []vault.Pointer) ([][]byte, error) {
		plains, err := fetch(ctx, pointers)
		if vault.KindOf(err) != vault.Damaged {
			return plains, err
		}
		refs := make([]vault.Ref, len(pointers))
		for i := range pointers {
			refs[i] = pointers[i].Ref
		}
		if err := pace.Retry(ctx, repairPatience, func() error {
			sealed, err := s.Packs.Read(ctx, refs, packs.Backup)
			if err == nil && slices.ContainsFunc(sealed, api.IsOutOfReach) {
				return errUnderRepair
			}
			return err
		}); err != nil {
			return nil, err
		}
		return fetch(ctx, pointers)
	}
}
