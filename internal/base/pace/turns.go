package pace

import (
	"context"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Turns makes each credential wait for its own work, and for nobody else's.
type Turns struct {
	// Each is how much of one credential's work runs at once.
	Each int

	mu    sync.Mutex
	lines map[string]*line
}

type line struct {
	running chan struct{}
	callers int
}

// Enter waits for a turn.
func (t *Turns) Enter(ctx context.Context, credential string) (leave func(), _ error) {
	t.mu.Lock()
	if t.lines == nil {
		t.lines = map[string]*line{}
	}
	l := t.lines[credential]
	if l == nil {
		l = &line{running: make(chan struct{}, t.Each)}
		t.lines[credential] = l
	}
	l.callers++
	t.mu.Unlock()
	depart := func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if l.callers--; l.callers == 0 {
			delete(t.lines, credential)
		}
	}
	select {
	case l.running <- struct{}{}:
		return func() { <-l.running; depart() }, nil
	case <-ctx.Done():
		depart()
		return nil, vault.Errorf(vault.Unavailable, "waiting behind the credential's other calls: %v", context.Cause(ctx))
	}
}
