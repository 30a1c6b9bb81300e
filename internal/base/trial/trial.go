// Package trial switches designs under test, night by night, in every process of one machine.
// None of them is safe while nodes fail.
package trial

import (
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

var (
	names atomic.Pointer[[]string]
	cores = runtime.GOMAXPROCS(0)
	file  = os.Getenv("TRIAL_FILE")
)

func init() {
	names.Store(new([]string))
	if file != "" {
		go func() {
			for ; ; time.Sleep(100 * time.Millisecond) {
				flush()
				raw, _ := os.ReadFile(file)
				names.Store(new(strings.Split(string(raw), "+")))
			}
		}()
	}
}

// On reports whether a design is on tonight.
func On(name string) bool { return slices.Contains(*names.Load(), name) }

// Begin turns on the designs that TRIALS lists for a night, and returns their names.
func Begin(night int) string {
	all := strings.Split(os.Getenv("TRIALS"), ",")
	tonight := os.Getenv("TRIAL_FIRST")
	if night > 1 {
		tonight = all[(night-2)%len(all)]
	}
	if runtime.SetMutexProfileFraction(0) > 0 {
		for _, kind := range []string{"mutex", "allocs"} {
			f, _ := os.Create(file + "." + kind)
			_ = pprof.Lookup(kind).WriteTo(f, 0)
		}
	}
	if strings.Contains(tonight, "gc2") {
		runtime.GC()
	}
	threads := cores
	if strings.Contains(tonight, "locks") {
		runtime.SetMutexProfileFraction(10)
		f, _ := os.Create(file + ".before")
		_ = pprof.Lookup("allocs").WriteTo(f, 0)
	} else if strings.Contains(tonight, "gen12") {
		threads = cores * 3 / 8
	}
	runtime.GOMAXPROCS(threads)
	_ = os.WriteFile(file, []byte(tonight), 0o600)
	time.Sleep(300 * time.Millisecond)
	return tonight
}

// GrowStack makes a young goroutine's stack large in one step.
func GrowStack() {
	if On("stack") {
		largeFrame(-1)
	}
}

//go:noinline
func largeFrame(at int) byte {
	if at < 0 {
		return 0
	}
	var frame [6 << 10]byte
	frame[at] = 1
	return frame[at/2]
}
