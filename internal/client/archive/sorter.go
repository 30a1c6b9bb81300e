package archive

import (
	"bufio"
	"bytes"
	"container/heap"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"os"
	"slices"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	// runWants is how many wants are sorted in memory.
	runWants = 512 << 10
	// mergeBytes is shared among the runs while they are merged.
	mergeBytes = 32 << 20
)

// want is a chunk to copy, and a backup through which the cluster lets it be read. It is a ref, the backup's ID,
// the key and the size, so that wants sort as bytes.
type want [vault.RefSize + len(vault.BackupID{}) + len(vault.ChunkKey{}) + 4]byte

const wantKeyAt = vault.RefSize + len(vault.BackupID{})

func wantOf(p *vault.Pointer, backup vault.BackupID) (w want) {
	binary.BigEndian.AppendUint32(append(append(p.Ref.Append(w[:0]), backup[:]...), p.Key[:]...), p.Size)
	return w
}

func (w *want) ref() []byte            { return w[:vault.RefSize] }
func (w *want) backup() vault.BackupID { return vault.BackupID(w[vault.RefSize:wantKeyAt]) }
func (w *want) size() int              { return int(binary.BigEndian.Uint32(w[len(w)-4:])) }

func (w *want) pointer() *vault.Pointer {
	ref, _ := vault.ParseRef(w.ref()) // it has the length
	return &vault.Pointer{Ref: ref, Key: vault.ChunkKey(w[wantKeyAt:]), Size: uint32(w.size())}
}

// sorter puts any number of wants in the order of their refs, and drops the repeats. What memory does not hold goes to
// a file in sorted runs. They have chunks' keys, so they are encrypted under a key that only this process has.
type sorter struct {
	// create makes that file.
	create func() (*os.File, error)
	limit  int

	mu    sync.Mutex // guards the rest
	wants []want
	file  *os.File
	block cipher.Block
	ends  []int64 // of the runs
}

func (s *sorter) add(pointers []vault.Pointer, backup vault.BackupID) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range pointers {
		if s.wants = append(s.wants, wantOf(&pointers[i], backup)); len(s.wants) < s.limit {
			continue
		}
		if err := s.spill(); err != nil {
			return err
		}
	}
	return nil
}

func (s *sorter) sort() {
	slices.SortFunc(s.wants, func(a, b want) int { return bytes.Compare(a[:], b[:]) })
	s.wants = slices.CompactFunc(s.wants, func(a, b want) bool { return bytes.Equal(a.ref(), b.ref()) })
}

func (s *sorter) stream(run int) cipher.Stream {
	return cipher.NewCTR(s.block, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(run)), 0))
}

func (s *sorter) spill() (err error) {
	if s.file == nil {
		key := make([]byte, 32)
		rand.Read(key)
		if s.block, err = aes.NewCipher(key); err != nil {
			return err
		}
		if s.file, err = s.create(); err != nil {
			return err
		}
	}
	s.sort()
	out := bufio.NewWriterSize(cipher.StreamWriter{S: s.stream(len(s.ends)), W: s.file}, 256<<10)
	for i := range s.wants {
		_, _ = out.Write(s.wants[i][:]) // Flush reports it
	}
	if err := out.Flush(); err != nil {
		return err
	}
	end, err := s.file.Seek(0, io.SeekCurrent)
	s.ends, s.wants = append(s.ends, end), s.wants[:0]
	return err
}

// run is one of the file's, and the want that it has come to.
type run struct {
	io.Reader
	head want
}

type runs []*run

func (r runs) Len() int           { return len(r) }
func (r runs) Less(i, j int) bool { return bytes.Compare(r[i].head[:], r[j].head[:]) < 0 }
func (r runs) Swap(i, j int)      { r[i], r[j] = r[j], r[i] }
func (r *runs) Push(one any)      { *r = append(*r, one.(*run)) }

func (r *runs) Pop() any {
	last := (*r)[len(*r)-1]
	*r = (*r)[:len(*r)-1]
	return last
}

// all yields each ref's first want, in order. It follows the last add.
func (s *sorter) all() iter.Seq2[want, error] {
	return func(yield func(want, error) bool) {
		if s.file != nil {
			if err := s.merge(yield); err != nil {
				yield(want{}, err)
			}
			return
		}
		s.sort()
		for _, w := range s.wants {
			if !yield(w, nil) {
				return
			}
		}
	}
}

func (s *sorter) merge(yield func(want, error) bool) error {
	if len(s.wants) > 0 {
		if err := s.spill(); err != nil {
			return err
		}
	}
	s.wants = nil
	var open runs
	var start int64
	for i, end := range s.ends {
		plain := cipher.StreamReader{S: s.stream(i), R: io.NewSectionReader(s.file, start, end-start)}
		r := &run{Reader: bufio.NewReaderSize(plain, min(mergeBytes/len(s.ends), 256<<10))}
		if _, err := io.ReadFull(r, r.head[:]); err != nil {
			return err
		}
		heap.Push(&open, r)
		start = end
	}
	for last := (want{}); len(open) > 0; {
		next := open[0]
		if !bytes.Equal(next.head.ref(), last.ref()) {
			if last = next.head; !yield(last, nil) {
				return nil
			}
		}
		switch _, err := io.ReadFull(next, next.head[:]); {
		case err == nil:
			heap.Fix(&open, 0)
		case errors.Is(err, io.EOF):
			heap.Pop(&open)
		default:
			return err
		}
	}
	return nil
}

func (s *sorter) close() {
	if s.file != nil {
		_ = s.file.Close()
		_ = os.Remove(s.file.Name()) // otherwise it goes with the work folder
	}
	s.file = nil
}
