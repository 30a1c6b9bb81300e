//go:build !linux

package dev

import "os/exec"

func startCrowded(command *exec.Cmd) error { return command.Start() }
