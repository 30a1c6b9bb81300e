package nbd

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

const (
	// callTimeout ends a connection whose server has not answered a request.
	callTimeout = 2 * time.Minute
	// One request asks about so many bytes at most, or has so many zeroed.
	mostStatusBytes, mostZeroedBytes = 256 << 20, 256 << 20
)

var errSilent = errors.New("the NBD server does not answer")

// Client is an open export. It is safe for concurrent use, and its requests share one connection.
// Any error ends the connection, and so fails every later call.
type Client struct {
	ctx  context.Context
	stop context.CancelCauseFunc
	conn net.Conn
	in   *bufio.Reader
	name string // of the export

	info     exportInfo
	sizes    blockSizes
	contexts map[string]uint32 // the server's numbers for those that it has
	bitmap   string            // that context's name

	sending sync.Mutex
	out     io.Writer        // the connection, or what Guard has put before it
	mu      sync.Mutex       // guards the rest
	calls   map[uint64]*call // by cookie; nil once the connection has ended
	cookie  uint64
}

// Size returns the export's size in bytes.
func (c *Client) Size() int64 { return int64(c.info.Size) }

// Peer returns the connection, only to tell who serves it, and the export's name.
func (c *Client) Peer() (conn net.Conn, export string) { return c.conn, c.name }

// ReadOnly reports whether the server refuses writes.
func (c *Client) ReadOnly() bool { return c.info.Flags&exportReadOnly != 0 }

// HasBitmap reports whether the export has the dirty bitmap that Dial asked for.
func (c *Client) HasBitmap() bool {
	_, has := c.contexts[c.bitmap]
	return has
}

// Guard has all further requests go through the writer that wrap returns for the connection.
func (c *Client) Guard(wrap func(io.Writer) io.Writer) {
	c.sending.Lock()
	defer c.sending.Unlock()
	c.out = wrap(c.conn)
}

// Close ends the connection.
func (c *Client) Close() error {
	_ = c.conn.SetWriteDeadline(time.Now().Add(time.Second)) // it fails only if that has ended already
	c.send(request{Magic: requestMagic, Command: cmdDisconnect}, nil)
	c.stop(net.ErrClosed)
	return nil
}

func (c *Client) send(r request, payload []byte) {
	c.sending.Lock()
	defer c.sending.Unlock()
	message := net.Buffers{pack(r)}
	if len(payload) > 0 {
		message = append(message, payload)
	}
	if _, err := message.WriteTo(c.out); err != nil {
		c.stop(explainHangUp(err))
	}
}

// do sends a request and waits for its whole reply. data is what a read fills, or what a write sends.
func (c *Client) do(command uint16, offset, length int64, data []byte) (*call, error) {
	asked := &call{offset: offset, done: make(chan error, 1)}
	if command == cmdRead {
		asked.into, data = data, nil
	}
	c.mu.Lock()
	if c.calls == nil {
		c.mu.Unlock()
		return nil, context.Cause(c.ctx)
	}
	c.cookie++
	r := request{Magic: requestMagic, Command: command, Cookie: c.cookie, Offset: uint64(offset), Length: uint32(length)}
	c.calls[r.Cookie] = asked
	c.mu.Unlock()
	if command != cmdFlush { // which takes as long as the server's cache is large
		timer := time.AfterFunc(callTimeout, func() { c.stop(errSilent) })
		defer timer.Stop()
	}
	c.send(r, data)
	return asked, <-asked.done
}

func (c *Client) transfer(command uint16, data []byte, offset int64) (done int, err error) {
	for done < len(data) {
		part := data[done:min(len(data), done+int(c.sizes.Most))]
		if _, err := c.do(command, offset+int64(done), int64(len(part)), part); err != nil {
			return done, err
		}
		done += len(part)
	}
	return done, nil
}

