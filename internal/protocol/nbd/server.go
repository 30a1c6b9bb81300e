package nbd

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lockvault/lockvault/internal/base/guard"
)

const (
	mostConnections = 64
	// Each connection has at most so many requests in hand, and so many bytes of replies.
	mostRequests, mostReplyBytes = 64, mostPayload
	// mostStretches bounds the work for one block status. The client asks again for the rest.
	mostStretches    = 1024
	handshakeTimeout = 30 * time.Second
)

// Export is a disk to serve. It must be safe for concurrent use.
type Export interface {
	io.ReaderAt
	Size() int64
	// Stretch says whether the byte at an offset within the disk is in a hole, and at least how many in a row are alike.
	Stretch(offset int64) (length int64, hole bool, err error)
}

// Server serves one export read-only, under its name and under the empty name.
type Server struct {
	Name   string
	Export Export
	// Output returns the writer for what a connection is told of the export's content. If that fails, the connection ends.
	Output func(net.Conn) (io.WriteCloser, error)
	// Failed is given the cause of each failed read, and of each connection that breaks the protocol.
	Failed func(error)
}

// Serve accepts clients until ctx ends. Then it closes the listener and their connections, and returns nil.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	var clients errgroup.Group
	clients.SetLimit(mostConnections)
	defer func() { _ = clients.Wait() }() // they report by themselves
	serving, stop := context.WithCancel(ctx)
	defer stop()
	defer listener.Close()
	context.AfterFunc(serving, func() { _ = listener.Close() })
	for {
		conn, err := listener.Accept()
		if err != nil {
			if ctx.Err() != nil {
				return nil
			}
			return fmt.Errorf("accept an NBD client: %w", err)
		}
		clients.Go(func() error {
			defer conn.Close()
			defer context.AfterFunc(serving, func() { _ = conn.Close() })()
			c := &connection{Server: s, conn: conn, in: bufio.NewReader(conn)}
			err := guard.Run(func() error { return c.serve(serving) })
			if err != nil && serving.Err() == nil && !errors.Is(err, io.EOF) && !errors.Is(err, errAborted) {
				s.Failed(fmt.Errorf("an NBD connection ended: %w", err))
			}
			return nil
		})
	}
}

type connection struct {
	*Server
	conn net.Conn
	in   *bufio.Reader

	// The handshake sets these.
	clientFlags            uint32
	structured, allocation bool

	sending sync.Mutex // guards the two below
	broken  error      // nothing may follow half a reply
	content io.Writer
}

func (c *connection) serve(ctx context.Context) error {
	_ = c.conn.SetDeadline(time.Now().Add(handshakeTimeout)) // a closed connection fails below
	if err := c.handshake(); err != nil {
		return err
	}
	_ = c.conn.SetDeadline(time.Time{})
	content, err := c.Output(c.conn)
	if err != nil {
		return err
	}
	defer content.Close()
	c.content = content

	answers, ctx := errgroup.WithContext(ctx)
	answers.SetLimit(mostRequests)
	defer context.AfterFunc(ctx, func() { _ = c.conn.Close() })()
	err = c.takeRequests(ctx, answers)
	if failed := answers.Wait(); failed != nil {
		return failed
	}
	return err
}

func (c *connection) takeRequests(ctx context.Context, answers *errgroup.Group) error {
	room := semaphore.NewWeighted(mostReplyBytes)
	for {
		var r request
		if err := c.receive(&r); err != nil {
			return err
		}
		var bytes int64
		switch {
		case r.Magic != requestMagic:
			return errors.New("the client sent a malformed request")
		case r.Command == cmdDisconnect:
			return nil
		case r.Command == cmdWrite:
			if _, err := io.CopyN(io.Discard, c.in, int64(r.Length)); err != nil {
				return err
			}
		case r.Command == cmdRead:
			bytes = min(int64(r.Length), mostPayload)
		}
		if err := room.Acquire(ctx, bytes); err != nil {
			return err
		}
		answers.Go(func() error {
			defer room.Release(bytes)
			return guard.Run(func() error { return c.reply(r) })
		})
	}
}

func (c *connection) reply(r request) error {
	size := uint64(c.Export.Size())
	inRange := r.Length > 0 && r.Offset <= size && uint64(r.Length) <= size-r.Offset
	switch {
	case r.Command == cmdRead && inRange && r.Length <= mostPayload:
		return c.read(r)
	case r.Command == cmdBlockStatus && inRange && c.allocation:
		return c.blockStatus(r)
	case r.Command == cmdFlush:
		return c.send(c.conn, pack(simpleReply{simpleReplyMagic, 0, r.Cookie}))
	case r.Command == cmdWrite || r.Command == cmdTrim || r.Command == cmdWriteZeroes:
		return c.refuse(r, errPermission)
	default:
		return c.refuse(r, errInvalid)
	}
}

// send writes one reply. Its failure ends the connection.
func (c *connection) send(to io.Writer, reply []byte) error {
	c.sending.Lock()
	defer c.sending.Unlock()
	if c.broken == nil {
		_, c.broken = to.Write(reply)
	}
	return c.broken
}

// lastReply is the header of the only structured reply to a request.
func lastReply(r request, kind uint16, length int) structuredReply {
	return structuredReply{structuredReplyMagic, replyFlagDone, kind, r.Cookie, uint32(length)}
}

func (c *connection) refuse(r request, code uint32) error {
	if !c.structured {
		return c.send(c.conn, pack(simpleReply{simpleReplyMagic, code, r.Cookie}))
	}
	payload := pack(code, uint16(0)) // and no message
	return c.send(c.conn, pack(lastReply(r, replyError, len(payload)), payload))
}

func (c *connection) read(r request) error {
	header := pack(simpleReply{simpleReplyMagic, 0, r.Cookie})
	if c.structured {
		offset := pack(r.Offset)
		header = pack(lastReply(r, replyData, len(offset)+int(r.Length)), offset)
	}
	reply := make([]byte, len(header)+int(r.Length))
	copy(reply, header)
	if n, err := c.Export.ReadAt(reply[len(header):], int64(r.Offset)); n < int(r.Length) {
		c.Failed(err)
		return c.refuse(r, errIO)
	}
	return c.send(c.content, reply)
}

func (c *connection) blockStatus(r request) error {
	var extents []extentStatus
	offset, end := int64(r.Offset), int64(r.Offset)+int64(r.Length)
	for stretches := 0; offset < end && stretches < mostStretches; stretches++ {
		length, hole, err := c.Export.Stretch(offset)
		if err != nil {
			c.Failed(err)
			return c.refuse(r, errIO)
		}
		next := extentStatus{Length: uint32(min(length, end-offset))}
		if hole {
			next.State = stateHole | stateZero
		}
		offset += int64(next.Length)
		if last := len(extents) - 1; last >= 0 && extents[last].State == next.State {
			extents[last].Length += next.Length
			continue
		}
		if len(extents) > 0 && r.Flags&cmdFlagOne != 0 {
			break
		}
		extents = append(extents, next)
	}
	payload := pack(uint32(allocationID), extents)
	return c.send(c.content, pack(lastReply(r, replyBlockStatus, len(payload)), payload))
}
