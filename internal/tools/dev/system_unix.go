//go:build unix

package dev

import (
	"syscall"

	"github.com/lockvault/lockvault/internal/node/devnode"
)

const (
	pauseSignal  = syscall.SIGSTOP
	resumeSignal = syscall.SIGCONT
	ordersSignal = devnode.NewOrders
)

// detached puts a node in a session of its own, where a terminal's Ctrl-C does not reach.
func detached() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }
