package wire

import (
	"context"
	"errors"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// maxRefusingHandlers is how many nodes' handlers may fail a call before Failover
// stops: one node may be cut off from its cell, but two have a common cause.
const maxRefusingHandlers = 2

// Failover returns a Caller that tries the callers in order, those known to be
// slow or down last, until one answers. Calls must be idempotent. If it gives up after a
// try whose outcome was unknown, its error is Unknown.
func Failover(callers ...Caller) Caller { return failover(callers) }

type failover []Caller

// Down reports whether a Caller is known to be down, as a Remote can be.
func Down(c Caller) bool {
	remembers, ok := c.(interface{ Down() bool })
	return ok && remembers.Down()
}

// Down reports whether all the callers are.
func (f failover) Down() bool {
	for _, c := range f {
		if !Down(c) {
			return false
		}
	}
	return true
}

func (f failover) Call(ctx context.Context, method Spec, request, reply Message) error {
	var (
		tries    attempts
		deferred []Caller
	)
	for _, c := range f {
		if Down(c) {
			deferred = append(deferred, c)
			continue
		}
		if !Slow(c) {
			err := callUntilDemoted(ctx, c, method, request, reply)
			if tries.final(ctx, err) {
				return tries.outcome()
			}
			if !errors.Is(err, errTooSlow) {
				continue
			}
		}
		deferred = slices.Insert(deferred, 0, c)
	}
	for _, c := range deferred {
		if tries.final(ctx, c.Call(ctx, method, request, reply)) {
			return tries.outcome()
		}
	}
	if len(f) == 0 {
		return unanswered{vault.Errorf(vault.Unavailable, "%s: there is no node to ask", method.Name)}
	}
	return tries.outcome()
}

// attempts sums up the tries of one call.
type attempts struct {
	vault.Tries
	err      error // the most telling
	handlers int
}

// final takes a try's result, and reports whether to stop.
func (a *attempts) final(ctx context.Context, err error) bool {
	kind := vault.KindOf(err)
	a.Note(err)
	if _, ok := errors.AsType[unanswered](err); ok {
		if a.handlers == 0 && (a.err == nil || vault.KindOf(a.err) == vault.Unavailable && kind != vault.Unavailable) {
			a.err = err
		}
		return ctx.Err() != nil
	}
	a.err = err
	a.handlers++
	return kind != vault.Unavailable && kind != vault.Unknown || a.handlers == maxRefusingHandlers || ctx.Err() != nil
}

func (a *attempts) outcome() error {
	if a.handlers == 0 && a.Unknown() {
		return unanswered{a.GiveUp(a.err)}
	}
	return a.GiveUp(a.err)
}
