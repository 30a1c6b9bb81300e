package wire_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

// work is a handler, and the kind of call that it serves.
type work struct {
	traits wire.Traits
	from   vault.Identity
	do     func(ctx context.Context, peer wire.Caller)
}

// run returns how long the caller waited, and the handler's context.
func (w work) run(t *testing.T, c *cluster, a *server) (time.Duration, context.Context, error) {
	c.serve("b", 2)
	peer, handling := c.pool(nodeIdentity(1)).At("b", 2), make(chan context.Context, 1)
	method := wire.NewMethod[blob, blob]("work", vault.RoleSource|vault.RoleNode, w.traits)
	method.Handle(a, func(ctx context.Context, _ *vault.Identity, in *blob) (*blob, error) {
		handling <- ctx
		w.do(ctx, peer)
		return in, nil
	})
	began := time.Now()
	err := call(t, method, c.pool(w.from).At("a", 1))
	return time.Since(began), <-handling, err
}

// deafFor ignores its context, as a deadlock would.
func deafFor(d time.Duration) func(context.Context, wire.Caller) {
	return func(context.Context, wire.Caller) { time.Sleep(d) }
}

func queuedFor(d time.Duration) func(context.Context, wire.Caller) {
	return func(ctx context.Context, _ wire.Caller) {
		defer pace.Queue(ctx)()
		time.Sleep(d)
	}
}

// inSteps takes one every four minutes, for two hours.
func inSteps(step func(context.Context, wire.Caller)) func(context.Context, wire.Caller) {
	return func(ctx context.Context, peer wire.Caller) {
		for range 30 {
			time.Sleep(4 * time.Minute)
			step(ctx, peer)
		}
	}
}

func calling(method wire.Method[blob, blob]) func(context.Context, wire.Caller) {
	return func(ctx context.Context, peer wire.Caller) { _, _ = method.Call(ctx, peer, new(blob)) }
}

func batching(ctx context.Context, _ wire.Caller) {
	limits := batch.Limits{InFlight: 1, BatchWeight: 1, QueueWeight: 1}
	_, _ = batch.New(limits, func(ins []int) ([]int, error) { return ins, nil }).Do(ctx, 1, 1)
}

func TestASlowHandlerMayTakeHours(t *testing.T) {
	for name, w := range map[string]work{
		"its calls succeed":   {wire.Ordinary, source, inSteps(calling(echo))},
		"its batches succeed": {wire.Ordinary, source, inSteps(batching)},
		"it is in a queue":    {wire.Ordinary, source, queuedFor(2 * time.Hour)},
		"it is lengthy":       {wire.Lengthy, source, deafFor(2 * time.Hour)},
		"a node calls":        {wire.Ordinary, nodeIdentity(3), deafFor(2 * time.Hour)},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *cluster, _ *testnet.Memory, a *server) {
				_, _, err := w.run(t, c, a)
				require.NoError(t, err)
			})
		})
	}
}

func TestNoCallWaitsForEverOnAHandlerThatGetsNowhere(t *testing.T) {
	const day = 24 * time.Hour
	for name, stuck := range map[string]struct {
		work
		limit time.Duration
	}{
		"it is deadlocked": {work{wire.Ordinary, source, deafFor(2 * day)}, 5 * time.Minute},
		"its peer hangs":   {work{wire.Ordinary, source, calling(block)}, 5 * time.Minute},
		"its calls fail":   {work{wire.Ordinary, source, inSteps(calling(other))}, 5 * time.Minute},
		"it is in a queue": {work{wire.Ordinary, source, queuedFor(2 * day)}, day},
		"it is lengthy":    {work{wire.Lengthy, source, deafFor(2 * day)}, day},
		"a node calls":     {work{wire.Ordinary, nodeIdentity(3), deafFor(2 * day)}, day},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *cluster, _ *testnet.Memory, a *server) {
				waited, handling, err := stuck.run(t, c, a)
				requireKind(t, vault.Unknown, err)
				require.InDelta(t, stuck.limit, waited, float64(5*time.Second))
				time.Sleep(time.Second)
				require.Error(t, handling.Err(), "the handler is told to stop")
			})
		})
	}
}
