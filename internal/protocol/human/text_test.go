package human

import (
	"strconv"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

func TestNamesAreEscapedOnlyWhereNeeded(t *testing.T) {
	for name, want := range map[string]string{
		"café 日本.txt": "café 日本.txt", "\xfe": `\xfe`, `\xfe`: `\\xfe`, "a\nb\t": `a\x0ab\x09`,
		"\x1b[2J": `\x1b[2J`, "\u202egpj": `\xe2\x80\xaegpj`, "\ufffd": "\ufffd",
	} {
		require.Equal(t, want, Name(name))
	}
}

func TestTableKeepsARowOnOneLine(t *testing.T) {
	var out strings.Builder
	Table(&out, []string{"NAME", "SIZE"}, [][]string{{"a\tb\n", "1"}})
	require.Equal(t, "NAME        SIZE\na\\x09b\\x0a  1\n", out.String())
}

func FuzzName(f *testing.F) {
	for _, seed := range []string{"", "plain", "\xff\xfe", `\`, `\x4`, `\\x41`, "a\r\n\x00"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, name string) {
		escaped := Name(name)
		require.True(t, utf8.ValidString(escaped))
		require.False(t, strings.ContainsFunc(escaped, unprintable))
		back, err := strconv.Unquote(`"` + strings.ReplaceAll(escaped, `"`, `\"`) + `"`)
		require.NoError(t, err)
		require.Equal(t, name, back)
	})
}
