package wire

// Silent reports whether a Caller is known to be down by its silence, as a Remote can be.
func Silent(c Caller) bool {
	remembers, ok := c.(interface{ Silent() bool })
	return ok && remembers.Silent()
}

// Stopped reports whether the node refuses connections. Unlike silence, that does not come of being slow.
func (r *Remote) Stopped() bool { return r.Down() && !r.Silent() }
