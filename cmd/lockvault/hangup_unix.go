//go:build unix

package main

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"os/signal"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

var errHungUp = errors.New("a hang-up reached the programs that write the data, and may have cut it short: to outlive the terminal, run the whole job under setsid")

const censusInterval = 200 * time.Millisecond

// hangUpWatch keeps one rule (R17): a stream fails if a hang-up reached its writers' process groups,
// unless the same processes are in them before and after it, and all ignore it.
// Exit statuses do not count, since a shell may hide its child's death.
type hangUpWatch struct {
	mu        sync.Mutex
	witnesses map[int]*witness // by process group; nil if it can have none
	// own gets this process's hang-ups if a witness is missing: sudo, for one, passes on to it alone one that killed the writer.
	own chan os.Signal
	// leaders lead the sessions of writers that can have no witness. The loss of their terminal stands for a hang-up.
	leaders []int
	killed  []func() bool // tell whether those writers have died of one
	unseen  bool          // the pipe's writer is in no census
	before  census        // the last one that is known to be from before a hang-up
	err     error
}

// watchHangUps returns the check for the end of the stream, or nil if no program writes it.
// It leaves SIGHUP as a command should inherit it.
func (a *app) watchHangUps(command bool) func() error {
	piped, ownGroup := a.inputIsPiped(), syscall.Getpgrp()
	if !piped && !command {
		return nil
	}
	w := &hangUpWatch{witnesses: map[int]*witness{ownGroup: startWitness(ownGroup)}}
	var writers []process
	if piped {
		writers = pipeline()
		if w.unseen = len(writers) == 0 && !writersAreDone(); w.unseen && startedByTimeout() {
			w.watchTerminal(readProcess(os.Getpid()))
		}
	}
	for _, writer := range writers {
		group := writer.number(groupField)
		if w.witnesses[group] == nil {
			w.witnesses[group] = startWitness(group)
		}
		if w.witnesses[group] == nil {
			w.watchTerminal(writer)
			w.killed = append(w.killed, watchDeath(writer))
		}
	}
	if w.unseen || slices.Contains(slices.Collect(maps.Values(w.witnesses)), nil) {
		w.own = make(chan os.Signal, 1)
		signal.Notify(w.own, syscall.SIGHUP)
	}
	w.passOnNohup()
	go func() {
		// Nothing excuses a hang-up once a program has been seen to heed one. The first look may come before nohup has done its work.
		for first := true; ; first = false {
			if before, err := w.look(); err != nil || !before.immune && !first {
				return
			}
			time.Sleep(censusInterval)
		}
	}()
	return func() error { _, err := w.look(); return err }
}

func (w *hangUpWatch) watchTerminal(of process) {
	if leader := of.number(sessionField); !lacksTerminal(leader) {
		w.leaders = append(w.leaders, leader)
	}
}

var startedUnderNohup = signal.Ignored(syscall.SIGHUP)

func (w *hangUpWatch) passOnNohup() {
	if startedUnderNohup && w.own == nil {
		signal.Ignore(syscall.SIGHUP)
	}
}

// look applies the rule to the time since the last look.
func (w *hangUpWatch) look() (census, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.census()
	switch {
	case w.err != nil:
	case slices.ContainsFunc(w.killed, func(killed func() bool) bool { return killed() }):
		w.err = errHungUp
	case !w.struck():
		w.before = now
	case !w.before.immune || w.census() != w.before:
		w.err = errHungUp
	}
	return w.before, w.err
}

// struck reports whether a hang-up has come since the last call, and makes ready for the next.
func (w *hangUpWatch) struck() (struck bool) {
	for group, old := range w.witnesses {
		if old != nil && !old.alive() {
			outliveReaders() // or else the new one may inherit nohup
			struck, w.witnesses[group] = true, startWitness(group)
			if w.passOnNohup(); w.witnesses[group] == nil {
				w.before.immune = false // the next one would go unseen
			}
		}
	}
	if w.own != nil {
		awaitSignals()
	}
	leaders := len(w.leaders)
	w.leaders = slices.DeleteFunc(w.leaders, lacksTerminal)
	select {
	case <-w.own:
		return true
	default:
		return struck || len(w.leaders) < leaders
	}
}

func (a *app) inputIsPiped() bool {
	file, ok := a.stdin.(*os.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) != 0
}

// writersAreDone reports whether all of standard input is in its pipe already.
func writersAreDone() bool {
	input := []unix.PollFd{{Fd: 0, Events: unix.POLLIN}}
	_, err := unix.Poll(input, 0)
	return err == nil && input[0].Revents&unix.POLLHUP != 0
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
