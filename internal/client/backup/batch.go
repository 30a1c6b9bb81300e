package backup

import (
	"cmp"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/lockvault/lockvault/internal/base/buf"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// step is a finished node, or a part of a file to read.
type step struct {
	node *source.Node
	file *file // nil for a finished node

	kept   []tree.Extent // of an image: what comes before it, and is not read
	hole   int64         // the zeros before it
	offset int64
	length int
	// unfinished marks a batch's last step if its last chunk goes on in the next batch.
	unfinished bool
	last       bool // of its file
	splittable bool // its file may hold split chunks
	before     nearby

	firstPiece, endPiece int
}

// batch is steps that are read into one buffer.
type batch struct {
	steps                        []step
	plainBytes, reads, openFiles int
	// weight is about what it takes in memory until it is recorded, its buffer aside.
	weight int

	buffer *buf.Buffer // nil until something is read
	size   int         // of the buffer
	start  int         // of the files' bytes in the buffer, after room for the carry
	held   int         // of the reading budget
	pieces []piece
	cut    sync.WaitGroup // done once pieces is complete

	carryIn  <-chan []byte
	carryOut chan<- []byte
}

// bytes takes the buffer only as it is filled, when the one that was freed last is still in the processor's cache.
func (b *batch) bytes() []byte {
	if b.buffer == nil {
		b.buffer = buf.Take(b.size)
	}
	return b.buffer.Bytes
}

// read cuts a batch's files into pieces, and returns the chunks that are to be asked about.
// After a failure it only closes files and hands on the carry, which others wait for.
func (p *pipeline) read(b *batch) (wants []want) {
	b.pieces = make([]piece, 0, p.expectedPieces(b.plainBytes)+b.reads)
	at := b.start
	for i := range b.steps {
		s := &b.steps[i]
		if s.file == nil {
			continue
		}
		var length int
		if p.ctx.Err() == nil {
			length = s.file.read(p.run, s, b.bytes()[at:at+s.length])
			p.readBytes.Add(uint64(length))
		}
		if s.file.release(s.node) {
			if p.holdAttributes(s.file); s.last && s.offset == 0 && p.again(s.node, s.file) {
				length = 0 // it may not even be the file that was listed
			}
		}
		if p.ctx.Err() == nil {
			p.cut(b, s, at, at+length)
		}
		at += s.length
	}
	if b.carryOut != nil {
		close(b.carryOut)
	}
	for i := range b.pieces {
		one := &b.pieces[i]
		if !one.Ref.IsZero() {
			continue
		}
		awaited, isNew := p.recent.adopt(&one.Pointer, one.hint)
		if one.pending = awaited; isNew {
			awaited.offset, awaited.edits = one.offset, one.edits
			wants = append(wants, want{awaited, b.buffer.Bytes[one.at:one.end()]})
		}
	}
	return wants
}

// file is one reading of a file, by one step or by many at once.
type file struct {
	old      *tree.Entry // in the parent
	streamed bool        // its bytes are in the batches already, or else in image
	image    *Image
	handle   source.File
	settled  bool
	edits    editCounts
	readers  atomic.Int32 // steps that have yet to read; the last step counts from the start

	mu            sync.Mutex // guards the rest until readers is 0
	err           error
	changed       bool
	xattrs        []tree.Xattr
	xattrErr      error
	xattrsDropped bool // see holdAttributes
}

func newFile(old *tree.Entry, handle source.File) *file {
	f := &file{old: old, handle: handle}
	f.readers.Store(1)
	return f
}

// open reports whether the file is ready to read. It waits out the tick of the
// file's last change, so that a change during the reading shows in its stamps.
func (f *file) open(r *run, n *source.Node) bool {
	if f.handle == nil && f.err == nil {
		if handle, err := r.Tree.Open(n); err != nil {
			f.err = err
		} else {
			f.handle = handle
		}
	}
	if f.handle != nil && !f.settled {
		f.settled = true
		if wait := source.Unsettled(&n.Entry); wait > 0 {
			pace.Sleep(r.ctx, wait)
		}
	}
	return f.handle != nil
}

// note keeps a read's failure. An early end means that the file has changed.
func (f *file) note(err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if errors.Is(err, io.EOF) {
		f.changed = true
	} else if f.err == nil {
		f.err = err
	}
}

// hopeless reports whether reading on is no use.
func (f *file) hopeless() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.err != nil || f.changed
}

// read returns how much of into it has filled.
func (f *file) read(r *run, s *step, into []byte) int {
	if f.image != nil && len(into) > 0 {
		_, err := f.image.ReadAt(into, s.offset)
		r.check(f.image.failure(err))
	}
	if f.streamed {
		return len(into)
	}
	if !f.open(r, s.node) {
		return 0
	}
	length, err := 0, error(nil)
	if len(into) > 0 {
		length, err = f.handle.ReadAt(into, s.offset)
	}
	if length < len(into) {
		f.note(cmp.Or(err, io.EOF))
	}
	if s.last {
		// Some files have contents that their size does not show.
		if more, _ := f.handle.ReadAt(make([]byte, 1), s.node.Size); more > 0 {
			f.note(io.EOF)
		}
	}
	return length
}

// release ends one step's use of the file, and reports whether it was the last.
func (f *file) release(n *source.Node) bool {
	if f.streamed || f.readers.Add(-1) > 0 {
		return false
	}
	if f.handle != nil {
		f.compare(n)
		if !f.hopeless() && !f.handle.Held() {
			f.note(io.EOF)
		}
		f.handle.Close()
	}
	return true
}

// compare checks that the open file is still what was listed, and takes its extended attributes.
func (f *file) compare(n *source.Node) {
	now := *n
	if err := f.handle.Stat(&now); err != nil {
		f.note(err)
		return
	}
	f.xattrs, f.xattrErr = now.Xattrs, now.XattrErr
	if !source.SameVersion(&now.Entry, &n.Entry) || now.Device != n.Device {
		f.note(io.EOF)
	}
}
