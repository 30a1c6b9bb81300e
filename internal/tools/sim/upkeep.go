package sim

import (
	"time"

	"github.com/lockvault/lockvault/internal/node/check"
	"github.com/lockvault/lockvault/internal/tools/bench/history"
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
