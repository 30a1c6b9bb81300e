package joblines_test

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const fileBytes = 100

// file is what the model knows of one. No two versions have the same bytes.
type file struct {
	path    string
	version int
}

// contents has files by a number that outlasts any renaming.
type contents map[int]file

// replacedSince counts the earlier files that are still here, with other bytes.
func (c contents) replacedSince(earlier contents) (count int) {
	for number, then := range earlier {
		if now, kept := c[number]; kept && now.version != then.version {
			count++
		}
	}
	return count
}

// newSince counts the files whose bytes the earlier ones lack.
func (c contents) newSince(earlier contents) (count int) {
	for number, now := range c {
		if earlier[number].version != now.version {
			count++
		}
	}
	return count
}

// swappedSince counts the earlier files that seem to have given way to new ones, to a reader who knows no names.
func (c contents) swappedSince(earlier contents) int {
	return min(c.newSince(earlier), earlier.newSince(c))
}

// disk is a machine's files, both in the model and in a real folder.
type disk struct {
	t        *testing.T
	top      string
	files    contents
	byFolder map[string][]int
	versions int
}

func newDisk(t *testing.T) *disk {
	top, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	return &disk{t: t, top: top, files: contents{}, byFolder: map[string][]int{}}
}

func (d *disk) real(name string) string { return filepath.Join(d.top, filepath.FromSlash(name)) }

func (d *disk) write(number int, name string) {
	d.versions++
	d.files[number] = file{name, d.versions}
	require.NoError(d.t, os.WriteFile(d.real(name), nodetest.NoiseBytes(uint64(d.versions), fileBytes), 0o644))
	written := time.Unix(1e9+int64(d.versions), 0)
	require.NoError(d.t, os.Chtimes(d.real(name), written, written))
}

func (d *disk) add(folder string, count int) {
	require.NoError(d.t, os.MkdirAll(d.real(folder), 0o755))
	for range count {
		number := len(d.files)
		d.write(number, path.Join(folder, fmt.Sprint(len(d.byFolder[folder]), ".doc")))
		d.byFolder[folder] = append(d.byFolder[folder], number)
	}
}

func (d *disk) edit(folder string, count int) {
	numbers := d.byFolder[folder]
	for _, number := range numbers[:min(count, len(numbers))] {
		d.write(number, d.files[number].path)
	}
}

func (d *disk) encrypt(folder string, count int, names string) {
	numbers := d.byFolder[folder]
	for _, number := range numbers[max(len(numbers)-count, 0):] {
		name := d.files[number].path
		require.NoError(d.t, os.Remove(d.real(name)))
		switch names {
		case extended:
			name += ".locked"
		case scrambled:
			name = path.Join(folder, fmt.Sprint("x", d.versions))
		}
		d.write(number, name)
	}
}

// within reports whether a path is another, or is under it.
func within(name, folder string) bool {
	return folder == "." || strings.HasPrefix(name+"/", folder+"/")
}

// saved returns what a backup step saves. A pattern names a folder, or matches nothing.
func (d *disk) saved(s step) contents {
	saved := contents{}
	for number, f := range d.files {
		isNamed := slices.ContainsFunc(s.Paths, func(named string) bool { return within(f.path, named) })
		if isNamed && !slices.Contains(s.Without, path.Base(path.Dir(f.path))) {
			saved[number] = f
		}
	}
	return saved
}
