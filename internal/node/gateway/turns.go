package gateway

import (
	"context"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// turnsEach is how many of one credential's trees a node reads at once. A tree of a few
// kilobytes can open to a hundred megabytes, which no budget of requests sees.
const turnsEach = 4

// turns makes each credential wait for its own work, and for nobody else's. The zero value is ready.
type turns struct {
	mu    sync.Mutex
	lines map[string]*line
}

type line struct {
	running chan struct{}
	callers int
}

func (t *turns) enter(ctx context.Context, credential string) (leave func(), _ error) {
	t.mu.Lock()
	if t.lines == nil {
		t.lines = map[string]*line{}
	}
	l := t.lines[credential]
	if l == nil {
		l = &line{running: make(chan struct{}, turnsEach)}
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
		return nil, vault.Errorf(vault.Unavailable, "waiting behind the credential's other backups: %v", context.Cause(ctx))
	}
}
