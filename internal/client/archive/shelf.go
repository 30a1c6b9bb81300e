package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sort"
	"sync"

	"filippo.io/age"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/buf"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/chunk"
)

const (
	// A table is verified whole when its file is opened. Only a line for each page of pageRows stays in memory.
	pageRows = 256
	// These bound the open files, and the pages in memory.
	keptFiles, keptPages = 256, 2048
	// spanBytes is the size at which one read takes no further chunk. It reads on over gaps of up to gapBytes, which age decrypts anyway.
	spanBytes, gapBytes = 1 << 20, 32 << 10
)

// shelf finds chunks in the data files.
type shelf struct {
	dir   string
	key   *Key
	index []*DataFile
	name  naming
	// A file that drops out may still be in use, so the collector closes it.
	files *lru.Cache[int, *dataFile]
	pages *lru.Cache[[2]int, []row]
}

// dataFile is an open one, or why it cannot be opened.
type dataFile struct {
	number  int
	name    string
	opening sync.Once
	err     error

	file    *os.File
	plain   io.ReaderAt
	tableAt int64
	pages   []page
}

// page stands for some rows of a table.
type page struct {
	first  vault.Ref
	offset int64 // of its first chunk
	digest [sha256.Size]byte
}

// row says where a chunk lies in its file.
type row struct {
	ref    vault.Ref
	length uint32
	offset int64
	digest [sha256.Size]byte
}

func newShelf(dir string, key *Key, index []*DataFile, name naming) *shelf {
	s := &shelf{dir: dir, key: key, index: index, name: name}
	s.files, _ = lru.New[int, *dataFile](keptFiles) // only a size below 1 fails
	s.pages, _ = lru.New[[2]int, []row](keptPages)
	return s
}

func (s *shelf) close() {
	for _, f := range s.files.Values() {
		if f.opening.Do(func() { f.err = os.ErrClosed }); f.file != nil {
			_ = f.file.Close() // it was only read
		}
	}
}

func (s *shelf) open(n int) (*dataFile, error) {
	f, known := s.files.Get(n)
	if !known {
		f = &dataFile{number: n, name: s.name(n)}
		if rival, raced, _ := s.files.PeekOrAdd(n, f); raced {
			f = rival
		}
	}
	f.opening.Do(func() {
		if err := s.readTable(f, s.index[n]); err != nil {
			f.err = damaged(f.name, err)
		}
	})
	return f, f.err
}

func (s *shelf) readTable(f *dataFile, listed *DataFile) (err error) {
	if f.file, err = os.Open(filepath.Join(s.dir, f.name)); err != nil {
		return err
	}
	info, err := f.file.Stat()
	if err != nil {
		return err
	}
	if uint64(info.Size()) != listed.Size {
		return fmt.Errorf("it has %d bytes, and should have %d: it is cut short, or is another file", info.Size(), listed.Size)
	}
	plain, size, err := age.DecryptReaderAt(f.file, info.Size(), s.key.identities...)
	if err != nil {
		return err
	}
	table := make([]byte, int(listed.Chunks)*rowBytes)
	if f.plain, f.tableAt = plain, size-int64(len(table)); f.tableAt < 0 {
		return errSwapped
	}
	if err := f.readAt(table, f.tableAt); err != nil {
		return err
	}
	if digest := sha256.Sum256(table); !bytes.Equal(digest[:], listed.Digest) {
		return errSwapped
	}
	var offset int64
	for raw := range slices.Chunk(table, pageRows*rowBytes) {
		rows := parseRows(raw, offset)
		if slices.ContainsFunc(rows, func(r row) bool { return r.length > chunk.MaxSealedSize }) {
			return errSwapped
		}
		f.pages = append(f.pages, page{rows[0].ref, offset, sha256.Sum256(raw)})
		offset = rows[len(rows)-1].end()
	}
	if offset != f.tableAt {
		return errSwapped
	}
	return nil
}

func (f *dataFile) readAt(into []byte, offset int64) error {
	if n, err := f.plain.ReadAt(into, offset); n < len(into) {
		return err
	}
	return nil
}

func (r *row) end() int64 { return r.offset + int64(r.length) }

