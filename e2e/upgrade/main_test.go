//go:build unix

// Package upgrade tests upgrades of a running cluster.
package upgrade

import (
	"testing"

	"github.com/lockvault/lockvault/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
