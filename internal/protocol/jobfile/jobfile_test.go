package jobfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const head = "sources: laptop-*\nwindow: 22:00-06:00\n"

func TestAFileFromWindowsReadsLikeAPlainOne(t *testing.T) {
	plain := head + "paths: [/home, 'C:\\Users']\nkeep: 90d\npark: yes\n"
	file := filepath.Join(t.TempDir(), "job.yaml")
	require.NoError(t, os.WriteFile(file, []byte("\ufeff"+strings.ReplaceAll(plain, "\n", " \r\n")), 0o600))
	job, err := Read("laptops", file)
	require.NoError(t, err)
	require.Equal(t, []string{"/home", `C:\Users`}, job.Paths)
	require.Equal(t, "90d", job.Keep)
	require.True(t, job.Park)
}

func TestAJobThatSaysOnlyHowOftenItRunsHasAllDay(t *testing.T) {
	for _, days := range []string{"Mon-Fri", "[mon, tue, wednesday, thurs, fri]", "mon, tue, wed - fri"} {
		job, err := parse("job", []byte("sources: a\npaths: /a\nevery: 4h\npark: no\ndays: "+days))
		require.NoError(t, err)
		require.Equal(t, []string{"mon", "tue", "wed", "thu", "fri"}, job.Days)
		require.Equal(t, "00:00-00:00 every 4h on mon,tue,wed,thu,fri", ScheduleOf(job).String())
		require.True(t, job.NoPark)
	}
}

func TestZ20_ADoubtfulItemIsTakenInQuotesWithinAList(t *testing.T) {
	job, err := parse("job", []byte(head+"paths: /a\nexclude:\n- '-x'\n- 'a,b'\n- a.{o,so}\n- x[,;]y\n"))
	require.NoError(t, err)
	require.Equal(t, []string{"-x", "a,b", "a.{o,so}", "x[,;]y"}, job.Exclude)
}

func TestANameHasUpTo64Letters(t *testing.T) {
	require.NoError(t, checkName(strings.Repeat("é", 64)))
	require.Error(t, checkName(strings.Repeat("a", 65)))
}

var mistakes = map[string]string{
	head + "paths: /a\nexclude:\n  - a\n  - *tmp\n":      "line 6: a value that starts with * needs quotes",
	head + "paths: /a\nexclude: [a.{o,so}]\nkeep: 1d\n":  "line 4: a value with { or [ needs quotes",
	head + "paths: /a\nexclude:\n- a\n- [0-9]*.log\n":    "line 6: a value with { or [ needs quotes",
	head + "paths: /a\nexclude: {a,b}.o\n":               "line 4: a value with { or [ needs quotes",
	head + "paths: /a\nexclude: [*.{o,so}]\n":            "line 4: a value that starts with * needs quotes",
	head + "paths: /a\nexclude: tmp,cache\n":             `line 4: "tmp,cache": several go in brackets`,
	head + "paths: [/home/*/Documents]\n":                "line 3: \"/home/*/Documents\": a path is no pattern",
	"window: 1:00-2:00\npaths: /a\nsources:\n  -web1\n":  `line 4: "-web1": a list's dash needs a space`,
	head + "paths: /a\nevery: 1d\n":                      `give only a "window" and "days"`,
	head + "paths: /a\nevery: 4\n":                       "line 4",
	head + "paths: /a\ndays: [1, 5]\n":                   "line 4: \"1\": days read like",
	"sources: a\npaths: /a\ndays: sun\n":                 `needs a "window"`,
	head:                                                 `exactly one of "paths"`,
	head + "paths: /a\nimage: /b\n":                      `exactly one of "paths"`,
	head + "path: /a\n":                                  `line 3: unknown key "path"`,
	head + "paths: /a, /b\n":                             "in brackets",
	head + "paths: /a\nexclude: *.tmp\n":                 "line 4: a value that starts with * needs quotes",
	head + "paths: /etc /home\n":                         "in brackets",
	head + "paths: [/etc /home]\n":                       "in brackets",
	head + "paths: /a\nexclude: '*.tmp, *.bak'\n":        "in brackets",
	"sources: web1 web2\nwindow: 1:00-2:00\npaths: /a\n": "in brackets",
	head + "paths: home\n":                               "line 3",
	head + "paths: /a\nkeep: 6m\n":                       "line 4",
	head + "command: pg_dump db\nfile: a\n":              "no folder or arguments",
	head + "command: dump\n":                             `needs a "file"`,
	head + "paths: /a\ntrust-syncs: yes\n":               `goes with "snapshot"`,
	head + "paths: [/a, /b]\nsnapshot: yes\n":            "exactly one path",
	"sources: a\npaths: /a\n":                            `needs a "window"`,
	"window: 1:00-2:00\npaths: /a\n":                     `needs "sources"`,
}

func TestEachMistakeIsNamed(t *testing.T) {
	for text, named := range mistakes {
		_, err := parse("job", []byte(text))
		require.ErrorContains(t, err, named, text)
	}
}

func FuzzParse(f *testing.F) {
	for text := range mistakes {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		if job, err := parse("job", raw); err == nil {
			require.NotEmpty(t, job.Sources)
		}
	})
}

func TestMA3_APathInDoubleQuotesIsTakenAsTypedOrRefusedWithItsCause(t *testing.T) {
	for _, path := range []string{
		`C:\Program Files`, `AppData\Local`, `C:\Users\Public`, `C:\Windows`, `C:\temp`, `bin\x64`, `C:\_old`, `C:\`,
		`C:\\Users\Local`,
	} {
		_, err := parse("job", []byte(head+"paths: /a\nexclude: [\"é*.tmp\", \""+path+"\"]\n"))
		require.ErrorContains(t, err, "line 4: in double quotes, a backslash", path)
	}
	job, err := parse("job", []byte(head+`paths: /a
exclude: ["C:\\Program Files", 'C:\Program "\Files"', "caf\u00e9"] # not "C:\Local"`))
	require.NoError(t, err)
	require.Equal(t, []string{`C:\Program Files`, `C:\Program "\Files"`, "café"}, job.Exclude)
}
