package source

// unwritten finds nothing, since this system has no call that tells.
func (handle) unwritten(_, _ int64) (start, end int64, found bool) { return 0, 0, false }
