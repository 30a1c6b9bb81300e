//go:build unix

package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// Fields of /proc/PID/stat, counted from after the name. The page faults of a process's dead children grow with each that it reaps.
const stateField, groupField, sessionField, terminalField, reapedField, ignoredField = 0, 2, 3, 4, 8, 30

// process has no stat if it has exited, or the system is not Linux.
type process struct {
	id   int
	stat [][]byte
}

func readProcess(id int) process {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", id))
	return process{id, bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])}
}

func (p process) number(field int) (n int) {
	if field < len(p.stat) {
		n, _ = strconv.Atoi(string(p.stat[field]))
	}
	return n
}

func (p process) file(descriptor int) string {
	name, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", p.id, descriptor)) // another user's cannot be read
	return name
}

func lacksTerminal(id int) bool { return readProcess(id).number(terminalField) == 0 }

func otherProcesses(yield func(process) bool) {
	folders, _ := filepath.Glob("/proc/[0-9]*") // the pattern is valid
	for _, folder := range folders {
		id, _ := strconv.Atoi(filepath.Base(folder))
		if p := readProcess(id); id != os.Getpid() && len(p.stat) > ignoredField && !yield(p) {
			return
		}
	}
}

// census describes the processes that may write a stream. Two are equal only if none was born or died between them.
type census struct {
	members string
	immune  bool // they all ignore a hang-up
}

func (w *hangUpWatch) census() census {
	c, readable := census{immune: !w.unseen}, false
	for p := range otherProcesses {
		readable = true
		if witness, watched := w.witnesses[p.number(groupField)]; !watched || witness != nil && witness.command.Process.Pid == p.id {
			continue
		}
		dead := string(p.stat[stateField]) == "Z"
		c.members += fmt.Sprintln(p.id, dead, p.number(reapedField))
		c.immune = c.immune && (dead || p.number(ignoredField)&(1<<(syscall.SIGHUP-1)) != 0)
	}
	c.immune = c.immune && readable
	return c
}

// pipeline returns the programs that can be seen to write to standard input, or to the input of one that does.
func pipeline() (writers []process) {
	byOutput := map[string][]process{}
	for p := range otherProcesses {
		if output := p.file(1); output != "" && !strings.HasPrefix(output, "/dev/") { // a terminal, or /dev/null
			byOutput[output] = append(byOutput[output], p)
		}
	}
	// A program that starts the backup may feed it through any descriptor.
	links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", os.Getppid())) // the pattern is valid
	for _, link := range links {
		if info, err := os.Lstat(link); err == nil && info.Mode()&0o600 == 0o200 {
			if output, _ := os.Readlink(link); strings.HasPrefix(output, "pipe:") {
				byOutput[output] = append(byOutput[output], readProcess(os.Getppid()))
			}
		}
	}
	stages := []process{{id: os.Getpid()}}
	for i := 0; i < len(stages); i++ {
		input := stages[i].file(0)
		stages = append(stages, byOutput[input]...)
		delete(byOutput, input)
	}
	return stages[1:]
}

// startedByTimeout reports whether timeout(1) has taken this process out of its pipeline's group.
func startedByTimeout() bool {
	parent, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", os.Getppid()))
	return string(parent) == "timeout\n"
}
