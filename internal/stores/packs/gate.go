package packs

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	// A read costs its count of refs, within these bounds.
	leastCost, mostCost = 4, 128
	// gateRoom is the cost that runs at once, and yieldedRoom what the others get of it while critical reads go on.
	gateRoom, yieldedRoom = 8 * mostCost, mostCost
	// criticalEcho is how long others keep yielding after a critical read, whose next is on its way.
	criticalEcho = 100 * time.Millisecond
	// maxWaiting bounds the queue of each priority.
	maxWaiting = 8192
)

// gate lets reads in by priority. Each priority may run one unless it is paused, so none starves.
type gate struct {
	mu           sync.Mutex
	running      [priorities]int
	waiting      [priorities][]*waiter
	lastCritical time.Time

	pausedUntil, allowanceBack time.Time
	release                    *time.Timer // fires at pausedUntil
}

type waiter struct {
	cost     int
	admitted chan struct{}
}

func (g *gate) enter(ctx context.Context, priority Priority, refs int) (leave func(), err error) {
	w := &waiter{cost: min(max(refs, leastCost), mostCost), admitted: make(chan struct{})}
	g.mu.Lock()
	if g.paused(priority) && refs <= leastCost { // too small to be in the way
		priority = Backup
	}
	if len(g.waiting[priority]) >= maxWaiting {
		g.mu.Unlock()
		return nil, vault.Errorf(vault.Busy, "the node is reading all that it can")
	}
	g.waiting[priority] = append(g.waiting[priority], w)
	g.admit()
	g.mu.Unlock()
	select {
	case <-w.admitted:
		return func() { g.leave(priority, w) }, nil
	case <-ctx.Done():
		g.leave(priority, w)
		return nil, vault.Errorf(vault.Unavailable, "waiting to read: %v", context.Cause(ctx))
	}
}

func (g *gate) leave(priority Priority, w *waiter) {
	g.mu.Lock()
	defer g.mu.Unlock()
	select {
	case <-w.admitted:
		g.running[priority] -= w.cost
	default:
		g.waiting[priority] = slices.DeleteFunc(g.waiting[priority], func(other *waiter) bool { return other == w })
	}
	if priority == Critical {
		g.lastCritical = time.Now()
	}
	g.admit()
}

// admit counts against each priority what it and those above it run. The caller holds mu.
func (g *gate) admit() {
	above, room := 0, gateRoom
	for priority := range priorities {
		queue := g.waiting[priority]
		for ; len(queue) > 0 && !g.paused(priority) && (g.running[priority] == 0 || above+g.running[priority]+queue[0].cost <= room); queue = queue[1:] {
			g.running[priority] += queue[0].cost
			close(queue[0].admitted)
		}
		g.waiting[priority], above = queue, above+g.running[priority]
		if above > 0 && priority == Critical || time.Since(g.lastCritical) < criticalEcho {
			room = yieldedRoom
		}
	}
}
