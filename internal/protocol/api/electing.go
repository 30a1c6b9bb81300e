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

// advancingWords end an error that Advancing has marked. docs/formats/wire.md names them, and they may not change.
const advancingWords = ", but the cell is getting on"

// Advancing marks a transient error of a cell that is behind, with its twin or with its log, and is making that up.
func Advancing(err error) error { return vault.Errorf(vault.KindOf(err), "%v%s", err, advancingWords) }

// IsAdvancing reports whether Advancing has marked an error.
func IsAdvancing(err error) bool { return strings.HasSuffix(err.Error(), advancingWords) }
