//go:build unix

// Package sites tests losing, rebuilding and reshaping sites, and histories of faults.
package sites

import (
	"testing"

	"github.com/lockvault/lockvault/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
