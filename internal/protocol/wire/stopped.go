package wire

// Stopped reports whether the node refuses connections. Unlike silence, that does not come of being slow.
func (r *Remote) Stopped() bool { return r.Down() && !r.Silent() }
