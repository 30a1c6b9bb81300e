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
	p.steady = newSteadyReader(reader)
	if p.Object == nil { // an endpoint has many objects under way, and budgets their memory itself
		go p.steady.keepReading()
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
		block, err := p.readStream()
		length := len(block)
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
			p.StreamRead(block, last)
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
func (p *pipeline) readStream() ([]byte, error) {
	b, done := p.open, make(chan struct{})
	into := b.bytes()[b.start:][:p.blockBytes]
	pause := time.NewTimer(streamPause)
	defer pause.Stop()
	// These are the goroutine's own until done is closed.
	var length int
	var err error
	go func() {
		defer close(done)
		// Not io.ReadFull, which could not tell the reader's own "unexpected EOF" from the end.
		for length < len(into) && err == nil && p.ctx.Err() == nil {
			pause.Reset(streamPause)
			var n int
			n, err = p.steady.Read(into[length:])
			length += n
		}
	}()
	for waiting := true; waiting; {
		select {
		case <-done:
			waiting = false
		case <-p.ctx.Done():
			waiting = false
		case <-pause.C:
			p.flush()
		}
	}
	switch {
	case p.ctx.Err() != nil:
		return nil, context.Cause(p.ctx)
	case err != nil && err != io.EOF: //nolint:errorlint // as above
		return nil, vault.Errorf(vault.Failed, "no backup was made: %v", err)
	}
	return into[:length], err
}
