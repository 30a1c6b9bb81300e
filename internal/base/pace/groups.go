package pace

import (
	"slices"
	"sync"
	"time"
)

const (
	// groupsEndAfter is the longest pause between groups, which gather for up to half a second and may then be slow.
	groupsEndAfter = 1500 * time.Millisecond
	// Requests that are less than sameGroup apart came together.
	sameGroup = 5 * time.Millisecond
	// A stream of groups has ended after gapsToEnd times the longest of its last recentGaps.
	gapsToEnd  = 3
	recentGaps = 8
)

// groupGaps learns how far apart groups come, which is some tens of milliseconds in a small cluster and half a second
// in a large one. A fixed wait would either take a gap for the end, or hold up the cleanup that follows a small night.
type groupGaps struct {
	mu   sync.Mutex
	last time.Time
	gaps [recentGaps]time.Duration
	next int
}

// note counts a request, and returns how long a pause after it must last to be the end. The pause before a stream
// is one of its gaps, so a stream that has only just begun gets the longest wait.
func (g *groupGaps) note(now time.Time) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	if gap := now.Sub(g.last); gap >= sameGroup {
		g.gaps[g.next], g.next = min(gap, groupsEndAfter), (g.next+1)%recentGaps
	}
	g.last = now
	return gapsToEnd * slices.Max(g.gaps[:])
}
