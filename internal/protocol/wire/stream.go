package wire

import (
	"crypto/tls"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/stack"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// Limits of what waits to be written to one connection.
const (
	maxQueuedFrames = 1 << 16
	maxQueuedBytes  = 1 << 30
)

const lastWordTime = 100 * time.Millisecond

// stream reads and writes frames. One goroutine reads. Any may send: the first
// to find no writer becomes it, and takes along what the others queue meanwhile.
type stream struct {
	socket  socket
	tls     *tls.Conn
	head    [headerBytes]byte
	arrival arrival // the reader's
	broken  bool    // the writer's
	levels  Levels  // nil unless both ends are nodes

	mu      sync.Mutex // the connection that embeds the stream shares it
	queue   []*frame
	spare   []*frame
	queued  int    // bytes in queue
	round   uint64 // how often the queue has been taken for writing
	writing bool
	heavy   bool // the write under way holds more than pings and the like
	closed  bool
}

// handshake leaves its last flight gathered, to go out with the first frame.
func (s *stream) handshake() error {
	s.socket.handshaking = true
	defer func() { s.socket.handshaking, s.socket.expected = false, 0 }()
	return s.tls.Handshake()
}

func (s *stream) readHeader() (header, error) {
	s.arrival = arrival{}
	if _, err := io.ReadFull(s.tls, s.head[:]); err != nil {
		return header{}, err
	}
	if level := vault.Level(s.head[levelAt]); s.levels != nil && level > s.levels.Reached() {
		if err := s.levels.Reach(level); err != nil {
			return header{}, err
		}
	}
	return parseHeader(&s.head)
}

func (s *stream) fillBody(body []byte) error {
	s.socket.expected = len(body)
	_, err := io.ReadFull(s.tls, body)
	s.socket.expected = 0
	return err
}

func (s *stream) skipBody(size int) error {
	_, err := io.CopyN(io.Discard, s.tls, int64(size))
	return err
}

// hasRoom reports whether the queue takes another frame. The caller holds mu.
func (s *stream) hasRoom() bool { return len(s.queue) < maxQueuedFrames && s.queued < maxQueuedBytes }

// push queues f and releases mu. With mayWait, the caller writes a small frame itself.
func (s *stream) push(f *frame, mayWait bool) {
	if s.closed {
		s.mu.Unlock()
		f.release()
		return
	}
	if s.levels != nil {
		f.Bytes[levelAt] = byte(s.levels.Reached())
	}
	s.queue = append(s.queue, f)
	s.queued += f.size()
	idle, small := !s.writing, f.size() < bulkBytes
	s.writing = true
	s.mu.Unlock()
	if idle && (!mayWait || !small || s.writeQueue()) {
		go s.drain()
	}
}

// withdraw takes back a frame that is still queued. The caller holds mu.
func (s *stream) withdraw(f *frame) {
	at := slices.Index(s.queue, f)
	s.queue = slices.Delete(s.queue, at, at+1)
	s.queued -= f.size()
	f.release()
}

func (s *stream) drain() {
	stack.Grow()
	for more := true; more; {
		more = s.writeQueue()
	}
}

// writeQueue writes what is queued, and reports whether the caller is still the writer.
func (s *stream) writeQueue() (more bool) {
	s.mu.Lock()
	frames, size := s.queue, s.queued
	s.queue, s.spare, s.queued = s.spare, nil, 0
	s.heavy = size > len(frames)*headerBytes
	if !s.closed {
		s.round++
	}
	s.mu.Unlock()

	if !s.broken && s.write(frames, size) != nil {
		// The reader ends the connection, after any last word that explains why.
		time.AfterFunc(lastWordTime, func() { _ = s.socket.Close() })
		s.broken = true
	}
	for _, f := range frames {
		f.release()
	}
	clear(frames)

	s.mu.Lock()
	defer s.mu.Unlock()
	s.spare, s.heavy = frames[:0], false
	s.writing = len(s.queue) > 0
	return s.writing
}

func (s *stream) write(frames []*frame, size int) error {
	s.socket.expectWrite(min(size, gatherBytes))
	room := gatherBytes
	var err error
	for _, f := range frames {
		if room, err = s.gather(f.Bytes, room); err != nil {
			return err
		}
		for _, part := range f.lent {
			if room, err = s.gather(part, room); err != nil {
				return err
			}
		}
	}
	return s.socket.flush()
}

// gather encrypts bytes, and flushes the socket whenever they have used up its room. It returns the room that is left.
func (s *stream) gather(bytes []byte, room int) (int, error) {
	for len(bytes) > 0 {
		n, err := s.tls.Write(bytes[:min(len(bytes), room)])
		bytes, room = bytes[n:], room-n
		if room == 0 && err == nil {
			room, err = gatherBytes, s.socket.flush()
		}
		if err != nil {
			return 0, err
		}
	}
	return room, nil
}

// shut refuses further frames and returns the socket, if there is one, for the
// caller to close, and the frames for it to release. The caller holds mu.
func (s *stream) shut() (net.Conn, []*frame) {
	dropped := s.queue
	s.closed, s.queue, s.queued = true, nil, 0
	return s.socket.Conn, dropped
}
