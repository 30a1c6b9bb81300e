package api

// ReplacedSince returns the date of the backup whose files were gone and have come back, if that raised an alarm, or 0.
func (c *Churn) ReplacedSince() int64 {
	if !c.GetReturned().GetUnusual() {
		return 0
	}
	return c.Returned.Since
}
