//go:build unix

// Package operate tests installing, monitoring and development clusters.
package operate

import (
	"testing"

	"github.com/lockvault/lockvault/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
