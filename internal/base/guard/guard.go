// Package guard keeps a panic in work for one client from ending the process, and with it every
// other client's work. Each goroutine that reads what a client sent runs under it.
//
// A state machine never does: a replica that cannot apply its log must stop.
package guard

import (
	"log/slog"
	"runtime/debug"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Run returns work's error. A panic is logged, and becomes an error of kind Unknown.
func Run(work func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("work for a client panicked", "cause", cause, "stack", string(debug.Stack()))
			err = vault.Errorf(vault.Unknown, "an internal error, which has been logged, ended the work")
		}
	}()
	return work()
}

// Work is Run for a goroutine of an errgroup.
func Work(work func() error) func() error { return func() error { return Run(work) } }
