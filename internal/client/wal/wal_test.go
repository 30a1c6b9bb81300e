package wal

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func segment(timeline, place int) string { return fmt.Sprintf("%08X%016X", timeline, place) }

func TestAGapIsToldFromTheEnd(t *testing.T) {
	histories := map[string]string{
		"00000002.history": "1\t0/C000000\tno recovery target specified\n",
		"00000003.history": "1\t0/5000000\tbefore 2027-01-04\n\n2\t0/C000000\tno recovery target specified\n",
	}
	for what, test := range map[string]struct {
		stored []string
		want   string
	}{
		"nothing":                          {},
		"only earlier ones":                {[]string{segment(1, 8), segment(1, 9)}, ""},
		"the next":                         {[]string{segment(1, 9), segment(1, 11)}, segment(1, 11)},
		"one far on":                       {[]string{segment(1, 1<<40), segment(1, 1<<33)}, segment(1, 1<<33)},
		"a later part":                     {[]string{segment(1, 11) + ".partial"}, segment(1, 11) + ".partial"},
		"its own part":                     {[]string{segment(1, 10) + ".partial"}, ""},
		"other files":                      {[]string{"notes", "base.tar", segment(1, 11) + "0"}, ""},
		"a timeline that left earlier":     {[]string{"00000002.history", segment(2, 5), segment(2, 20)}, ""},
		"a timeline that left there":       {[]string{"00000002.history", segment(2, 10), segment(2, 11)}, ""},
		"a timeline that left later":       {[]string{"00000002.history", segment(2, 12)}, segment(2, 12)},
		"a timeline that left another one": {[]string{"00000003.history", segment(3, 12)}, ""},
	} {
		later, err := After(segment(1, 10), test.stored, func(name string) (string, error) { return histories[name], nil })
		require.NoError(t, err)
		require.Equal(t, test.want, later, what)
	}
}

func TestAMissingHistoryIsAGapOnlyIfItHidesATimeline(t *testing.T) {
	for what, test := range map[string]struct {
		stored []string
		want   string
	}{
		"no such timeline":               {[]string{segment(1, 8), segment(1, 9)}, ""},
		"erased":                         {[]string{segment(1, 7), segment(1, 9), segment(2, 8), segment(2, 9)}, segment(2, 8)},
		"left in the first segment":      {[]string{segment(1, 8), segment(2, 8)}, segment(2, 8)},
		"a timeline beyond it":           {[]string{segment(1, 7), "00000003.history", segment(3, 8)}, segment(3, 8)},
		"expired in its turn":            {[]string{segment(2, 20), "00000003.history", segment(3, 21)}, ""},
		"only the abandoned end is left": {[]string{segment(1, 8) + ".partial", segment(1, 12), segment(2, 9), segment(2, 13)}, ""},
	} {
		later, err := After("00000002.history", test.stored, nil)
		require.NoError(t, err)
		require.Equal(t, test.want, later, what)
	}
}

func FuzzAfter(f *testing.F) {
	f.Add(segment(2, 12), "1\t0/C000000\treason\n")
	f.Fuzz(func(t *testing.T, name, history string) {
		stored := []string{name, "00000002.history"}
		later, err := After(segment(1, 10), stored, func(string) (string, error) { return history, nil })
		require.NoError(t, err)
		require.Contains(t, []string{"", name}, later)
	})
}
