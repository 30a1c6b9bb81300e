//go:build race

package twin

import "runtime"

// The race detector aborts if two threads run a bubble's timers at once (golang/go#78156), and these
// tests simulate weeks. It finds races by what is ordered, and so needs no second thread.
func init() { runtime.GOMAXPROCS(1) }
