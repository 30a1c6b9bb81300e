// Package trial switches designs under test, night by night, in every process of one machine.
// None of them is safe while nodes fail.
package trial

import (
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

var (
	names atomic.Pointer[[]string]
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
	tonight := ""
	if night > 1 {
		tonight = all[(night-2)%len(all)]
	}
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
