//go:build unix

// Package fleet tests jobs and their agents.
package fleet

import (
	"testing"

	"github.com/lockvault/lockvault/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
