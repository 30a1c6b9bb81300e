//go:build unix

package main

import (
	"bytes"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"syscall"
	"time"
)

// Where a process's group and the signals that it ignores are in /proc/PID/stat, counted from after its name.
const groupField, ignoredField = 2, 30

// others yields the folder in /proc and the fields of each other living process. Only Linux has any.
func others(yield func(string, [][]byte) bool) {
	folders, _ := filepath.Glob("/proc/[0-9]*") // the pattern is valid
	for _, folder := range folders {
		stat, _ := os.ReadFile(folder + "/stat") //nolint:gosec // it may have exited
		fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
		if folder != "/proc/"+strconv.Itoa(os.Getpid()) && len(fields) > ignoredField && string(fields[0]) != "Z" && !yield(folder, fields) {
			return
		}
	}
}

// feedingJob goes by this process's own group unless a writer is seen in another, or the parent has taken it into a new one.
func feedingJob() job {
	input, err := os.Readlink("/proc/self/fd/0")
	if err != nil {
		return job{}
	}
	own := strconv.Itoa(syscall.Getpgrp())
	for folder, fields := range others {
		if output, _ := os.Readlink(folder + "/fd/1"); output == input {
			return job{string(fields[groupField]), string(fields[groupField]) != own}
		}
	}
	parent, _ := os.ReadFile("/proc/" + strconv.Itoa(os.Getppid()) + "/comm")
	return job{own, string(parent) == "timeout\n"} // the writer may be another user's
}

// outlivesHangUp reports whether the job's processes, but for this one, all ignore a hang-up. If there are none, it returns ifNone.
func (j job) outlivesHangUp(ifNone bool) bool {
	outlives := ifNone && j.group != ""
	for _, fields := range others {
		if string(fields[groupField]) != j.group {
			continue
		}
		ignored, _ := strconv.ParseUint(string(fields[ignoredField]), 10, 64) // 0 ignores nothing
		if outlives = ignored&(1<<(syscall.SIGHUP-1)) != 0; !outlives {
			break
		}
	}
	return outlives
}

// shield puts a command where no hang-up reaches it. To ignore the signal is not enough: a
// program may undo that and die, while the shell that started it goes on and exits with 0.
func shield(command *exec.Cmd) {
	signal.Ignore(syscall.SIGHUP) // the command inherits this, as from nohup
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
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
