//go:build unix

package status

import (
	"io/fs"
	"syscall"
	"time"
)

// ProcessorTime returns what this process has used so far.
func ProcessorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it cannot fail for this process
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// heldBytes is a file's length without its holes.
func heldBytes(info fs.FileInfo) uint64 {
	const blockBytes = 512
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return uint64(min(info.Size(), stat.Blocks*blockBytes))
	}
	return uint64(info.Size())
}
