package gateway

import (
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/log/catalog"
)

// backupsPerThread is how many small backups a second keep one thread about a third busy.
const backupsPerThread = 400

// underWayPerThread is how many small backups one thread should have under way.
const underWayPerThread = 80

// tally counts events by the second.
type tally struct {
	mu         sync.Mutex
	since      time.Time
	this, last int
}

// add counts events, and returns those of this second or of the last, whichever are more.
func (t *tally) add(events int) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	if age := time.Since(t.since); age >= 2*time.Second {
		t.since, t.this, t.last = time.Now(), 0, 0
	} else if age >= time.Second {
		t.since, t.this, t.last = t.since.Add(time.Second), 0, t.this
	}
	t.this += events
	return max(t.this, t.last)
}

// countCommit sees the catalog's events, so every gateway knows the load on the whole cell.
func (g *Gateway) countCommit(event []byte) {
	if id, ok := catalog.NewBackupIn(event); ok && id.Home() == g.Peers.Self().SiteID() {
		g.commits.add(1)
	}
}

// fronts returns how many of the cell's nodes it takes to serve its small backups with room to
// spare. The fewer share them, the larger every batch is, and the fewer the calls and syncs.
func (g *Gateway) fronts() int {
	rate := g.commits.add(0)
	// Slow nodes hold the rate down, which would call for fewer fronts still. The backups under way do not fall with it.
	underWay := int(int64(rate) * g.backupTime.Load() / int64(time.Second))
	return min(1+max(rate/backupsPerThread, underWay/underWayPerThread)/g.threads, len(g.Peers.Members()))
}

// noteBackupTime keeps a running mean of the time from Begin to Commit. An update that is lost in a race does not matter.
func (g *Gateway) noteBackupTime(began time.Time) {
	const memory, longest = 64, 4 * time.Second
	if mean := g.backupTime.Load(); !began.IsZero() {
		g.backupTime.Store(mean + (int64(min(time.Since(began), longest))-mean)/memory)
	}
}