// readAround reads the whole blocks that hold a range, and returns where they start. It returns nil if the range is aligned.
func (c *Client) readAround(offset int64, length int) (blocks []byte, start int64, err error) {
	if offset < 0 || int64(length) > c.Size()-offset {
		return nil, 0, io.ErrUnexpectedEOF
	}
	mask := int64(c.sizes.Least) - 1
	start, end := offset&^mask, min((offset+int64(length)+mask)&^mask, c.Size())
	if end-start == int64(length) {
		return nil, offset, nil
	}
	blocks = make([]byte, end-start)
	_, err = c.transfer(cmdRead, blocks, start)
	return blocks, start, err
}

// ReadAt implements io.ReaderAt for a range within the export.
func (c *Client) ReadAt(into []byte, offset int64) (int, error) {
	switch blocks, start, err := c.readAround(offset, len(into)); {
	case err != nil:
		return 0, err
	case blocks != nil:
		return copy(into, blocks[offset-start:]), nil
	}
	return c.transfer(cmdRead, into, offset)
}

// WriteAt implements io.WriterAt for a range within the export. Writes that share a block must not run at once.
func (c *Client) WriteAt(data []byte, offset int64) (int, error) {
	blocks, start, err := c.readAround(offset, len(data))
	if err != nil {
		return 0, err
	}
	if blocks == nil {
		return c.transfer(cmdWrite, data, offset)
	}
	copy(blocks[offset-start:], data)
	if _, err := c.transfer(cmdWrite, blocks, start); err != nil {
		return 0, err
	}
	return len(data), nil
}

// Zero has the server fill whole blocks with zeros. It returns errors.ErrUnsupported if the server cannot.
func (c *Client) Zero(offset, length int64) (err error) {
	if c.info.Flags&exportWriteZeroes == 0 {
		return errors.ErrUnsupported
	}
	for end := offset + length; offset < end && err == nil; offset += mostZeroedBytes {
		_, err = c.do(cmdWriteZeroes, offset, min(end-offset, mostZeroedBytes), nil)
	}
	return err
}

// Sync has the server make all finished writes durable, if it offers that.
func (c *Client) Sync() (err error) {
	if c.info.Flags&exportFlush != 0 {
		_, err = c.do(cmdFlush, 0, 0, nil)
	}
	return err
}

// Extent is a range of an export whose bytes are alike in these ways.
type Extent struct {
	Length int64
	// Zero says that it reads as zeros. A range that is only unallocated may not.
	Zero bool
	// Clean says that the dirty bitmap shows no write to it.
	Clean bool
}

// Extents describes at least one range from an offset within the export on. The offset is 0, or the end of an earlier range.
func (c *Client) Extents(offset int64) (extents []Extent, err error) {
	left := min(c.Size()-offset, mostStatusBytes)
	if len(c.contexts) == 0 {
		return []Extent{{Length: left}}, nil
	}
	reply, err := c.do(cmdBlockStatus, offset, left, nil)
	if err != nil {
		return nil, err
	}
	statusIn := func(context string, unknown uint32) []extentStatus {
		if id, has := c.contexts[context]; has {
			return reply.statuses[id]
		}
		return []extentStatus{{uint32(left), unknown}}
	}
	zeros, changes := statusIn(allocationContext, 0), statusIn(c.bitmap, stateDirty)
	for len(zeros) > 0 && len(changes) > 0 && left > 0 {
		length := min(zeros[0].Length, changes[0].Length, uint32(left))
		if length == 0 {
			return nil, errMalformed
		}
		extents = append(extents, Extent{int64(length), zeros[0].State&stateZero != 0, changes[0].State&stateDirty == 0})
		zeros, changes, left = skip(zeros, length), skip(changes, length), left-int64(length)
	}
	if len(extents) == 0 {
		return nil, errMalformed
	}
	return extents, nil
}

// skip takes bytes off the first of a list.
func skip(list []extentStatus, length uint32) []extentStatus {
	if list[0].Length == length {
		return list[1:]
	}
	list[0].Length -= length
	return list
}
