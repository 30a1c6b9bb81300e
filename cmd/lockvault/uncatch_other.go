//go:build !linux

package main

import (
	"os"
	"os/signal"
	"syscall"
)

// uncatchStops has the signals that stop a node end the process.
func uncatchStops() error {
	signal.Reset(os.Interrupt, syscall.SIGTERM)
	return nil
}
