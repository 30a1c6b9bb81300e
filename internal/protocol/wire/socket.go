package wire

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/buf"
)

const (
	// gatherBytes is about the most that one system call reads or writes.
	gatherBytes = 240 << 10
	flightBytes = 3900
	// stallTimeout ends a connection whose peer takes none of what is written to it.
	stallTimeout = 30 * time.Second
)

// socket lies under TLS, which by itself makes a system call for each record.
// It borrows buffers only while a burst lasts, so an idle connection holds none.
type socket struct {
	net.Conn
	onRead   func(bytes int) // runs in the reader whenever bytes arrive
	stall    time.Duration   // replaces stallTimeout
	sent     *atomic.Uint64  // may be nil
	flushing stopwatch

	// TLS also writes from the reader (alerts, key updates). Those bytes leave with the next flush.
	mu       sync.Mutex
	gathered *buf.Buffer
	burst    int

	// The reader's.
	handshaking bool // the reader is the writer too, and must flush before it waits
	expected    int  // bytes known to be on their way
	ahead       *buf.Buffer
	unread      []byte
}

// Write only gathers; flush sends.
func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.gathered == nil {
		s.gathered = buf.Take(max(len(p), s.burst))
		s.gathered.Bytes = s.gathered.Bytes[:0]
	}
	if size := len(s.gathered.Bytes) + len(p); size > cap(s.gathered.Bytes) {
		if size > 4*gatherBytes {
			return 0, io.ErrShortBuffer
		}
		larger := buf.Take(size)
		larger.Bytes = append(larger.Bytes[:0], s.gathered.Bytes...)
		s.gathered.Release()
		s.gathered = larger
	}
	s.gathered.Bytes = append(s.gathered.Bytes, p...)
	return len(p), nil
}

// expectWrite sizes the buffer for the plain bytes that will come before the next flush.
func (s *socket) expectWrite(plain int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.burst = plain + plain/32
}

func (s *socket) flush() error {
	s.mu.Lock()
	gathered := s.gathered
	s.gathered = nil
	s.mu.Unlock()
	if gathered == nil {
		return nil
	}
	defer gathered.Release()
	s.flushing.start()
	defer s.flushing.stop()
	for rest := gathered.Bytes; ; {
		if err := s.SetWriteDeadline(time.Now().Add(cmp.Or(s.stall, stallTimeout))); err != nil {
			return err
		}
		n, err := s.Conn.Write(rest)
		if s.sent != nil {
			s.sent.Add(uint64(n))
		}
		if n == 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		rest = rest[n:] // the peer is only slow
	}
}

func (s *socket) Read(p []byte) (int, error) {
	if s.ahead == nil {
		if s.handshaking { // TLS starts with a buffer too small for a flight
			s.expected = flightBytes
		}
		if s.expected <= 2*len(p) {
			return s.read(p)
		}
		ahead := buf.Take(min(s.expected+s.expected/32, gatherBytes))
		n, err := s.read(ahead.Bytes)
		if n == 0 {
			ahead.Release()
			return 0, err
		}
		s.ahead, s.unread = ahead, ahead.Bytes[:n]
	}
	n := copy(p, s.unread)
	if s.unread = s.unread[n:]; len(s.unread) == 0 {
		s.ahead.Release()
		s.ahead, s.unread = nil, nil
	}
	return n, nil
}

func (s *socket) read(p []byte) (int, error) {
	if s.handshaking {
		if err := s.flush(); err != nil {
			return 0, err
		}
	}
	n, err := s.Conn.Read(p)
	if n > 0 {
		s.expected = max(s.expected-n, 0)
		s.onRead(n)
	}
	return n, err
}
