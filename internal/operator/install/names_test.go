package install

import (
	"strconv"
	"strings"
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
		"a # reception, east\n\ufeffzoë pc\t# old\n\x1a",
	} {
		names, err := namesIn(text)
		require.NoError(t, err, "%q", text)
		require.Equal(t, []string{"a", "zoë pc"}, names, "%q", text)
	}
	for text, want := range map[string]string{
		"a\nb,ward 3\n":             `2: "b,ward 3" is not one name`,
		"a;ward 3\n":                `1: "a;ward 3" is not one name`,
		"sep=,\na\n":                `1: "sep=," is not one name`,
		"a\n\"b\nc\n":               `2: extraneous or missing "`,
		"a\n\nb\na\n":               `4: "a" is already on line 1`,
		"PC3\npc3\n":                `2: "pc3" is already on line 1`,
		"Name\n----\npc4":           `1: "Name" looks like a heading`,
		"\"ComputerName\"\n\"pc4\"": `1: "ComputerName" looks like a heading`,
	} {
		_, err := namesIn(text)
		require.ErrorContains(t, err, want)
	}
	for _, line := range []string{
		"10.0.0.5 pc2", "pc1 pc2", "pc1 reception", "ward pc2", "ward   Windows", "----", "- pc1", "1. pc1", "[ward]", "pc[01:20]", "pc*",
		"'pc1'", "a|b", "host: a", "ward:", "a ansible_port=22", "a // old", "a (old)", "a - old",
	} {
		_, err := namesIn("first\n" + line)
		require.ErrorContains(t, err, "2: "+strconv.Quote(line)+" is not one name")
	}
	good := []string{"pc1", "db.example.org", "10.0.0.5", "Ana's laptop", "Ward 3", `AD\pc1$`, "ana@example.org", "ward/pc1", "name"}
	names, err := namesIn(strings.Join(good, "\n") + "\n\"pc2 # (old)\"")
	require.NoError(t, err)
	require.Equal(t, append(good, "pc2 # (old)"), names)
}

func FuzzNames(f *testing.F) {
	f.Add("a\n\"b\",\r#c")
	f.Add("\xff\xfea\x00\n")
	f.Fuzz(func(t *testing.T, text string) {
		names, _ := namesIn(text)
		require.NotContains(t, names, "")
	})
}

func TestATitleLineIsNotAMachine(t *testing.T) {
	for _, text := range []string{"Tibafo report\npc1\n", "# exported\n\nTibafo\u00a0report,\npc1,\n"} {
		names, err := namesIn(text)
		require.ErrorContains(t, err, "looks like a title")
		require.Empty(t, names)
	}
	names, err := namesIn("\"Front desk\"\nBack office\n")
	require.NoError(t, err)
	require.Equal(t, []string{"Front desk", "Back office"}, names)
}
