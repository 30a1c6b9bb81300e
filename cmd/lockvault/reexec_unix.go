//go:build unix

package main

import (
	"os"
	"syscall"
)

// startAgain replaces this process by a fresh one with the same ID and arguments.
func startAgain() error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(program, os.Args, os.Environ())
}
