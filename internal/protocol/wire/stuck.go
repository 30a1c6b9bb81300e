package wire

import (
	"context"
	"runtime/pprof"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// A caller waits for as long as its pings are answered. So whoever answers them also sees to it that the handlers get
// somewhere. A handler advances when a call or a batch that it waits for succeeds. One that has not for too long is
// cancelled, and its caller is told Unknown at once, as if the connection had broken: the handler may never return.

const (
	// StuckAfter is that time for a client's call. It outlasts the limit of any single step.
	StuckAfter = 5 * time.Minute
	// lengthyStuckAfter is for a Lengthy call, one that is in a queue, and a node's, whose caller sets any shorter limit.
	lengthyStuckAfter = 24 * time.Hour
	// The handlers are looked at every lookGap, as pings come. A gap over longestLookGap was a pause of either end.
	lookGap        = time.Second
	longestLookGap = 2 * pingAnyway
	// stacksGap is the least time between two logs of all goroutines.
	stacksGap = time.Hour
)

// handling is a call that a handler has yet to answer.
type handling struct {
	method   *Spec
	cancel   context.CancelFunc
	progress pace.Progress

	// The reader's.
	idle  time.Duration
	stuck bool
}

// hasJustStuck counts the time since the last look.
func (h *handling) hasJustStuck(elapsed time.Duration, from *vault.Identity) bool {
	advanced, queued := h.progress.Look()
	if advanced || h.stuck {
		h.idle = 0
		return false
	}
	limit := StuckAfter
	if queued || h.method.Is(Lengthy) || from.Has(vault.RoleNode) {
		limit = lengthyStuckAfter
	}
	h.idle += elapsed
	h.stuck = h.idle >= limit
	return h.stuck
}

// endStuckCalls runs in the reader.
func (c *inbound) endStuckCalls() {
	elapsed := min(time.Since(c.lastLook), longestLookGap)
	if elapsed < lookGap {
		return
	}
	c.lastLook = time.Now()
	stuck := map[uint32]*handling{}
	c.mu.Lock()
	for call, h := range c.running {
		if h.hasJustStuck(elapsed, c.from) {
			stuck[call] = h
		}
	}
	c.mu.Unlock()
	for call, h := range stuck {
		err := vault.Errorf(vault.Unknown, "the node got no further with %s for %v, and gave it up", h.method.Name, h.idle.Round(time.Minute))
		c.send(errorFrame(frameError, call, err), false)
		go func() {
			c.server.logStuck(h.method.Name) // while the handler still is where it stuck
			h.cancel()
		}()
	}
}

func (s *Server) logStuck(method string) {
	var stacks strings.Builder
	s.stacks.Do(func() { _ = pprof.Lookup("goroutine").WriteTo(&stacks, 1) }) // this form has no arguments, and so no keys
	s.config.Logger.Error("a call got no further, and was given up", "method", method, "goroutines", stacks.String())
}