func parseRows(raw []byte, offset int64) []row {
	rows := make([]row, 0, len(raw)/rowBytes)
	for one := range slices.Chunk(raw, rowBytes) {
		ref, _ := vault.ParseRef(one[:vault.RefSize]) // it has the length
		r := row{ref, binary.BigEndian.Uint32(one[vault.RefSize:]), offset, [sha256.Size]byte(one[vault.RefSize+4:])}
		rows, offset = append(rows, r), r.end()
	}
	return rows
}

func (s *shelf) rows(f *dataFile, n int) ([]row, error) {
	if rows, known := s.pages.Get([2]int{f.number, n}); known {
		return rows, nil
	}
	raw := make([]byte, min(int(s.index[f.number].Chunks)-n*pageRows, pageRows)*rowBytes)
	if err := f.readAt(raw, f.tableAt+int64(n*pageRows*rowBytes)); err != nil {
		return nil, damaged(f.name, err)
	}
	if sha256.Sum256(raw) != f.pages[n].digest {
		return nil, damaged(f.name, errSwapped)
	}
	rows := parseRows(raw, f.pages[n].offset)
	s.pages.Add([2]int{f.number, n}, rows)
	return rows, nil
}

// locate returns where a chunk lies.
func (s *shelf) locate(ref vault.Ref) (*dataFile, *row, error) {
	var room [vault.RefSize]byte
	raw := ref.Append(room[:0])
	n := sort.Search(len(s.index), func(i int) bool { return bytes.Compare(s.index[i].Last, raw) >= 0 })
	if n < len(s.index) {
		f, err := s.open(n)
		if err != nil {
			return nil, nil, err
		}
		rows, err := s.rows(f, max(sort.Search(len(f.pages), func(i int) bool { return f.pages[i].first.Compare(ref) > 0 })-1, 0))
		if err != nil {
			return nil, nil, err
		}
		if at := sort.Search(len(rows), func(i int) bool { return rows[i].ref.Compare(ref) >= 0 }); at < len(rows) && rows[at].ref == ref {
			return f, &rows[at], nil
		}
	}
	return nil, nil, vault.Errorf(vault.Damaged, "the archive lacks chunk %d of pack %s", ref.Slot, ref.Pack)
}

// Read is as in fetch.Shelf.
func (s *shelf) Read(ctx context.Context, refs []vault.Ref) (sealed [][]byte, lost []error, buffers []*buf.Buffer) {
	sealed, lost = make([][]byte, len(refs)), make([]error, len(refs))
	files, rows := make([]*dataFile, len(refs)), make([]*row, len(refs))
	for i, ref := range refs {
		files[i], rows[i], lost[i] = s.locate(ref)
	}
	var reads errgroup.Group
	reads.SetLimit(runtime.GOMAXPROCS(0))
	for end := 0; end < len(refs) && ctx.Err() == nil; {
		start := end
		if end++; files[start] == nil {
			continue
		}
		for end < len(refs) && files[end] == files[start] && rows[end].offset-rows[end-1].end() <= gapBytes && rows[end].offset-rows[start].offset < spanBytes {
			end++
		}
		// The chunks of a span may lie apart, and a batch must not keep the gaps.
		size, stop := 0, end
		for _, r := range rows[start:end] {
			size += int(r.length)
		}
		buffer := buf.Take(size)
		buffers = append(buffers, buffer)
		reads.Go(func() error {
			files[start].read(buffer.Bytes, rows[start:stop], sealed[start:stop], lost[start:stop])
			return nil
		})
	}
	_ = reads.Wait() // each chunk has its own error
	return sealed, lost, buffers
}

var errRotten = errors.New("a chunk in it does not match its digest")

// read puts some chunks end to end, and verifies each. Those that lie so in the file are read together.
func (f *dataFile) read(into []byte, rows []*row, sealed [][]byte, lost []error) {
	together := rows[len(rows)-1].end()-rows[0].offset == int64(len(into)) && f.readAt(into, rows[0].offset) == nil
	for i, r := range rows {
		var err error
		one := into[:r.length:r.length]
		if into = into[r.length:]; !together {
			err = f.readAt(one, r.offset)
		}
		switch {
		case err != nil:
			lost[i] = damaged(f.name, err)
		case sha256.Sum256(one) != r.digest:
			lost[i] = damaged(f.name, errRotten)
		default:
			sealed[i] = one
		}
	}
}
