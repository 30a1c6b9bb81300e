package night

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/tools/bench/stage"
)

const (
	// erasedOneIn sets how many old backups go during the last window: 5,200 at full scale.
	erasedOneIn = 10
	// erasersShare is how many backups run at once for each erasure that does.
	erasersShare = 2
	reclaimPoll  = 100 * time.Millisecond
	// reclaimPatience is how long cleanup may take to reclaim its first chunk.
	reclaimPatience = 2 * time.Minute
)

// cleanUp erases some of the first night's backups and then runs cleanup. It closes
// cleaned once all are erased and both sites have reclaimed chunks since. It looks only
// once the night is ending, since each look calls every node.
func (r *run) cleanUp(
	ctx context.Context, background *errgroup.Group, before stage.Usage, figures *Figures, ending <-chan struct{}, cleaned chan<- struct{},
) {
	var doomed []*stage.Saved
	first := r.saved[0]
	for i := range first {
		if !first[i].Locked && len(doomed)*erasedOneIn < len(first) {
			doomed = append(doomed, &first[i])
		}
	}
	background.Go(func() error {
		if err := stage.Each(ctx, doomed, 1+r.AtOnce/erasersShare, r.erase); err != nil {
			return err
		}
		figures.Erased = len(doomed)
		background.Go(func() error {
			_, err := r.Sites[0].GC(ctx)
			return err
		})
		select {
		case <-ending:
		case <-ctx.Done():
		}
		for began := time.Now(); time.Since(began) < reclaimPatience && ctx.Err() == nil; pace.Sleep(ctx, reclaimPoll) {
			now, err := r.Usage(ctx)
			if err != nil {
				return err
			}
			if now.Sites[0].ReclaimedChunks > before.Sites[0].ReclaimedChunks && now.Sites[1].ReclaimedChunks > before.Sites[1].ReclaimedChunks {
				figures.Reclaimed = now.Sites[0].ReclaimedChunks - before.Sites[0].ReclaimedChunks
				close(cleaned)
				return nil
			}
		}
		return errors.New("cleanup reclaimed no chunk inside the window")
	})
}

// dropNight erases all of a night's backups, and cleans up after them.
func (r *run) dropNight(ctx context.Context, night int) error {
	var doomed []*stage.Saved
	for i := range r.saved[night-1] {
		doomed = append(doomed, &r.saved[night-1][i])
	}
	if err := stage.Each(ctx, doomed, r.AtOnce, r.erase); err != nil {
		return err
	}
	_, err := r.Sites[0].GC(ctx)
	return err
}

func (r *run) erase(ctx context.Context, i int, saved *stage.Saved) error {
	if _, err := r.Sites[i%len(r.Sites)].Erase(ctx, saved.ID); err != nil {
		return fmt.Errorf("erase %s: %w", saved.ID, err)
	}
	saved.Erased = true
	return nil
}
