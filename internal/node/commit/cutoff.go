package commit

import (
	"context"
	"errors"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A node that is cut off from its cell may still answer its clients' pings. Each step of their backups would wait
// there for an election that it cannot see, while the rest of the cell works. So it stops, and they go elsewhere.

// cutOffPoll is how often work that has lasted a suspicious time looks whether its node is cut off.
const cutOffPoll = 100 * time.Millisecond

var errCutOff = errors.New("the node cannot reach most of its cell")

// UntilCutOff returns a context that ends, with errCutOff, once this node is cut off.
func (c *Committer) UntilCutOff(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	watch := time.AfterFunc(wire.SuspectAfter, func() {
		for !c.CutOff() {
			if !pace.Sleep(ctx, cutOffPoll) {
				return
			}
		}
		cancel(errCutOff)
	})
	return ctx, func() {
		watch.Stop()
		cancel(nil)
	}
}

// WasCutOff reports whether such a context has ended for that reason.
func WasCutOff(ctx context.Context) bool { return errors.Is(context.Cause(ctx), errCutOff) }
