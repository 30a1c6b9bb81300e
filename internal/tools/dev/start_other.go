//go:build !linux

package dev

import "os/exec"

func startNode(command *exec.Cmd) error { return command.Start() }
