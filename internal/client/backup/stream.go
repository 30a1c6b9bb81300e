package backup

import (
	"context"
	"io"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// stream adds a root folder with the stream as its one file.
func (p *pipeline) stream() error {
	reader, err := p.Stream()
	if err != nil {
		return vault.Errorf(vault.Failed, "no backup was made: %v", err)
	}
	for _, folder := range foldersTo(p.StreamName) {
		p.add(step{node: &folder})
	}
	if p.Object != nil && p.Object.InMemory {
		p.blockBytes = min(p.blockBytes, p.Object.Size+1)
	}
	n := p.streamNode()
	old := p.parent.find(n.Path)
	before, f := p.parent.earlier(p.ctx, old), &file{streamed: true}
	defer before.close()
	for offset := int64(0); ; offset += int64(p.blockBytes) {
		p.reserve(p.blockBytes, 1)
		length, err := p.readStream(reader)
		last := err == io.EOF //nolint:errorlint // only the bare EOF is a clean end
		if err != nil && !last {
			return err
		}
		if last && p.CheckStream != nil {
			if err := p.CheckStream(); err != nil {
				return vault.Errorf(vault.Failed, "no backup was made: %v", err)
			}
		}
		if last && offset == 0 && length == 0 && old != nil && old.Size > 0 && !p.AllowEmpty && !p.Once {
			return api.ErrTurnedEmpty(n.Path, "did its producer fail?")
		}
		if p.StreamRead != nil {
			p.StreamRead(p.lastRead.into[:length], last)
		}
		p.add(step{node: n, file: f, offset: offset, length: length, unfinished: !last, last: last, before: before.at(offset)})
		if last {
			return nil
		}
	}
}

func (r *run) streamNode() *source.Node {
	now := time.Now()
	n := &source.Node{Entry: tree.Entry{Path: r.StreamName, Kind: tree.File, Mode: 0o600, ModTime: now, ChangeTime: now}}
	n.Own()
	return n
}

// A stream that is silent for streamPause may stay so for long, so what it has given is sent off.
const streamPause = 900 * time.Millisecond

// readStream fills the open batch, or returns early with the stream's error or the run's.
func (p *pipeline) readStream(reader io.Reader) (length int, err error) {
	b, o := p.open, &streamRead{reader: reader, done: make(chan struct{})}
	p.lastRead = o
	into := b.bytes()[b.start:][:p.blockBytes]
	o.into = into
	pause := time.NewTimer(streamPause)
	defer pause.Stop()
	go func() {
		defer close(o.done)
		// Not io.ReadFull, which could not tell the reader's own "unexpected EOF" from the end.
		for o.length < len(into) && o.err == nil && p.ctx.Err() == nil {
			pause.Reset(streamPause)
			n, err := reader.Read(into[o.length:])
			o.length, o.err = o.length+n, err
		}
	}()
	for waiting := true; waiting; {
		select {
		case <-o.done:
			waiting = false
		case <-p.ctx.Done():
			waiting = false
		case <-pause.C:
			p.flush()
		}
	}
	switch {
	case p.ctx.Err() != nil:
		return 0, context.Cause(p.ctx)
	case o.err != nil && o.err != io.EOF: //nolint:errorlint // as above
		return 0, vault.Errorf(vault.Failed, "no backup was made: %v", o.err)
	}
	return o.length, o.err
}

// A Read that outlived its backup would take the first bytes of a stream that the caller rewinds for another try.
// So no backup returns while its Read runs (R17).

// streamRead is a goroutine that reads one block of a stream.
type streamRead struct {
	reader io.Reader
	done   chan struct{}
	// These are the goroutine's own until done is closed.
	into   []byte
	length int
	err    error
}

// end waits for the goroutine, and interrupts its Read if the reader has a way to do that. s may be nil.
func (s *streamRead) end() {
	if s == nil {
		return
	}
	select {
	case <-s.done:
		return
	default:
	}
	switch reader := s.reader.(type) {
	case *source.Command:
		reader.Close()
	case *io.PipeReader:
		_ = reader.Close() // it never fails
	case interface{ SetReadDeadline(time.Time) error }:
		_ = reader.SetReadDeadline(time.Now()) // a plain file takes none, and is waited for
		defer func() { _ = reader.SetReadDeadline(time.Time{}) }()
	}
	<-s.done
}
