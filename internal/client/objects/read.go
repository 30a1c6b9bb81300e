package objects

import (
	"context"
	"io"
	"iter"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// file is an object's backup, open under a lease.
type file struct {
	*snapshot.Snapshot
	index *snapshot.Index
	entry *tree.Entry
}

func (b *Bucket) open(ctx context.Context, o *api.StoredObject) (*file, error) {
	c := b.session.config
	config := snapshot.Config{Cluster: c.Cluster, Codec: c.Codec, Cache: c.Cache, Serving: true, Prompt: true}
	s, err := snapshot.Open(ctx, config, vault.BackupID(o.Backup.Id))
	if err != nil {
		return nil, err
	}
	f := &file{Snapshot: s, index: s.NewIndex()}
	f.entry, err = f.index.Lookup(PathOf(s.Manifest.GetObject().GetKey()))
	if err == nil && (f.entry == nil || uint64(f.entry.Size) != o.Backup.LogicalBytes) {
		err = vault.Errorf(vault.Failed, "backup %s does not hold the object that it names", s.ID())
	}
	if err != nil {
		defer s.Close()
		return nil, s.Finish(err)
	}
	return f, nil
}

// Reader gives an object's bytes under a lease.
type Reader interface {
	io.ReadCloser
	// Output returns a writer that passes bytes on only while that lease runs.
	Output(io.Writer) io.Writer
}

func (r *reader) Output(w io.Writer) io.Writer { return r.file.Output(w) }

// Read returns some of an object's bytes, which must lie within it. The reader gives none unless a lease is running, and
// keeps the last until it has checked that the object is still there (R15). It fails as NotFound once that is erased.
func (b *Bucket) Read(ctx context.Context, o *api.StoredObject, offset, length int64) (Reader, error) {
	f, err := b.open(ctx, o)
	if err != nil {
		return nil, err
	}
	_, start, err := f.index.ExtentsAt(f.entry.Content, offset)
	if err != nil {
		defer f.Close()
		return nil, f.Finish(err)
	}
	r := &reader{file: f, skip: offset - start, left: length}
	r.next, r.stop = iter.Pull(func(yield func(io.Reader) bool) {
		r.verdict = f.Stream(f.pieces(offset, offset+length), func(_ *tree.Entry, piece io.Reader) error {
			if !yield(piece) {
				return context.Canceled
			}
			return nil
		})
	})
	return r, nil
}

// pieces yields entries whose contents together are the chunks that hold a range.
func (f *file) pieces(from, to int64) iter.Seq2[*tree.Entry, error] {
	return func(yield func(*tree.Entry, error) bool) {
		for from < to {
			extents, end, err := f.index.ExtentsAt(f.entry.Content, from)
			if err == nil && len(extents) == 0 {
				err = vault.Errorf(vault.Failed, "backup %s ends before byte %d", f.ID(), from)
			}
			count := 0
			for ; count < len(extents) && end < to; count++ {
				end += extents[count].Length
			}
			if !yield(&tree.Entry{Content: tree.Content{Extents: extents[:count]}}, err) || err != nil {
				return
			}
			from = end
		}
	}
}

type reader struct {
	file       *file
	next       func() (io.Reader, bool)
	stop       func()
	verdict    error // of the last check, once next has returned false
	piece      io.Reader
	skip, left int64
}

func (r *reader) Read(into []byte) (int, error) {
	for r.left > 0 {
		if err := r.seekPiece(); err != nil {
			return 0, err
		}
		n, err := io.ReadFull(r.piece, into[:min(int64(len(into)), r.left)])
		if err != nil { // the stream tells of a failure when it is asked for the next piece
			r.piece = nil
		}
		r.left -= int64(n)
		if r.left == 0 {
			r.next()
		}
		if r.verdict != nil {
			return 0, r.verdict
		}
		if n > 0 || len(into) == 0 {
			return n, nil
		}
	}
	if r.verdict != nil {
		return 0, r.verdict
	}
	return 0, io.EOF
}

// seekPiece sees to it that r.piece is at the next byte to give.
func (r *reader) seekPiece() error {
	for r.piece == nil {
		piece, more := r.next()
		if !more && r.verdict == nil {
			r.verdict = io.ErrUnexpectedEOF
		}
		if !more {
			return r.verdict
		}
		if _, err := io.CopyN(io.Discard, piece, r.skip); err == nil {
			r.piece, r.skip = piece, 0
		}
	}
	return nil
}

func (r *reader) Close() error {
	r.file.Close()
	r.stop()
	return nil
}
