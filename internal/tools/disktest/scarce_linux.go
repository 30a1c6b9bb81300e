package disktest

import (
	"io"
	"os"
	"strings"
	"sync/atomic"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"
)

const pageBytes = 4 << 10

// Scarce is the machine's disk behind a page cache of a set size, which lies in this process. It reads
// Pebble's tables, and the files that it creates, past the kernel's cache, so that the process's memory is all that they are given.
type Scarce struct {
	vfs.FS
	// Reads counts the requests that reached the disk, and Bytes what they asked for.
	Reads, Bytes atomic.Int64

	pages *lru.Cache[pageName, []byte]
}

type pageName struct {
	file   *scarceFile
	number int64
}

// NewScarce returns a disk with so many bytes of page cache.
func NewScarce(cacheBytes int) *Scarce {
	pages, _ := lru.New[pageName, []byte](max(cacheBytes/pageBytes, 1)) // it fails only for no size
	return &Scarce{FS: vfs.Default, pages: pages}
}

// Open implements vfs.FS.
func (s *Scarce) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return s.wrap(file, name, len(options) > 0 && options[0] == vfs.SequentialReadsOption)
}

// Create implements vfs.FS, for files that are read only once they are whole.
func (s *Scarce) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return s.wrap(file, name, false)
}

func (s *Scarce) wrap(file vfs.File, name string, sequential bool) (vfs.File, error) {
	direct, err := os.OpenFile(name, os.O_RDONLY|unix.O_DIRECT, 0)
	if err != nil {
		_ = file.Close() // nothing was written
		return nil, err
	}
	return &scarceFile{File: file, disk: s, direct: direct, sequential: sequential}, nil
}

type scarceFile struct {
	vfs.File
	disk       *Scarce
	direct     *os.File
	sequential bool
	ahead      atomic.Int64 // where the last prefetch ends
}

// aheadPages is what Linux reads ahead by default.
const aheadPages = 32

func (f *scarceFile) Prefetch(offset, length int64) error {
	f.ahead.Store(offset + length)
	return nil
}

func (f *scarceFile) ReadAt(p []byte, offset int64) (n int, _ error) {
	for n < len(p) {
		at := offset + int64(n)
		page, cached := f.disk.pages.Get(pageName{f, at / pageBytes})
		if !cached {
			count := (offset+int64(len(p))-1)/pageBytes - at/pageBytes + 1
			if ahead := f.ahead.Load() - at; f.sequential || ahead > 0 && ahead < 1<<20 {
				count = max(count, aheadPages)
			}
			var err error
			if page, err = f.fetch(at/pageBytes, count); err != nil {
				return n, err
			}
		}
		if at%pageBytes >= int64(len(page)) {
			return n, io.EOF
		}
		n += copy(p[n:], page[at%pageBytes:])
	}
	return n, nil
}

// fetch caches some pages, and returns their bytes.
func (f *scarceFile) fetch(first, count int64) ([]byte, error) {
	raw := make([]byte, (count+1)*pageBytes)
	raw = raw[-uintptr(unsafe.Pointer(&raw[0]))%pageBytes:][:count*pageBytes] // O_DIRECT wants it aligned
	n, err := unix.Pread(int(f.direct.Fd()), raw, first*pageBytes)
	if err != nil {
		return nil, err
	}
	f.disk.Reads.Add(1)
	f.disk.Bytes.Add(int64(n))
	for at := 0; at < n; at += pageBytes {
		f.disk.pages.Add(pageName{f, first + int64(at/pageBytes)}, append([]byte(nil), raw[at:min(at+pageBytes, n)]...))
	}
	return raw[:n], nil
}

func (f *scarceFile) Close() error {
	_ = f.direct.Close() // it was only read
	return f.File.Close()
}
