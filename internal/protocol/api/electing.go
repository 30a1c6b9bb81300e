package api

import (
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// electingWords end an error that Electing has marked. docs/formats/wire.md names them, and they may not change.
const electingWords = ", while the cell is choosing a leader"

// Electing marks a transient error of a cell that has enough nodes running to come to have a leader.
func Electing(err error) error { return vault.Errorf(vault.KindOf(err), "%v%s", err, electingWords) }

// IsElecting reports whether Electing has marked an error.
func IsElecting(err error) bool { return strings.HasSuffix(err.Error(), electingWords) }
