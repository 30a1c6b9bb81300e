package cleanup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A run's file is a table and then its pages. The table is a version and, for each page, its first and last pack,
// its length and its checksum. The file is named by the table's SHA-256.
const (
	tableVersion = 1
	packIDBytes  = len(vault.PackID{})
	tableRow     = 2*packIDBytes + 4 + 4

	// fetchTimeout is how long another node has to give one piece of a file.
	fetchTimeout = 5 * time.Second
)

// shelf is the folder of the runs that outlast the process. Nothing is synced, since a file is read through before it is used.
type shelf struct {
	// turn is held from the writing of a file until the log names it, and by whoever removes those that the log does not.
	turn pace.Lock
	fs   vfs.FS
	dir  string
}

func (f *SavedRun) name() string { return hex.EncodeToString(f.Sum) }

func (s *shelf) path(f *SavedRun) string { return s.fs.PathJoin(s.dir, f.name()) }

func (s *shelf) has(f *SavedRun) bool {
	_, err := s.fs.Stat(s.path(f))
	return err == nil
}

func (s *shelf) keepOnly(wanted []*SavedRun) {
	names, _ := s.fs.List(s.dir) // what stays is tried again after the next cycle
	for _, name := range names {
		if !slices.ContainsFunc(wanted, func(f *SavedRun) bool { return f.name() == name }) {
			_ = s.fs.Remove(s.fs.PathJoin(s.dir, name))
		}
	}
}

// create gives a file its name once it is filled, and returns it as open does.
func (s *shelf) create(f *SavedRun, fill func(io.Writer) error) (*run, error) {
	unnamed := s.path(f) + ".new"
	file, err := s.fs.Create(unnamed, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err = errors.Join(fill(file), file.Close()); err == nil {
		err = s.fs.Rename(unnamed, s.path(f))
	}
	if err != nil {
		return nil, errors.Join(err, s.fs.Remove(unnamed))
	}
	return s.open(f)
}

// write saves a copy of a run.
func (s *shelf) write(r *run) (*run, error) {
	table, size := []byte{tableVersion}, 0
	for _, p := range r.pages {
		if p.data != nil {
			p.length, p.sum = uint32(len(p.data)), pack.Checksum(p.data)
		}
		table = append(append(table, p.first[:]...), p.last[:]...)
		table = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(table, p.length), p.sum)
		size += int(p.length)
	}
	sum := sha256.Sum256(table)
	f := &SavedRun{Sum: sum[:], Pages: uint32(len(r.pages)), Bytes: uint64(len(table) + size), Level: uint32(r.level)}
	return s.create(f, func(to io.Writer) error {
		_, err := to.Write(table)
		for i := 0; i < len(r.pages) && err == nil; i++ {
			var data []byte
			if data, err = r.read(r.pages[i]); err == nil {
				_, err = to.Write(bytes.Clone(data)) // a vfs.File may change what it is given
			}
		}
		return err
	})
}

// open checks all of a file, and removes it if it is spoilt. The caller closes the run's file.
func (s *shelf) open(f *SavedRun) (*run, error) {
	file, err := s.fs.Open(s.path(f))
	if err != nil {
		return nil, err
	}
	r := &run{file: file, level: int(f.Level), saved: f}
	if err := r.readTable(); err != nil {
		return nil, errors.Join(err, file.Close(), s.fs.Remove(s.path(f)))
	}
	return r, nil
}

func (r *run) readTable() error {
	table := make([]byte, 1+int(r.saved.Pages)*tableRow)
	n, _ := r.file.ReadAt(table, 0)
	if sum := sha256.Sum256(table[:n]); n < len(table) || !bytes.Equal(sum[:], r.saved.Sum) || table[0] != tableVersion {
		return errSpoilt
	}
	offset := int64(len(table))
	for row := range slices.Chunk(table[1:], tableRow) {
		p := page{first: vault.PackID(row), last: vault.PackID(row[packIDBytes:]), offset: offset}
		p.length, p.sum = binary.BigEndian.Uint32(row[2*packIDBytes:]), binary.BigEndian.Uint32(row[2*packIDBytes+4:])
		if _, err := r.read(p); err != nil {
			return err
		}
		r.pages, offset = append(r.pages, p), offset+int64(p.length)
	}
	return nil
}

// fetch copies a file from another node.
func (s *shelf) fetch(ctx context.Context, from wire.Caller, f *SavedRun) error {
	r, err := s.create(f, func(to io.Writer) error {
		for offset := uint64(0); offset < f.Bytes; {
			ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
			reply, err := savedMethod.Call(ctx, from, &SavedRequest{Sum: f.Sum, Offset: offset})
			if cancel(); err != nil {
				return err
			}
			if len(reply.Data) == 0 {
				return errSpoilt
			}
			if _, err := to.Write(reply.Data); err != nil {
				return err
			}
			offset += uint64(len(reply.Data))
		}
		return nil
	})
	if err != nil {
		return err
	}
	return r.file.Close()
}

func (s *shelf) serve(_ context.Context, _ *vault.Identity, request *SavedRequest) (*SavedReply, error) {
	if s == nil || len(request.Sum) != sha256.Size {
		return nil, errNotSaved
	}
	file, err := s.fs.Open(s.path(&SavedRun{Sum: request.Sum}))
	if err != nil {
		return nil, errNotSaved
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || request.Offset >= uint64(info.Size()) {
		return nil, errNotSaved
	}
	data := make([]byte, min(uint64(info.Size())-request.Offset, replyBytes))
	n, _ := file.ReadAt(data, int64(request.Offset)) // the caller checks what it gets
	return &SavedReply{Data: data[:n]}, nil
}

var errNotSaved = vault.Errorf(vault.NotFound, "it does not have that file of cleanup's marks")
