package nbd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
)

// mostStatusReply is the protocol's limit of 2^20 extents, and the number of their context.
const mostStatusReply = 8<<20 + 4

// call is a request that awaits its reply. The receiving goroutine owns it until done has a value.
type call struct {
	offset   int64
	into     []byte                    // for a read
	filled   [][2]int64                // the parts of into that have come, in any order
	statuses map[uint32][]extentStatus // by context
	done     chan error
}

// receiveAll runs until the connection ends, and then fails the calls that are left.
func (c *Client) receiveAll() {
	var err error
	for err == nil {
		err = c.receiveReply()
	}
	c.stop(explainHangUp(err))
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, left := range c.calls {
		left.done <- context.Cause(c.ctx)
	}
	c.calls = nil
}

// receiveReply takes in a simple reply, or one chunk of a structured one.
func (c *Client) receiveReply() error {
	var header simpleReply // a structured one has its flags and type in place of the error
	if err := c.receive(&header); err != nil {
		return err
	}
	c.mu.Lock()
	asked := c.calls[header.Cookie]
	c.mu.Unlock()
	var err error
	last := true
	switch {
	case asked == nil || header.Magic != simpleReplyMagic && header.Magic != structuredReplyMagic:
		err = errMalformed
	case header.Magic == structuredReplyMagic:
		last, err = header.Error>>16&replyFlagDone != 0, c.receiveChunk(asked, uint16(header.Error))
	case header.Error != 0:
		err = asked.failure(header.Error)
	default:
		asked.filled = append(asked.filled, [2]int64{0, int64(len(asked.into))})
		_, err = io.ReadFull(c.in, asked.into)
	}
	if err != nil || !last {
		return err
	}
	if !asked.isFilled() {
		return errMalformed
	}
	c.mu.Lock()
	delete(c.calls, header.Cookie)
	c.mu.Unlock()
	asked.done <- nil
	return nil
}

func (c *Client) receiveChunk(asked *call, kind uint16) error {
	const offsetBytes = 8
	var length uint32
	if err := c.receive(&length); err != nil {
		return err
	}
	if kind == replyData && length > offsetBytes {
		var offset int64
		if err := c.receive(&offset); err != nil {
			return err
		}
		part, err := asked.part(offset, length-offsetBytes)
		if err == nil {
			_, err = io.ReadFull(c.in, part)
		}
		return err
	}
	if length > mostStatusReply {
		return errMalformed
	}
	chunk := make(fields, length)
	if _, err := io.ReadFull(c.in, chunk); err != nil {
		return err
	}
	return asked.take(kind, chunk, len(c.contexts))
}

// take applies a chunk that holds no data.
func (a *call) take(kind uint16, chunk fields, contexts int) error {
	var offset int64
	var number uint32
	switch {
	case kind == replyNone && len(chunk) == 0:
		return nil
	case kind == replyHole && chunk.number(&offset) && chunk.number(&number):
		part, err := a.part(offset, number)
		clear(part)
		return err
	case kind == replyBlockStatus && len(a.statuses) < contexts && chunk.number(&number):
		if a.statuses == nil {
			a.statuses = map[uint32][]extentStatus{}
		}
		a.statuses[number] = make([]extentStatus, len(chunk)/8)
		chunk.number(a.statuses[number])
		return nil
	case kind >= replyError && chunk.number(&number):
		return a.failure(number)
	}
	return errMalformed
}

// part returns the bytes of a read that a chunk fills.
func (a *call) part(offset int64, length uint32) ([]byte, error) {
	if length == 0 || offset < a.offset || offset-a.offset > int64(len(a.into))-int64(length) || len(a.filled) >= len(a.into) {
		return nil, errMalformed
	}
	start := offset - a.offset
	a.filled = append(a.filled, [2]int64{start, start + int64(length)})
	return a.into[start:][:length], nil
}

// isFilled reports whether each byte of a read has come exactly once. Otherwise a buffer's old bytes would pass for the disk's.
func (a *call) isFilled() bool {
	slices.SortFunc(a.filled, func(x, y [2]int64) int { return cmp.Compare(x[0], y[0]) })
	var end int64
	for _, part := range a.filled {
		if part[0] != end {
			return false
		}
		end = part[1]
	}
	return end == int64(len(a.into))
}

var errorTexts = map[uint32]string{
	errPermission: "permission denied", errIO: "input/output error", errInvalid: "invalid request", errNoSpace: "no space left",
}

// explainHangUp gives one message for all the ways in which a read or a write learns that the server has gone.
func explainHangUp(err error) error {
	for _, sign := range []error{io.EOF, io.ErrUnexpectedEOF, syscall.EPIPE, syscall.ECONNRESET} {
		if errors.Is(err, sign) {
			return errors.New("the NBD server closed the connection")
		}
	}
	return err
}

func (a *call) failure(number uint32) error {
	return fmt.Errorf("the NBD server failed a request at byte %d: %s", a.offset, cmp.Or(errorTexts[number], fmt.Sprint("error ", number)))
}
