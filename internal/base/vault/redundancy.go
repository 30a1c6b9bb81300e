package vault

// CellFailures is how many nodes of one cell may be lost or silent at once. Every quorum among a cell's nodes
// is sized by it: what more than CellFailures nodes hold, a survivor holds.
const CellFailures = 2

// Voters is how many of a cell's nodes vote, if it has that many. With seven, a whole
// cell restarts safely with two nodes dead and a third rolled back (R16).
const Voters = 7

// The erasure code of a backup key's secret. It never changes: an erasure counts the shards that it has destroyed (R15).
const (
	KeyDataShards   = 4
	KeyParityShards = CellFailures
	KeyShards       = KeyDataShards + KeyParityShards
)

// The narrowest erasure code of packs, which fits every cell. No key and no quorum depends on it.
// What concerns one pack goes by that pack's own pack.Geometry.
const (
	PackDataShards   = 4
	PackParityShards = CellFailures
	PackShards       = PackDataShards + PackParityShards
)

// LeastWriters is how many nodes of a cell must take shards for it to store a backup: its key, and its packs.
const LeastWriters = max(KeyShards, PackShards)
