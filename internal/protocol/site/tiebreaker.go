package site

import (
	"unicode/utf8"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// These keep a tiebreaker from filling the map.
const maxTiebreakerFolder, maxTurn = 1024, 64

// Check refuses a tiebreaker, which may be nil, that a map cannot hold.
func (t *Tiebreaker) Check() error {
	if t.GetFolder() == "" || len(t.Folder) > maxTiebreakerFolder || !utf8.ValidString(t.Folder) || t.Turn == "" || len(t.Turn) > maxTurn {
		return vault.Errorf(vault.Invalid, "a tiebreaker needs a folder of up to %d bytes of UTF-8, and a turn of up to %d", maxTiebreakerFolder, maxTurn)
	}
	return nil
}
