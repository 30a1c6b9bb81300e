//go:build !linux

package clock

import "time"

var started = time.Now()

// Boot returns a reading that includes time spent in suspend. Leases use it.
// The monotonic clock may stop in suspend here, so the wall clock backs it up.
func Boot() time.Duration {
	now := time.Now()
	return max(now.Sub(started), now.Round(0).Sub(started.Round(0)))
}

// Raw returns a monotonic reading whose rate no time service changes.
func Raw() time.Duration { return time.Since(started) }
