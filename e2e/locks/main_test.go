//go:build unix

// Package locks tests locks, erasure, retention and roles.
package locks

import (
	"testing"

	"github.com/lockvault/lockvault/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
