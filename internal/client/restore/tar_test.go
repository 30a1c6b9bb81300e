//go:build linux

package restore_test

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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

// A killed process leaves what it had written, and a full pipe has taken a part of a long write.
func TestAnArchiveOfAKilledRestoreNeverReadsAsWhole(t *testing.T) {
	g := newGateways(t)
	var entries []tree.Entry
	for i := range 400 {
		e := g.file(fmt.Sprint(1000+i), random(1, []int{0, 1, 511, 512, 1024, 9000}[i/7%6]))
		if i%3 > 0 {
			e.ModTime = e.ModTime.Truncate(time.Second) // which needs no record
		}
		entries = append(entries, e)
	}
	id := g.save(entries...)
	// A socket of packets shows where each write ends.
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET, 0)
	require.NoError(t, err)
	in, out := os.NewFile(uintptr(pair[0]), "in"), os.NewFile(uintptr(pair[1]), "out")
	defer func() { _ = in.Close() }()
	c, written := g.client(""), make(chan error, 1)
	go func() {
		written <- errors.Join(c.WriteTar(t.Context(), out, id, client.ReadOptions{}, nil), out.Close())
	}()
	var whole []byte
	var cuts []int
	for packet := make([]byte, 1<<20); ; {
		n, err := in.Read(packet)
		if err != nil {
			break
		}
		for part := 0; part < n; part += 4096 {
			cuts = append(cuts, len(whole)+part)
		}
		whole = append(whole, packet[:n]...)
	}
	require.NoError(t, <-written)
	require.Greater(t, len(cuts), 100)
	for _, cut := range append(cuts[1:], len(whole)) {
		// Tar ignores a part of a block.
		archive, count := tar.NewReader(bytes.NewReader(whole[:cut-cut%512])), 0
		for _, err = archive.Next(); err == nil; _, err = archive.Next() {
			count++
		}
		require.True(t, !errors.Is(err, io.EOF) || count > len(entries), "cut at %d", cut)
		require.Equal(t, cut == len(whole), errors.Is(err, io.EOF))
	}
}
