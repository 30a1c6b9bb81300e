package source

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestAPatternLeavesOutOnlyWhatItNames(t *testing.T) {
	const cache, home = "\xca\xfd\xf8", "\xc4\xee\xec" // in Windows-1251
	for _, c := range []struct {
		pattern, path       string
		folder, now, before bool
	}{
		{cache + "/*", cache + "/a", false, true, true},
		{cache + "/*", home + "/a", false, false, true},
		{"[\xca\xcb]??", cache, false, true, true},
		{"[\xca\xcb]??", home, false, false, true},
		{"build/**", "bin/build", false, false, true},
		{"{build/**,out/**}", "out", false, false, true},
		{"build/**", "bin/build", true, true, true},
		{"build/**", "bin/build/a.o", false, true, true},
		{"./*[!0-9]*", "2026/scan", false, false, true},
		{"./*[!0-9]*", "tmp", true, true, true},
		{"./{a,b[+-9]c}", "b/c", false, false, true},
	} {
		patterns, err := ParsePatterns([]string{c.pattern})
		require.NoError(t, err)
		require.Equal(t, c.now, patterns.excludes("/top", c.path, c.folder), "%+v", c)

		// A rollback spares what the backup's own program left out.
		for rules, want := range map[uint32]bool{0: c.before, 1: c.now || strings.HasPrefix(c.pattern, "./"), currentRules: c.now} {
			coverage := &api.Coverage{TopBytes: 4, Exclude: [][]byte{[]byte(c.pattern)}, Rules: rules}
			scope := ScopeOf(&api.Manifest{Paths: [][]byte{[]byte("/top")}, Coverage: coverage})
			require.Equal(t, want, scope.Spares(c.path, c.folder), "%+v under rules %d", c, rules)
		}
	}
}

func TestCH1_ABackupOfSeveralDrivesObeysAndRecordsAbsolutePatterns(t *testing.T) {
	texts := []string{"C:/Data/*", "!C:/Data/Work", "*.tmp"}
	patterns, err := ParsePatterns(texts)
	require.NoError(t, err)
	patterns.spanDrives()
	manifest := &api.Manifest{Paths: [][]byte{[]byte(`C:\Data`), []byte(`D:\Data`)}}
	manifest.Coverage = (&Disk{patterns: patterns}).Filters(1 << 10)
	for path, want := range map[string]bool{"C:/Data/Private": true, "C:/Data/Work": false, "D:/Data/Private": false} {
		require.Equal(t, want, patterns.excludes("", path, true), path)
		require.Equal(t, want, ScopeOf(manifest).Spares(path, true), path)
	}

	// Up to 0.8.0 such a pattern left nothing out, and was recorded as it was typed.
	manifest.Coverage = &api.Coverage{Exclude: [][]byte{[]byte(texts[0])}, Rules: 3}
	require.False(t, ScopeOf(manifest).Spares("C:/Data/Private", true))
}
