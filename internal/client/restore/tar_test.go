//go:build linux

package restore_test

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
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
