package gateway

import (
	"runtime"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A thread can take about 750 small backups a second. A node is crowded at half of that, and has room at a tenth,
// so that one which had room is not crowded once it has taken over another's share.
const (
	crowdedPerThread = 375
	roomyPerThread   = 75
)

// entryLoad counts the small backups that begin at this node, second by second.
type entryLoad struct {
	mu         sync.Mutex
	began      time.Time
	this, last int
}

// count adds a backup, and returns what its client is told.
func (e *entryLoad) count() api.EntryLoad {
	e.mu.Lock()
	if age := time.Since(e.began); age >= 2*time.Second {
		e.began, e.this, e.last = time.Now(), 0, 0
	} else if age >= time.Second {
		e.began, e.this, e.last = time.Now(), 0, e.this
	}
	e.this++
	rate := max(e.this, e.last)
	e.mu.Unlock()
	switch threads := runtime.GOMAXPROCS(0); {
	case rate > crowdedPerThread*threads:
		return api.EntryLoad_ENTRY_CROWDED
	case rate < roomyPerThread*threads:
		return api.EntryLoad_ENTRY_ROOMY
	}
	return api.EntryLoad_ENTRY_FAIR
}
