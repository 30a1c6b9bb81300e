package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// Boot returns a monotonic reading that includes time spent in suspend. Leases use it.
func Boot() time.Duration { return read(unix.CLOCK_BOOTTIME) }

// Raw returns a monotonic reading whose rate no time service changes. They do change that of package time, by up to a tenth.
func Raw() time.Duration { return read(unix.CLOCK_MONOTONIC_RAW) }

func read(clock int32) time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(clock, &now); err != nil {
		panic(err) // every kernel that Go supports has these clocks
	}
	return time.Duration(now.Nano())
}
