//go:build unix

package main

import (
	"bytes"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"syscall"
	"time"
)

// Where a process's group and the signals that it ignores are in /proc/PID/stat, counted from after its name.
const groupField, ignoredField = 2, 30

// jobOutlivesHangUp reports whether the other processes of this one's group, which get a hang-up with it, all ignore it.
// If there are none, it goes by how this one was started. Only Linux can tell.
func jobOutlivesHangUp() bool {
	paths, _ := filepath.Glob("/proc/[0-9]*/stat") // the pattern is valid
	own, group, outlives := "/proc/"+strconv.Itoa(os.Getpid())+"/stat", strconv.Itoa(syscall.Getpgrp()), signal.Ignored(syscall.SIGHUP)
	for _, path := range paths {
		stat, _ := os.ReadFile(path) //nolint:gosec // it may have exited
		fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
		if path == own || len(fields) <= ignoredField || string(fields[groupField]) != group {
			continue
		}
		ignored, _ := strconv.ParseUint(string(fields[ignoredField]), 10, 64) // 0 ignores nothing
		if outlives = ignored&(1<<(syscall.SIGHUP-1)) != 0; !outlives {
			break
		}
	}
	return outlives && len(paths) > 0
}

// awaitSignals returns once the signals that have been sent to this process have reached their channels.
// The one that ends a pipe's writer may otherwise come after the end of the pipe.
func awaitSignals() {
	marker := make(chan os.Signal, 1)
	signal.Notify(marker, syscall.SIGWINCH) // the system hands out lower numbers first
	defer signal.Stop(marker)               // which waits for those that are on their way
	if syscall.Kill(os.Getpid(), syscall.SIGWINCH) == nil {
		select {
		case <-marker:
		case <-time.After(time.Second): // it is blocked
		}
	}
}
