package source

import "context"

// Some reading adds nothing to a backup and can take hours, as the second one of a large device does. It must not pass for a stall.

type pulseKey struct{}

// WithPulse has such reading call pulse as it gets on, from any goroutine.
func WithPulse(ctx context.Context, pulse func()) context.Context {
	return context.WithValue(ctx, pulseKey{}, pulse)
}

// Pulse says that such reading has got further.
func Pulse(ctx context.Context) {
	if pulse, wanted := ctx.Value(pulseKey{}).(func()); wanted {
		pulse()
	}
}
