package main

import (
	"os"
	"runtime/debug"
)

// clientMemory keeps a backup or a restore under 300 MB in all.
const clientMemory = 230 << 20

// gcPercent spares a heap that is still small most of its collections.
const gcPercent = 400

// limitMemory makes the collector work harder near the limit, and less far from it.
func limitMemory() (undo func()) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return func() {}
	}
	limit, percent := debug.SetMemoryLimit(clientMemory), debug.SetGCPercent(gcPercent)
	return func() {
		debug.SetMemoryLimit(limit)
		debug.SetGCPercent(percent)
	}
}
