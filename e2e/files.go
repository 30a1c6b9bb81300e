//go:build unix

package e2e

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// RandomBytes returns bytes that do not compress. A seed always gives the same ones.
func RandomBytes(seed uint64, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, seed))).Read(content)
	return content
}

// WriteFile writes a file, and the folders above it.
func WriteFile(t testing.TB, path string, content []byte) {
	t.Helper()
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(t, os.WriteFile(path, content, 0o644))
}

// MakeTree makes a folder with a symlink, an empty file, and random files of a size
// named dir0/file0, dir1/file1, dir2/file2, dir0/file3 and so on. A seed always gives the same bytes.
func MakeTree(t testing.TB, seed uint64, files, fileBytes int) string {
	t.Helper()
	root := t.TempDir()
	for i := range files {
		WriteFile(t, filepath.Join(root, fmt.Sprint("dir", i%3), fmt.Sprint("file", i)), RandomBytes(seed<<32|uint64(i), fileBytes))
	}
	WriteFile(t, filepath.Join(root, "empty"), nil)
	require.NoError(t, os.Symlink("dir0/file0", filepath.Join(root, "link")))
	return root
}

// DescribeTree returns the mode, time and contents of everything under a folder, by path.
func DescribeTree(t testing.TB, root string) map[string]string {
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

// CopyFolder copies a folder and all that is in it.
func CopyFolder(t testing.TB, from, to string) {
	require.NoError(t, os.RemoveAll(to))
	out, err := exec.Command("cp", "-a", from, to).CombinedOutput()
	require.NoError(t, err, "%s", out)
}
