package main

import (
	"os"
	"runtime/debug"
)

// clientMemory keeps a backup or a restore under 300 MB in all.
const clientMemory = 230 << 20

// limitMemory makes the collector work harder rather than let the heap double.
func limitMemory() (undo func()) {
	before := debug.SetMemoryLimit(-1)
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(clientMemory)
	}
	return func() { debug.SetMemoryLimit(before) }
}
