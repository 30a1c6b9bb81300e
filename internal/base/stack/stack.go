// Package stack spares short goroutines the cost of growing their stacks.
//
// Each doubling of a stack adjusts every frame on it, which is dear deep inside TLS or a decoder, and next to free
// while there are two or three frames. See journal/night-on-few-nodes.md.
package stack

// frameBytes leads to a stack of 16 KiB, the largest that the runtime caches for each processor.
const frameBytes = 8 << 10

// Grow makes room for a deep call. Call it first in a goroutine.
func Grow() { reserve(false, 0) }

// reserve has a large frame, which it never clears or touches unless use is set.
//
//go:noinline
func reserve(use bool, at int) byte {
	if !use {
		return 0
	}
	var frame [frameBytes]byte
	frame[at/2] = 1
	return frame[at]
}
