package main

import (
	"os"
	"path/filepath"
)

// stateFolder holds what this user's commands keep, and cannot get again from the cluster at will.
func stateFolder() (string, error) {
	if state := os.Getenv("XDG_STATE_HOME"); filepath.IsAbs(state) {
		return filepath.Join(state, "lockvault"), nil
	}
	home, err := os.UserHomeDir()
	return filepath.Join(home, ".local", "state", "lockvault"), err
}
