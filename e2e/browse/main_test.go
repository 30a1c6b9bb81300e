//go:build linux

// Package browse tests mount and nbd.
package browse

import (
	"testing"

	"github.com/lockvault/lockvault/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
