package catalog

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Limits on what users write into the catalog.
const (
	MaxNameBytes   = 255
	MaxReasonBytes = 1024
	MaxHolds       = 64
	// MaxArchives is how many archives can hold one backup.
	MaxArchives = 128
	// MaxSourceHolds leaves room, in one command, for as many again from a site that took them alone.
	MaxSourceHolds = 256
	RequestIDBytes = api.RequestIDBytes
)

// CheckName accepts the name of a source or a hold: short UTF-8 text without control characters.
func CheckName(of, name string) error { return checkText(of+" name", name, MaxNameBytes) }

// CheckReason accepts the reason for placing or releasing a hold.
func CheckReason(reason string) error { return checkText("reason", reason, MaxReasonBytes) }

func checkText(what, text string, limit int) error {
	switch {
	case text == "":
		return vault.Errorf(vault.Invalid, "the %s is empty", what)
	case len(text) > limit:
		return vault.Errorf(vault.Invalid, "the %s has %d bytes: the limit is %d", what, len(text), limit)
	case !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl):
		return vault.Errorf(vault.Invalid, "the %s %q must be UTF-8 text without control characters", what, text)
	}
	return nil
}
