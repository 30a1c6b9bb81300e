// Package cores lets a program keep to one core until its work turns out to be large.
//
// Work of a few dozen milliseconds costs a third more when it is spread over cores: threads are started and woken, each has
// its own share of the heap to fault in, and the kernel interrupts them all as pages change. See journal/later-nights.md.
//
// Only a program's own command calls Spare. Where none has, as in a program that uses package client, nothing here has any effect.
package cores

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
)

var (
	changing sync.Mutex
	// held is how many cores there are while only one is in use, and otherwise 0.
	held atomic.Int64
	// gcPercent is the collector's setting from before Spare.
	gcPercent int
)

// Spare keeps the process to one core until Need is called, unless the user has set GOMAXPROCS. Reads of a slow disk still overlap.
// Until then it collects garbage only at its limit of memory, which the caller must have set.
func Spare() {
	changing.Lock()
	defer changing.Unlock()
	if os.Getenv("GOMAXPROCS") == "" && held.Load() == 0 {
		held.Store(int64(runtime.GOMAXPROCS(1)))
		gcPercent = debug.SetGCPercent(-1)
	}
}

// Need says that the work is large enough for all the cores. It costs next to nothing to repeat.
func Need() {
	if held.Load() == 0 {
		return
	}
	changing.Lock()
	defer changing.Unlock()
	if held.Load() != 0 {
		runtime.SetDefaultGOMAXPROCS()
		debug.SetGCPercent(gcPercent)
		held.Store(0)
	}
}

// Count returns how many cores the work has once it needs them.
func Count() int { return max(int(held.Load()), runtime.GOMAXPROCS(0)) }
