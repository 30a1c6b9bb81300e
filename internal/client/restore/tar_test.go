//go:build linux

package restore_test

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// At the far end of a pipe, only the archive itself can tell tar that the restore has failed.
func TestAnArchiveThatIsCutShortNeverReadsAsWhole(t *testing.T) {
	g := newGateways(t)
	last := g.file("z", []byte("lost"))
	g.lost[east].Store(last.Content.Extents[0].Ref, nil)
	for _, size := range []int{0, 1, 512, 513, 2048, 70_000} {
		entries := []tree.Entry{last}
		for i := range 100 {
			entries = append(entries, g.file(fmt.Sprint("f", i), random(1, size)))
		}
		var out bytes.Buffer
		require.ErrorIs(t, g.client("east").WriteTar(t.Context(), &out, g.save(entries...), client.ReadOptions{}, nil), client.Damaged)

		var err error
		for archive := tar.NewReader(&out); err == nil; {
			if _, err = archive.Next(); err == nil {
				var content []byte
				content, err = io.ReadAll(archive)
				require.Equal(t, random(1, len(content)), content)
			}
		}
		require.NotErrorIs(t, err, io.EOF, "files of %d bytes", size)
	}
}

func TestAnArchiveOfSomePathsHasTheFoldersThatLeadToThem(t *testing.T) {
	g := newGateways(t)
	id := g.save(folder("ana", 0o700), g.file("ana/a", nil), g.file("ana/b", nil), g.file("ana/c", nil))
	var out bytes.Buffer
	require.NoError(t, g.client("").WriteTar(t.Context(), &out, id, client.ReadOptions{Paths: []string{"ana/a", "ana/c"}}, nil))
	var names []string
	for archive := tar.NewReader(&out); ; {
		header, err := archive.Next()
		if err != nil {
			require.ErrorIs(t, err, io.EOF)
			break
		}
		if names = append(names, path.Clean(header.Name)); header.Typeflag == tar.TypeDir {
			require.EqualValues(t, 0o700, header.Mode)
		}
	}
	require.Equal(t, []string{"ana", "ana/a", "ana/c"}, names)
}
