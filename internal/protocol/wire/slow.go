package wire

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	// demotedWords end the refusal of a demoted node. docs/formats/wire.md names them, and they may not change.
	demotedWords = " is demoted, since it is slow"
	// refusalMemory is how long a caller takes a node to be demoted on its own word.
	refusalMemory = 5 * time.Second
	// leaveAfter is the least time that a call is given at a node which is demoted meanwhile.
	leaveAfter = SuspectAfter
)

var errTooSlow = fmt.Errorf("%w, which is demoted and has yet to answer", ErrLeft)

// Demoted is the refusal by which a node tells a caller from outside its cell to ask it last.
func Demoted(name string) error { return vault.Errorf(vault.Unavailable, "%s%s", name, demotedWords) }

func (r *Remote) noteRefusal(refusal error) {
	if strings.HasSuffix(refusal.Error(), demotedWords) {
		r.PassOver()
	}
}

// PassOver has this caller alone take the node to be demoted for a few seconds.
func (r *Remote) PassOver() { r.slowUntil.Store(int64(r.pool.now() + refusalMemory)) }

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

// SetSlow demotes the node, or takes it back. The calls that are under way go on.
func (r *Remote) SetSlow(slow bool) { r.slow.Store(slow) }

// callUntilDemoted is for a call that another node could take. It gives up once the call is late and the node is demoted.
func callUntilDemoted(ctx context.Context, c Caller, method Spec, request, reply Message) error {
	ctx, leave := context.WithCancelCause(ctx)
	defer leave(nil)
	look := time.AfterFunc(leaveAfter, func() {
		for !Slow(c) && pace.Sleep(ctx, tickInterval) {
		}
		leave(errTooSlow)
	})
	defer look.Stop()
	err := c.Call(ctx, method, request, reply)
	if err != nil && errors.Is(context.Cause(ctx), errTooSlow) { // work that was cut short gives no verdict
		return unanswered{vault.Errorf(vault.Unknown, "%s: %w", method.Name, errTooSlow)}
	}
	return err
}
