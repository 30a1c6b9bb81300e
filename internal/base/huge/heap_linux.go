package huge

import (
	"bytes"
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/internal/base/buf"
)

const (
	// heapBytes of the heap get huge pages, but no more than one part in heapShare of the machine's memory.
	heapBytes, heapShare = 2 << 30, 8
	// stepBytes is small, since the runtime clears all of a step if any of it has been used before.
	stepBytes = 32 << 20
)

// AdviseHeap asks for huge pages for the heap, on a system that gives them only when asked. The runtime
// has no way to ask, but it never unmaps its heap: so this makes it map more, marks that, and
// gives it back untouched. It leaves the collector off.
func AdviseHeap() {
	var system unix.Sysinfo_t
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled") // absent where there are none
	// Where the kernel does not overcommit, each of a host's nodes would be charged for all that it marks.
	overcommit, _ := os.ReadFile("/proc/sys/vm/overcommit_memory")
	if !bytes.Contains(mode, []byte("[madvise]")) || bytes.HasPrefix(overcommit, []byte("2")) || unix.Sysinfo(&system) != nil {
		return
	}
	debug.SetGCPercent(-1)
	markHeap(min(heapBytes, uint64(system.Totalram)*uint64(system.Unit)/heapShare) / stepBytes) //nolint:unconvert // 32 bits on some systems
}

func markHeap(count uint64) {
	steps := make([][]byte, count)
	for i := range steps {
		steps[i] = buf.Make(stepBytes)
	}
	clear(steps)
	debug.FreeOSMemory() // the marks stay
}
