package site

// reservePart makes a tenth of a node's space for shards the reserve for backups.
const reservePart = 10

// SpareRoom returns the bytes that a node may spend on the shards of a cellmate that is down. It is what the node has free,
// less the reserve for backups, and is below zero once backups have begun to use that.
func SpareRoom(used, free int64) int64 { return free - (used+free)/reservePart }
