//go:build linux

package source

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

func makeFiles(t *testing.T, paths ...string) string {
	dir := t.TempDir()
	for _, path := range paths {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, path)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(dir, path), nil, 0o644))
	}
	return dir
}

// walk returns the paths, with "/" after those of folders.
func walk(t *testing.T, filter Filter, paths ...string) string {
	t.Helper()
	disk, err := OpenDisk(paths, filter)
	require.NoError(t, err)
	defer disk.Close()
	var found []string
	require.NoError(t, Walk(t.Context(), disk, func(n *Node) error {
		if found = append(found, n.Path); n.Kind == tree.Dir {
			found[len(found)-1] += "/"
		}
		return n.Err
	}))
	return strings.Join(found[1:], " ")
}

func TestAWalkVisitsEverythingInOrder(t *testing.T) {
	var paths []string
	for i := range 4000 {
		paths = append(paths, fmt.Sprintf("wide/%d", i), fmt.Sprintf("d%d/e%d.x/f", i%300, i%7))
	}
	dir := makeFiles(t, paths...)
	var want []string
	require.NoError(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, _ fs.DirEntry, err error) error {
		want = append(want, path)
		return err
	}))
	got := strings.Fields(strings.ReplaceAll(walk(t, Filter{}, dir)+" ", "/ ", " "))
	require.Equal(t, want[1:], got)
	require.True(t, slices.IsSortedFunc(got, tree.Compare))

	// One that is stopped midway leaves nothing open.
	before, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	disk, err := OpenDisk([]string{dir}, Filter{})
	require.NoError(t, err)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	require.ErrorIs(t, Walk(ctx, disk, func(n *Node) error {
		if n.Path == "d99" {
			stop()
		}
		return nil
	}), context.Canceled)
	disk.Close()
	after, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	require.Len(t, after, len(before))
}

func TestNamedPaths(t *testing.T) {
	dir := makeFiles(t, "a/1", "a/b/2", "a/b/c/3", "ab/4", "real/sub/5", "file")
	require.NoError(t, os.Symlink("../real/sub", filepath.Join(dir, "a/link")))
	t.Chdir(dir)
	for paths, want := range map[string]string{
		"ab":          "4",
		"ab/ ./ab":    "4",
		"a/1":         "1",
		"a/link":      "5",
		"a/link/..":   "sub/ sub/5",
		"ab file":     "ab/ ab/4 file",
		"a/b/c ab":    "a/ a/b/ a/b/c/ a/b/c/3 ab/ ab/4",
		"a/b/c a/b":   "2 c/ c/3",
		"a":           "1 b/ b/2 b/c/ b/c/3 link",
		"a a/link":    "1 b/ b/2 b/c/ b/c/3 link/ link/5",
		"a a/link/5":  "1 b/ b/2 b/c/ b/c/3 link/ link/5",
		"a/1 a/b/c/3": "1 b/ b/c/ b/c/3",
	} {
		require.Equal(t, want, walk(t, Filter{}, strings.Fields(paths)...), paths)
	}
	require.Equal(t, "1 b/ b/c/ b/c/3 link", walk(t, Filter{Exclude: []string{"b", "c"}}, "a", "a/b/c"), "a named path is never excluded")

	for _, bad := range [][]string{{"missing"}, {os.DevNull}, {"a", "file/x"}, {""}, nil} {
		_, err := OpenDisk(bad, Filter{})
		require.Error(t, err)
	}
}

func TestExcludes(t *testing.T) {
	dir := makeFiles(t, "a.tmp", "[x]", "build/out", "src/build", "src/deep/b.tmp", "src/keep.tmp")
	const all = "[x] a.tmp build/ build/out src/ src/build src/deep/ src/deep/b.tmp src/keep.tmp"
	for patterns, gone := range map[string]string{
		"*.tmp":           "a.tmp src/deep/b.tmp src/keep.tmp",
		"*.tmp !keep.*":   "a.tmp src/deep/b.tmp",
		"build":           "build/ build/out src/build",
		"build/":          "build/ build/out",
		"./*.tmp":         "a.tmp",
		"deep/*.tmp":      "src/deep/b.tmp",
		"src/**/*.tmp":    "src/deep/b.tmp src/keep.tmp",
		"[x]":             "[x]",
		dir + "/src/deep": "src/deep/ src/deep/b.tmp",
		dir + "//./build": "build/ build/out",
		"/src uild":       "",
	} {
		want := slices.DeleteFunc(strings.Fields(all), func(path string) bool { return slices.Contains(strings.Fields(gone), path) })
		require.Equal(t, strings.Join(want, " "), walk(t, Filter{Exclude: strings.Fields(patterns)}, dir), patterns)
	}
	for _, bad := range []string{"", "/", "!", "[a", "{a,b"} {
		_, err := OpenDisk([]string{dir}, Filter{Exclude: []string{bad}})
		require.ErrorIs(t, err, vault.Invalid, bad)
	}
}

