//go:build !linux

package dev

import "os/exec"

func startNode(command *exec.Cmd, _ bool) error { return command.Start() }
