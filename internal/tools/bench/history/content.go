package history

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"testing/fstest"
	"time"

	"github.com/lockvault/lockvault/client"
)

// block returns the same bytes for the same arguments, so that clients share chunks.
// A quarter of each block is zeros, so that some chunks compress.
func block(run, number uint64, size int) []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], run)
	binary.LittleEndian.PutUint64(seed[8:], number)
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(data[size/4:]) // it never fails
	return data
}

// digests holds the hash of each file of a backup, by path.
type digests map[string][sha256.Size]byte

func (d digests) String() string {
	all := sha256.New()
	for _, path := range slices.Sorted(maps.Keys(d)) {
		_, _ = fmt.Fprintf(all, "%q %x\n", path, d[path])
	}
	return fmt.Sprintf("%x", all.Sum(nil)[:16])
}

// folder is a source's files. Each file's Sys is its inode, which changes with its content.
type folder fstest.MapFS

var longAgo = time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC)

func (f folder) put(path string, data []byte) {
	f[path] = &fstest.MapFile{Data: data, Mode: 0o644, Sys: rand.Uint64()}
}

func (f folder) measure() (size uint64, digest string) {
	sums := digests{}
	for path, file := range f {
		size += uint64(len(file.Data))
		sums[path] = sha256.Sum256(file.Data)
	}
	return size, sums.String()
}

// ReadDir implements client.FS.
func (f folder) ReadDir(dir string) (infos []client.FileInfo, err error) {
	if dir == "" {
		dir = "."
	}
	entries, err := fstest.MapFS(f).ReadDir(dir)
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		inode, _ := info.Sys().(uint64)
		infos = append(infos, client.FileInfo{
			Name: info.Name(), Mode: info.Mode() | 0o200, Size: info.Size(), ModTime: longAgo, ChangeTime: longAgo, Inode: inode,
		})
	}
	return infos, err
}

// Open implements client.FS.
func (f folder) Open(path string) (io.ReaderAt, error) {
	if f[path] == nil {
		return nil, fs.ErrNotExist
	}
	return bytes.NewReader(f[path].Data), nil
}

// readerFunc lets a stream pause or fail, and a restore be timed.
type readerFunc func([]byte) (int, error)

func (r readerFunc) Read(p []byte) (int, error) { return r(p) }
