package wire

import "slices"

// Stopped reports whether a Caller is known to refuse connections. Unlike silence, that does not come of being slow.
func Stopped(c Caller) bool {
	remembers, ok := c.(interface{ Stopped() bool })
	return ok && remembers.Stopped()
}

// Stopped reports whether the node is down, and not merely silent.
func (r *Remote) Stopped() bool { return r.Down() && !r.Silent() }

// Stopped reports whether all the callers are.
func (f failover) Stopped() bool {
	return !slices.ContainsFunc(f, func(c Caller) bool { return !Stopped(c) })
}
