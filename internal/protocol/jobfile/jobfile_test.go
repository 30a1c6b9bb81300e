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

var mistakes = map[string]string{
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
