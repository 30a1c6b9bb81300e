package api

// OutOfReach stands in a reply for a chunk that this site lacks, when the other site has not said
// whether it has it. A chunk that is lost is empty, and a sealed one is longer.
func OutOfReach() []byte { return []byte{0} }

// IsOutOfReach reports whether a reply holds OutOfReach in place of a chunk.
func IsOutOfReach(sealed []byte) bool { return len(sealed) == 1 }

// IsAbsent reports whether a chunk is lost or out of reach.
func IsAbsent(sealed []byte) bool { return len(sealed) <= 1 }
