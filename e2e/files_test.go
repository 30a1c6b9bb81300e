//go:build unix

package e2e

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// randomBytes returns bytes that do not compress. A seed always gives the same ones.
func randomBytes(seed uint64, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, seed))).Read(content)
	return content
}

// writeFile writes a file, and the folders above it.
func writeFile(t testing.TB, path string, content []byte) {
	t.Helper()
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(t, os.WriteFile(path, content, 0o644))
}

// makeTree makes a folder with a symlink, an empty file, and random files of a size
// named dir0/file0, dir1/file1, dir2/file2, dir0/file3 and so on. A seed always gives the same bytes.
func makeTree(t testing.TB, seed uint64, files, fileBytes int) string {
	t.Helper()
	root := t.TempDir()
	for i := range files {
		writeFile(t, filepath.Join(root, fmt.Sprint("dir", i%3), fmt.Sprint("file", i)), randomBytes(seed<<32|uint64(i), fileBytes))
	}
	writeFile(t, filepath.Join(root, "empty"), nil)
	require.NoError(t, os.Symlink("dir0/file0", filepath.Join(root, "link")))
	return root
}

// describeTree returns the mode, time and contents of everything under a folder, by path.
func describeTree(t testing.TB, root string) map[string]string {
	t.Helper()
	entries := map[string]string{}
	require.NoError(t, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err != nil || path == root {
			return err
		}
		var content []byte
		var target string
		if info.Mode().IsRegular() {
			content, err = os.ReadFile(path)
		} else if info.Mode().Type() == fs.ModeSymlink {
			target, err = os.Readlink(path)
		}
		entries[path[len(root):]] = fmt.Sprintf("%v %d %x %s", info.Mode(), info.ModTime().UnixNano(), sha256.Sum256(content), target)
		return err
	}))
	return entries
}
