package pace

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

const (
	// groupsEndAfter is the longest pause between groups, which gather for up to half a second and may then be slow.
	groupsEndAfter = 1500 * time.Millisecond
	// Requests that are less than sameGroup apart came together.
	sameGroup = 5 * time.Millisecond
	// A stream of groups has ended after gapsToEnd times the median of the last recentGaps.
	gapsToEnd  = 3
	recentGaps = 7
)

// groupGaps learns how far apart groups come, which is some tens of milliseconds in a small cluster and half a second
// in a large one. A fixed wait would either take a gap for the end, or hold up the cleanup that follows a small night.
type groupGaps struct {
	mu    sync.Mutex
	last  time.Time
	gaps  [recentGaps]time.Duration
	seen  int
	usual time.Duration // zero until a gap has been seen
}

// note counts a request, and returns how long a pause after it must last to be the end. It goes by the median,
// since a night's machines come in waves, and the lull between two says nothing of how long a group takes.
func (g *groupGaps) note(now time.Time) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	if gap := now.Sub(g.last); gap >= sameGroup && gap < groupsEndAfter {
		g.gaps[g.seen%recentGaps] = gap
		g.seen++
		known := slices.Sorted(slices.Values(g.gaps[:min(g.seen, recentGaps)]))
		g.usual = known[len(known)/2]
	}
	g.last = now
	return cmp.Or(gapsToEnd*g.usual, groupsEndAfter)
}
