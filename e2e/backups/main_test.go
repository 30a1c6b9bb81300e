//go:build unix

// Package backups tests backing up and restoring.
package backups

import (
	"testing"

	"github.com/lockvault/lockvault/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
