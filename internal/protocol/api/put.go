package api

// StoredBytes is about what the put adds to a pack.
func (r *PutRequest) StoredBytes() int {
	total := len(r.Sealed)
	for _, draft := range r.Drafts {
		total += len(draft)
	}
	return total
}
