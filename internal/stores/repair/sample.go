package repair

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

// ReadFor reads this cell's packs, oldest first, until all are read or the time is over. It fails as Damaged if it meets
// chunks that backups need and that this site cannot give back. Nodes know of rot only once something has read it.
func (s *Service) ReadFor(ctx context.Context, longest time.Duration) error {
	began := time.Now()
	state, release := s.config.Log.Snapshot()
	defer release()
	step, bytes := refset.Set{}, uint64(0)
	for p := range packdir.Stored(state) {
		for _, member := range packdir.Members(state, p) {
			if kept := member.KeptSlots(); !kept.Empty() {
				step[member.PackID()] = kept
			}
		}
		if lost := p.MissingSlots(); !lost.Empty() { // the twin lacks those too (R21)
			step.Subtract(refset.Of(packdir.RefsOf(state, p.PackID(), lost)...))
		}
		if bytes += p.Bytes; bytes < batchWorkers*batchBytes && len(step) < batchWorkers*batchPacks {
			continue
		}
		if err := s.readNeeded(ctx, step); err != nil || time.Since(began) >= longest {
			return err
		}
		step, bytes = refset.Set{}, 0
	}
	return s.readNeeded(ctx, step)
}

// readNeeded fails if backups reach any of some refs that cannot be read.
func (s *Service) readNeeded(ctx context.Context, refs refset.Set) error {
	lost, _, err := s.Verify(ctx, refs, true)
	if err != nil {
		return err
	}
	needed, err := s.config.Reached(ctx, lost)
	if len(needed) > 0 {
		return vault.Errorf(vault.Damaged, "it cannot read chunks of %s", human.Count(len(needed), "pack"))
	}
	return err
}
