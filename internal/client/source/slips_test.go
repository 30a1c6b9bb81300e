//go:build linux

package source

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAMistypedPatternWorksOrDrawsAWarning(t *testing.T) {
	dir := makeFiles(t, "a[1]/ana/Downloads/f", "a[1]/ana/src/deep/a.log", "a[1]/ana/Re\u0301sume\u0301", "a[1]/ana/$RECYCLE.BIN/x", "a[1]/ana/~$doc") + "/a[1]"
	t.Chdir(dir)
	t.Setenv("HOME", dir+"/ana")
	require.NoError(t, os.Symlink("ana", filepath.Join(dir, "link")))
	try := func(named string, patterns ...string) (saved, advice string) {
		disk, err := OpenDisk(strings.Fields(named), Filter{Exclude: patterns})
		require.NoError(t, err)
		defer disk.Close()
		require.NoError(t, Walk(t.Context(), disk, func(n *Node) error {
			saved += n.Path + " "
			return nil
		}))
		disk.Slips(func(_, text string) { advice += text })
		return saved, advice
	}
	for pattern, gone := range map[string]string{
		"~/Downloads": "Downloads", "$HOME/Downloads/": "Downloads", "${HOME}/Downloads": "Downloads", "%HOME%/Downloads": "Downloads",
		"src//deep/.": "deep", "$RECYCLE.BIN": "RECYCLE", "~$*": "doc",
	} {
		saved, advice := try("ana", pattern)
		require.NotContains(t, saved, gone, pattern)
		require.Empty(t, advice, pattern)
	}
	for pattern, want := range map[string]string{
		"/Downloads": "write ./Downloads", "ana/Downloads": "/ana/Downloads", "./ana/Downloads": "/ana/Downloads", "*/Downloads": "/*/Downloads",
		"../*/ana/Downloads": "/ana/Downloads", `"Downloads"`: "write Downloads", "'*.log'": "write *.log", "Downloads # big": "write Downloads", "Downloads ": "write Downloads",
		"- Downloads": "write Downloads", "--exclude=*.log": "write *.log", "sh:**/*.log": "write **/*.log", `src\deep`: "write src/deep",
		"*.tmp, *.log": "write *.log", "*.tmp *.log": "write *.log", ".log": "write *.log", `.*\.log$`: "write *.log", "src/**.log": "write src/**/*.log",
		"$NOT_SET/Downloads": "write ./Downloads", "~root/Downloads": "write ./Downloads",
		"downloads": "letter case", "*.LOG": "letter case", "Résumé": "accents", escape(dir) + "/ana": "it is named",
		"node_modules": "", "/var/tmp": "", "*.tmp": "", "My Music": "", "Old Downloads": "", "build/out": "", "!keep": "", "Downloads": "", ".cache": "",
	} {
		_, advice := try("ana", pattern)
		require.Contains(t, advice, want, pattern)
		require.Equal(t, want == "", advice == "", "%s: %s", pattern, advice)
	}
	_, advice := try("link", "~/Downloads")
	require.Contains(t, advice, "write ./Downloads")
	_, advice = try("ana/Downloads ana/src", "Downloads")
	require.Contains(t, advice, "it is named")
	_, advice = try("ana", "src", "!src/deep/a.log")
	require.Contains(t, advice, "exclude src/* instead")
}

func TestATildeWithNothingButANameIsAFoldersName(t *testing.T) {
	require.Equal(t, "~root/", expand("~root/"))
	require.Equal(t, "!~root/**", expand("!~root/**"))
	if home := homeOf("root"); home != "" {
		require.Equal(t, home+"/tmp", expand("~root/tmp"))
		require.Contains(t, otherTexts("~root/*", "", ""), home+"/*")
	}
}
