//go:build linux

package restore_test

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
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

// filesOfManySizes end their headers and bytes at every block of a page.
func filesOfManySizes(g *gateways) (entries []tree.Entry) {
	for i := range 400 {
		e := g.file(fmt.Sprint(1000+i), random(1, []int{0, 1, 511, 512, 1024, 9000}[i/7%6]))
		if i%3 > 0 {
			e.ModTime = e.ModTime.Truncate(time.Second) // which needs no record
		}
		entries = append(entries, e)
	}
	return entries
}

// readAsTar counts the entries of an archive, and returns io.EOF if it passes for whole. Tar ignores a part of a block.
func readAsTar(raw []byte) (count int, err error) {
	archive := tar.NewReader(bytes.NewReader(raw[:len(raw)-len(raw)%512]))
	for _, err = archive.Next(); err == nil; _, err = archive.Next() {
		count++
	}
	return count, err
}

// A kill or a full disk stops a write to a file at the end of any page.
func TestAnArchiveThatEndsWithAPageNeverReadsAsWhole(t *testing.T) {
	g := newGateways(t)
	entries := filesOfManySizes(g)
	var out bytes.Buffer
	require.NoError(t, g.client("").WriteTar(t.Context(), &out, g.save(entries...), client.ReadOptions{}, nil))
	all, err := readAsTar(out.Bytes())
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, len(entries)+1, all)
	for cut := 4096; cut < out.Len()-1024; cut += 4096 {
		_, err := readAsTar(out.Bytes()[:cut])
		require.NotErrorIs(t, err, io.EOF, "cut at %d", cut)
	}
}

func TestAnArchiveThatIsAddedToAFileNeverReadsAsWholeWhereAPageEnds(t *testing.T) {
	g := newGateways(t)
	id, name := g.save(filesOfManySizes(g)...), t.TempDir()+"/t.tar"
	for _, before := range []int{1, 512, 3000, 10240} {
		require.NoError(t, os.WriteFile(name, make([]byte, before), 0o600))
		out, err := os.OpenFile(name, os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(t, err)
		require.NoError(t, errors.Join(g.client("").WriteTar(t.Context(), out, id, client.ReadOptions{}, nil), out.Close()))
		whole, err := os.ReadFile(name)
		require.NoError(t, err)
		for cut := before/4096*4096 + 4096; cut < 256<<10; cut += 4096 {
			_, err := readAsTar(whole[before:cut])
			require.NotErrorIs(t, err, io.EOF, "after %d bytes, cut at %d", before, cut)
		}
	}
}

// A limit on the size of files stops a write anywhere. It holds for a whole process, so the test runs in its own.
func TestAnArchiveThatMeetsAFileSizeLimitNeverReadsAsWhole(t *testing.T) {
	const alone = "LOCKVAULT_TEST_ALONE"
	if os.Getenv(alone) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), alone+"=1")
		said, err := child.CombinedOutput()
		require.NoError(t, err, string(said))
		return
	}
	g := newGateways(t)
	id, c, name := g.save(filesOfManySizes(g)...), g.client(""), t.TempDir()+"/t.tar"
	var was unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &was))
	for limit := uint64(100 << 10); limit < 116<<10; limit += 512 {
		out, err := os.Create(name)
		require.NoError(t, err)
		require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limit, Max: was.Max}))
		err = c.WriteTar(t.Context(), out, id, client.ReadOptions{}, nil)
		require.NoError(t, errors.Join(unix.Setrlimit(unix.RLIMIT_FSIZE, &was), out.Close()))
		require.ErrorIs(t, err, unix.EFBIG)
		stump, err := os.ReadFile(name)
		require.NoError(t, err)
		_, err = readAsTar(stump)
		require.NotErrorIs(t, err, io.EOF, "limit of %d", limit)
	}
}

// A killed process leaves what it had written, and a full pipe has taken a part of a long write.
func TestAnArchiveOfAKilledRestoreNeverReadsAsWhole(t *testing.T) {
	g := newGateways(t)
	entries := filesOfManySizes(g)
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
		count, err := readAsTar(whole[:cut])
		require.True(t, !errors.Is(err, io.EOF) || count > len(entries), "cut at %d", cut)
		require.Equal(t, cut == len(whole), errors.Is(err, io.EOF))
	}
}
