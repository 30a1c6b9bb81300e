package retention

import (
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/log/catalog"
)

// PutOff is the backups that are due, and that wait because the sites have lately been apart (R13).
type PutOff struct {
	Backups uint64
	// For is how much longer the sites must be in touch.
	For time.Duration
}

// tally counts them among a pass's refusals, from any goroutine.
type tally struct {
	mu sync.Mutex
	PutOff
}

func (t *tally) note(refusal *catalog.Refusal) {
	if !refusal.PutOff {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.Backups, t.For = t.Backups+1, max(t.For, time.Duration(refusal.Wait))
}
