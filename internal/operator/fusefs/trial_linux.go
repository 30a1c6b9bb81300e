package fusefs

import (
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// These are experiments, chosen by LOCKVAULT_MOUNT_TRIAL: see journal/mount.md.
var trial = os.Getenv("LOCKVAULT_MOUNT_TRIAL")

func has(word string) bool { return strings.Contains(trial, word) }

type trialState struct{ steps, cpu int }

var warmCPU, warmUntil atomic.Int64
var warming atomic.Bool

func pin(cpu int, idle bool) {
	runtime.LockOSThread()
	var set unix.CPUSet
	set.Set(cpu)
	if idle {
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0)
	}
	_ = unix.SchedSetaffinity(0, &set)
}

func (t *trialState) end() {}

func (t *trialState) step(r *readers) {
	if t.steps++; t.steps%64 != 0 || !has("follow") && !has("warm") {
		return
	}
	stat, err := os.ReadFile("/proc/" + strconv.Itoa(int(r.caller)) + "/stat")
	if err != nil {
		return
	}
	cpu, _ := strconv.Atoi(strings.Fields(string(stat))[38])
	if has("follow") && t.cpu != cpu+1 {
		t.cpu = cpu + 1
		pin(cpu, has("idle"))
	}
	warmCPU.Store(int64(cpu))
	warmUntil.Store(time.Now().Add(5 * time.Millisecond).UnixNano())
	if has("warm") && !warming.Swap(true) {
		go func() { // it keeps the caller's processor from halting
			defer warming.Store(false)
			for on := int64(-1); time.Now().UnixNano() < warmUntil.Load(); {
				if want := warmCPU.Load(); want != on {
					on = want
					pin(int(on), true)
				}
			}
		}()
	}
}
