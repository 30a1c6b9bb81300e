package api

// StoredBytes is about what the put adds to a pack.
func (r *PutRequest) StoredBytes() int { return len(r.Sealed) + TotalBytes(r.Drafts) }

// TotalBytes adds up the sizes of a request's nodes.
func TotalBytes(nodes [][]byte) (total int) {
	for _, node := range nodes {
		total += len(node)
	}
	return total
}
