package dev

import (
	"bytes"
	"fmt"
	"os"
)

func isPaused(pid int) bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return err == nil && bytes.Contains(status, []byte("\nState:\tT"))
}
