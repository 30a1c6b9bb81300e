//go:build !linux

package dev

import (
	"bytes"
	"context"
	"os/exec"
	"strconv"
)

func isPaused(pid int) bool {
	state, err := exec.CommandContext(context.Background(), "ps", "-o", "state=", "-p", strconv.Itoa(pid)).Output()
	return err == nil && bytes.HasPrefix(bytes.TrimSpace(state), []byte("T"))
}
