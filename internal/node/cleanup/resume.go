package cleanup

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// Begun returns the newest cycle that a cell's state shows to have begun at its site.
func Begun(r rsm.Reader) vault.Cycle {
	begun := max(packdir.Cycle(r), vault.Cycle(Newest(r).Cycle))
	if epoch := catalog.Epoch(r); epoch > 0 {
		return max(begun, epoch+1)
	}
	return begun
}

// Resume makes it safe for a cell that may have lost the end of its log to mark and sweep
// again (R16). begun is the newest cycle that has begun at the site, which has that many cells.
// behind says that the cell is known to have lost some.
func Resume(ctx context.Context, log rsm.Log, cell vault.CellID, begun vault.Cycle, cells int, behind bool, now time.Time) error {
	if _, err := (&packdir.Command{Resume: &packdir.Resume{Cycle: uint64(begun), Behind: behind}}).Propose(ctx, log); err != nil || begun == 0 {
		return err
	}
	if _, err := log.Propose(ctx, rsm.Catalog, catalog.EpochCommand(begun-1)); err != nil || cell != coordinatingCell {
		return err
	}
	// A cycle's number must never be used twice, or one set of marks could both condemn and reclaim.
	record := &Record{Cycle: uint64(begun), Cells: uint32(cells), BegunUnixMilli: now.UnixMilli(), Recovered: true}
	return record.propose(ctx, log)
}
