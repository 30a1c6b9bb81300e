package packaging

import (
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

var wholeSource = flag.Bool("whole-source", false, "also check the links of the source's own pages, such as the journal")

func TestThePackagedManualHasAFrontPageAndNoDeadLink(t *testing.T) {
	dir := t.TempDir()
	output, err := exec.CommandContext(t.Context(), "./copy-manual", dir).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.FileExists(t, dir+"/README.md")
	require.Empty(t, strings.Join(deadLinks(t, os.DirFS(dir)), "\n"))
	if *wholeSource {
		require.Empty(t, strings.Join(deadLinks(t, os.DirFS("..")), "\n"))
	}
}

func TestDeadLinksAreFound(t *testing.T) {
	pages := fstest.MapFS{
		"a.md": {Data: []byte("# A\n[1](sub/b.md#what---delete-does) [2](sub/) [3](#a) [4](https://example.org) `[5](code)`\n" +
			"```\n# Comment\n[6](block)\n```\n[7](c.md) [8](#comment) [9](../a.md)\n")},
		"sub/b.md": {Data: []byte("## What `--delete` does\n## Twice\n## Twice\n[1](../a.md#a) [2](#twice-1) [3](#twice-2)\n")},
	}
	require.Equal(t, []string{"a.md: c.md", "a.md: #comment", "a.md: ../a.md", "sub/b.md: #twice-2"}, deadLinks(t, pages))
}

var (
	codeBlock   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan    = regexp.MustCompile("`[^`\n]*`")
	link        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

// deadLinks lists the links of the Markdown pages in root whose file or heading is not in root.
func deadLinks(t *testing.T, root fs.FS) (dead []string) {
	var pages []string
	prose := map[string]string{}
	require.NoError(t, fs.WalkDir(root, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".md" {
			return err
		}
		text, err := fs.ReadFile(root, name)
		pages = append(pages, name)
		prose[name] = codeBlock.ReplaceAllString(string(text), "")
		return err
	}))
	for _, page := range pages {
		for _, match := range link.FindAllStringSubmatch(codeSpan.ReplaceAllString(prose[page], ""), -1) {
			if strings.Contains(match[1], "://") {
				continue
			}
			file, anchor, _ := strings.Cut(match[1], "#")
			target := page
			if file != "" {
				target = path.Join(path.Dir(page), file)
			}
			_, err := fs.Stat(root, target)
			if err != nil || anchor != "" && !anchors(prose[target])[anchor] {
				dead = append(dead, page+": "+match[1])
			}
		}
	}
	return dead
}

// anchors gives the names that GitHub makes of a page's headings.
func anchors(prose string) map[string]bool {
	names := map[string]bool{}
	for _, match := range heading.FindAllStringSubmatch(prose, -1) {
		words := punctuation.ReplaceAllString(strings.ToLower(link.ReplaceAllString(match[1], "")), "")
		first := strings.ReplaceAll(words, " ", "-")
		name := first
		for n := 1; names[name]; n++ {
			name = fmt.Sprintf("%s-%d", first, n)
		}
		names[name] = true
	}
	return names
}
