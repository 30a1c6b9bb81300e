package api

import "github.com/lockvault/lockvault/internal/base/vault"

// ErrEmptied refuses a backup in which a named folder has lost all that it held (R17).
func ErrEmptied(folder string) error { return ErrTurnedEmpty(folder, "is a disk not mounted?") }

// ErrTurnedEmpty is ErrEmptied for any path, with a guess at the cause.
func ErrTurnedEmpty(path, guess string) error {
	return vault.Errorf(vault.Failed, "no backup was made: %s is empty, but was not at the last backup (%s); if that is right, use --allow-empty", path, guess)
}
