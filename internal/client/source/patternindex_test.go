package source

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestTL8_APathIsTriedOnlyAgainstThePatternsThatStartLikeIt(t *testing.T) {
	texts := []string{"*.log"}
	for i := range 1000 {
		texts = append(texts, fmt.Sprintf("./store/%d/.cache", i), fmt.Sprintf("./store/%d/*.tmp", i))
	}
	x, err := NewExclusions(append(texts, "!./store/7/kept.log", "!kept.tmp"), api.Layout{}, Rollback{})
	require.NoError(t, err)
	for path, want := range map[string]bool{
		"store/7/.cache/a": true, "store/7/a.tmp": true, "store/7/a.log": true,
		"store/7/kept.log": false, "store/7/kept.tmp": false, "store/7/a": false, "store/x/a.tmp": false,
	} {
		require.Equal(t, want, x.Excludes(path, false), path)
		tried, _ := x.patterns.near(path)
		require.LessOrEqual(t, len(tried.list), 4, path)
	}
}

func TestTA6_APatternIsFiledUnderItsEscapedNames(t *testing.T) {
	var texts []string
	for i := range 1000 {
		texts = append(texts, fmt.Sprintf(`./store/\[%d]/*.tmp`, i))
	}
	x, err := NewExclusions(append(texts, `./store/a\b`), api.Layout{}, Rollback{})
	require.NoError(t, err)
	for path, want := range map[string]bool{
		"store/[7]/a.tmp": true, "store/[7]/a": false, "store/7/a.tmp": false, "store/ab": true, `store/a\b`: true,
	} {
		require.Equal(t, want, x.Excludes(path, false), path)
		tried, _ := x.patterns.near(path)
		require.LessOrEqual(t, len(tried.list), 1, path)
	}
}
