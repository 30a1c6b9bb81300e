//go:build !linux

package huge

// AdviseHeap does nothing on this system.
func AdviseHeap() {}
