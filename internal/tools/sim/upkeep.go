package sim

import (
	"context"
	"fmt"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/log/tally/tallytest"
	"github.com/lockvault/lockvault/internal/node/check"
	"github.com/lockvault/lockvault/internal/tools/bench/history"
)

const (
	linksSeen   = "refsets filed as differences, over all looks"
	marksCopied = "files of saved marks copied"
)

// checkPace has the daily check run through the storm in small steps, so that leaders and disks are lost in its midst.
// It does so only in odd seeds, since a check mends things, and might hide that nothing else does.
func (w *world) checkPace() check.Pace {
	if w.seed%2 == 0 {
		return check.Pace{}
	}
	return check.Pace{Every: 3 * time.Second, Poll: time.Second, Retry: time.Second, Step: 4, Share: 8}
}

// checkRoutine demands that each cell ends a daily check after the storm, from whatever cursor that has left.
func (w *world) checkRoutine() {
	if w.checkPace() == (check.Pace{}) {
		return
	}
	first := map[*cell]uint64{}
	for limit := time.Now().Add(patience); ; time.Sleep(time.Second) {
		var stuck *cell
		w.look(func(all states) {
			for at, cells := range w.cells {
				for _, c := range cells {
					state := all[at][c.id]
					if _, known := first[c]; !known && state != nil {
						first[c] = check.Days(state)
					}
					if state == nil || check.Days(state) == first[c] {
						stuck = c
					}
				}
			}
		})
		if stuck == nil {
			return
		} else if time.Now().After(limit) {
			w.fail(history.WorkResumes, "%v has ended no daily check since the faults", stuck)
			return
		}
	}
}

// indexTurn has the index's patrol go round through the storm, in one seed of four.
func (w *world) indexTurn() time.Duration {
	if w.seed%4 != 2 {
		return 0
	}
	return 2 * time.Second
}

// checkIndex demands that the two sites, which keep the same chunks by now, come to index the same number, and no more than they keep.
func (w *world) checkIndex(ctx context.Context, admin *client.Client) {
	if w.indexTurn() == 0 {
		return
	}
	for limit := time.Now().Add(patience); ; time.Sleep(time.Second) {
		status, err := admin.Status(ctx)
		if err != nil {
			w.fail(history.WorkResumes, "long after the faults: %v", err)
			return
		}
		east, west := status.Sites[0], status.Sites[1]
		if east.IndexEntries == west.IndexEntries && east.IndexEntries <= min(east.Chunks, west.Chunks) {
			return
		} else if time.Now().After(limit) {
			w.fail(history.WorkResumes, "the sites keep %d and %d chunks, and index %d and %d", east.Chunks, west.Chunks, east.IndexEntries, west.IndexEntries)
			return
		}
	}
}

var tallies = []tallytest.Machine{
	{Name: rsm.Catalog, Apply: catalog.Apply, Step: catalog.ToTally().Encode(), Done: catalog.Tallied},
	{Name: rsm.Packdir, Apply: packdir.Apply, Step: (&packdir.Command{Tally: true}).Encode(), Done: packdir.Tallied},
}

// wrongSums says which cell lacks the sums of its records, or has others than those give. Comparisons and repairs go by them.
func (w *world) wrongSums(all states) error {
	for at, cells := range w.cells {
		for _, c := range cells {
			for _, m := range tallies {
				state := all[at][c.id]
				if state == nil || !m.Done(state) {
					return fmt.Errorf("%v is down, or has yet to sum its records", c)
				}
				if err := m.Check(state, &rsm.Entry{Site: c.site}); err != nil {
					return fmt.Errorf("%v: %w", c, err)
				}
			}
		}
	}
	return nil
}