func TestOnlyARealCacheTagCountsAndOnlyIfAsked(t *testing.T) {
	dir := makeFiles(t, "cache/big", "fake/CACHEDIR.TAG", "fake/work")
	require.NoError(t, os.WriteFile(filepath.Join(dir, "cache", cacheTagName), []byte(cacheTagSignature+"\n# a cache"), 0o644))
	require.Equal(t, "cache/ cache/CACHEDIR.TAG fake/ fake/CACHEDIR.TAG fake/work", walk(t, Filter{ExcludeCaches: true}, dir))
	require.Contains(t, walk(t, Filter{}, dir), "cache/big")
	require.Contains(t, walk(t, Filter{ExcludeCaches: true}, filepath.Join(dir, "cache")), "big")
}

func TestMountPointsAreKeptEmpty(t *testing.T) {
	onlyProc := []string{"./*", "!./proc"}
	require.Equal(t, "proc/", walk(t, Filter{Exclude: onlyProc}, "/"), "the kernel's file systems are never entered")
	disk, err := OpenDisk([]string{"/"}, Filter{Exclude: onlyProc, OneFileSystem: true})
	require.NoError(t, err)
	defer disk.Close()
	var reasons []string
	require.NoError(t, Walk(t.Context(), disk, func(n *Node) error {
		reasons = append(reasons, n.Skipped)
		return nil
	}))
	require.Equal(t, []string{"", SkippedMount}, reasons)
}

func TestPatternFilesAsEditorsSaveThem(t *testing.T) {
	const text = "*.tmp\n# a comment\n\nMy Résumé.doc  \nlast"
	want := []string{"*.tmp", "My Résumé.doc", "last"}
	windows := strings.ReplaceAll(text, "\n", "\r\n")
	saved := []string{text, windows, "\ufeff" + windows, strings.ReplaceAll(text, "\n", "\r"), windows + "\r\n\x1a"}
	for _, order := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		encoded, err := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(windows)
		require.NoError(t, err)
		saved = append(saved, encoded)
		unmarked := encoded[2:]
		for _, raw := range []string{unmarked, windows + unmarked, "./private\x00"} {
			_, err := patternLines([]byte(raw))
			require.ErrorContains(t, err, "zero byte", "%q", raw)
		}
	}
	for _, raw := range saved {
		got, err := patternLines([]byte(raw))
		require.NoError(t, err)
		require.Equal(t, want, got, "%q", raw)
	}
	got, _ := patternLines([]byte("R\xe9sum\xe9"))
	require.Equal(t, []string{"R\xe9sum\xe9", "Résumé"}, got)
	for _, bad := range []string{"/dev/zero", t.TempDir(), "missing"} {
		_, err := ReadPatternFile(bad)
		require.ErrorIs(t, err, vault.Invalid)
	}
}

func FuzzPatterns(f *testing.F) {
	f.Add([]byte("*.tmp\r\n!a/**/{b,c}/\n"), "a/x/b")
	f.Add([]byte("\xff\xfe*\x00\n\x00"), "name")
	f.Fuzz(func(t *testing.T, raw []byte, path string) {
		lines, _ := patternLines(raw)
		if slices.ContainsFunc(lines, func(line string) bool { return line == "" || strings.ContainsAny(line, "\r\n\x00") }) {
			t.Fatalf("got the lines %q", lines)
		}
		if patterns, err := ParsePatterns(lines); err == nil {
			patterns.Match("/top", path)
		}
	})
}
