package check

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/stores/packs"
)

// repairPatience is how long a check waits for repairs before it gives up as Unavailable.
const repairPatience = 30 * time.Second

// verify is Repair.Verify, but waits until a repair has brought back, or given up on, what the site
// lacks. A backup must not be marked damaged for chunks that are on their way.
func (s *service) verify(ctx context.Context, refs refset.Set, readData bool) (lost, suspect refset.Set, err error) {
	if lost, suspect, err = s.Repair.Verify(ctx, refs, readData); err != nil || len(lost) == 0 {
		return lost, suspect, err
	}
	err = pace.Retry(ctx, repairPatience, func() error {
		still, _, err := s.Repair.Verify(ctx, lost, readData)
		if err != nil {
			return err
		}
		lost = still
		return s.goneForGood(ctx, lost.Without(suspect))
	})
	return lost, suspect, err
}

// goneForGood asks for one chunk of each pack as a client would, which fails while a repair is due.
func (s *service) goneForGood(ctx context.Context, refs refset.Set) error {
	var samples []vault.Ref
	for id, slots := range refs {
		for slot := range slots.All() {
			samples = append(samples, vault.Ref{Pack: id, Slot: slot})
			break
		}
	}
	for some := range slices.Chunk(samples, readChunks) {
		sealed, err := s.Packs.Read(ctx, some, packs.Backup)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(sealed, func(chunk []byte) bool { return chunk != nil }) {
			return vault.Errorf(vault.Unavailable, "packs are being repaired, or wait for the other site")
		}
	}
	return nil
}
