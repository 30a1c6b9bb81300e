package api

// NoteMissing raises the most shards that any pack or key of the cell lacks.
func (c *CellReport) NoteMissing(shards uint32) {
	c.WorstMissingShards = max(c.WorstMissingShards, shards)
	c.WorstBesidesLosses = new(max(c.GetWorstBesidesLosses(), shards))
}

// MissingBesidesLosses is WorstMissingShards without what is logged as lost at both sites. Nodes of 0.8.0 count that
// too.
func (c *CellReport) MissingBesidesLosses() uint32 {
	if c == nil || c.WorstBesidesLosses == nil {
		return c.GetWorstMissingShards()
	}
	return *c.WorstBesidesLosses
}
