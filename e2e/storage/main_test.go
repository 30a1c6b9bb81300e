//go:build unix

// Package storage tests uploads, cleanup, the index and damaged disks.
package storage

import (
	"testing"

	"github.com/lockvault/lockvault/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
