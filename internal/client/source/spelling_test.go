package source

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMA3_AWindowsPathGetsItsPlainSpelling(t *testing.T) {
	for typed, plain := range map[string]string{
		`\\?\C:\Users`:        `C:\Users`,
		`//./c:/Users`:        `c:/Users`,
		`\\?\unc\server\data`: `\\server\data`,
		`\\?\C:\Users\note.`:  `\\?\C:\Users\note.`,
		`\\.\C:`:              `\\.\C:`,
		`\\server\data`:       `\\server\data`,
	} {
		require.Equal(t, plain, plainWindowsPath(typed))
	}
}

func TestMA3_AWindowsPatternGetsItsPlainSpelling(t *testing.T) {
	for typed, plain := range map[string]string{
		`!\\?\C:\Users`: `!C:\Users`,
		`\Users`:        `?:\Users`,
		`[cC]:\Users`:   `C:/Users`,
		`[CD]:\Users`:   `[CD]:\Users`,
		`/tmp`:          `/tmp`,
		`\\server\data`: `\\server\data`,
	} {
		require.Equal(t, plain, plainWindowsPattern(typed))
	}
}
