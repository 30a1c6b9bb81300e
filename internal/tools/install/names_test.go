package install

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func namesIn(text string) (names []string, err error) {
	err = parseNames([]byte(text), func(name string) error {
		names = append(names, name)
		return nil
	})
	return names, err
}

func TestNamesAreReadAsEditorsAndSpreadsheetsSaveThem(t *testing.T) {
	for _, text := range []string{
		"a\nzoë pc\n", "\ufeffa \r\n\r\n zoë pc", "a\rzoë pc\r", "\"a\"\n\"zoë pc\"\n", "a,\n,\nzoë pc,\n", "# Exported: \"x\", y\na\n  # old\nzoë pc\n",
	} {
		names, err := namesIn(text)
		require.NoError(t, err, "%q", text)
		require.Equal(t, []string{"a", "zoë pc"}, names, "%q", text)
	}
	for text, want := range map[string]string{
		"a\nb,ward 3\n": `2: "b,ward 3" is not one name`,
		"a;ward 3\n":    `1: "a;ward 3" is not one name`,
		"sep=,\na\n":    `1: "sep=," is not one name`,
		"a\n\"b\nc\n":   `2: extraneous or missing "`,
		"a\n\nb\na\n":   `4: "a" is already on line 1`,
	} {
		_, err := namesIn(text)
		require.ErrorContains(t, err, want)
	}
}

func FuzzNames(f *testing.F) {
	f.Add("a\n\"b\",\r#c")
	f.Add("\xff\xfea\x00\n")
	f.Fuzz(func(t *testing.T, text string) {
		names, _ := namesIn(text)
		require.NotContains(t, names, "")
	})
}
