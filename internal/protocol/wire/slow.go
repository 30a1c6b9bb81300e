package wire

import (
	"errors"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	// demotedWords end the refusal of a demoted node. docs/formats/wire.md names them, and they may not change.
	demotedWords = " is demoted, since it is slow"
	// refusalMemory is how long a caller takes a node to be demoted on its own word.
	refusalMemory = 5 * time.Second
)

// Demoted is the refusal by which a node tells a caller from outside its cell to ask it last.
func Demoted(name string) error { return vault.Errorf(vault.Unavailable, "%s%s", name, demotedWords) }

func (r *Remote) noteRefusal(refusal error) {
	if strings.HasSuffix(refusal.Error(), demotedWords) {
		r.slowUntil.Store(int64(r.pool.now() + refusalMemory))
	}
}

// Slow reports whether a Caller has been demoted as slow. It still takes calls, for which it should be the last choice.
func Slow(c Caller) bool {
	knows, ok := c.(interface{ Slow() bool })
	return ok && knows.Slow()
}

// Slow reports whether the node has been demoted.
func (r *Remote) Slow() bool {
	until := time.Duration(r.slowUntil.Load())
	return r.slow.Load() || until != 0 && r.pool.now() < until
}

// LatelySilent reports whether the node has come back from a silence, and so will be waited for longer in its next.
func (r *Remote) LatelySilent() bool { return r.leeway.at(r.pool.now()) > 0 }

// SetSlow demotes the node, or takes it back. Demoting it fails the calls that are
// under way, as a broken connection would, so that their callers turn to other nodes.
func (r *Remote) SetSlow(slow bool) {
	if was := r.slow.Swap(slow); was || !slow {
		return
	}
	r.mu.Lock()
	open := r.lanes
	r.mu.Unlock()
	for _, c := range open {
		if c == nil {
			continue
		}
		end := ending{cause: c.unreachable(errors.New("it is too slow"))}
		if c.mu.Lock(); c.closed || c.heavy { // only closing frees a caller who is stuck in a write
			c.failLocked(end)
		} else {
			c.failCalls(end)
		}
	}
}

// HangUpOnClients closes every client's connection. They repeat their calls elsewhere.
func (s *Server) HangUpOnClients() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for conn, c := range s.open {
		if c != nil {
			go func() { _ = conn.Close() }()
		}
	}
}
