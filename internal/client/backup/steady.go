package backup

import (
	"io"
	"net"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/client/source"
)

// The pipeline takes a stream in bursts of many megabytes, which on a slow link lie minutes apart. But a database drops
// a dump that stops reading: MySQL and MariaDB do so after 60 s. So between bursts the stream is read ahead into memory.
// Each read takes a share of the room that is left, so the reading slows down as that fills, and does not stop.
// See journal/bugs/Z13-slow-link-starved-a-dump.md.
const (
	// aheadBytes is more than the largest burst, which is one query's.
	aheadBytes = 48 << 20
	// A stream that has not been read for aheadEvery is read ahead.
	aheadEvery = time.Second
	// The room is spread over the pipeline's longest pause so far, and at least over aheadSpread.
	aheadSpread = 5 * time.Minute
)

// steadyReader reads a stream at least once in each aheadEvery or so, however long its own reader pauses.
type steadyReader struct {
	stream io.Reader
	turn   chan struct{} // is full while the stream is being read
	ended  chan struct{}

	mu           sync.Mutex // guards the rest
	ahead        net.Buffers
	held         int   // bytes in ahead
	err          error // the stream's, which follows them
	asked        time.Time
	longestPause time.Duration
	wasRead      bool // by Read, since the last look
}

func newSteadyReader(stream io.Reader) *steadyReader {
	return &steadyReader{stream: stream, turn: make(chan struct{}, 1), ended: make(chan struct{}), asked: time.Now()}
}

func (s *steadyReader) Read(into []byte) (int, error) {
	if n, err := s.takeAhead(into); n > 0 || err != nil {
		return n, err
	}
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-s.ended:
		return 0, io.ErrClosedPipe
	}
	if n, err := s.takeAhead(into); n > 0 || err != nil {
		return n, err
	}
	n, err := s.readInTurn(into)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err, s.asked, s.wasRead = err, time.Now(), true
	return n, err
}

func (s *steadyReader) readInTurn(into []byte) (int, error) {
	select {
	case <-s.ended:
		return 0, io.ErrClosedPipe
	default:
		return s.stream.Read(into)
	}
}

// takeAhead returns bytes that were read ahead, and after the last of them the stream's error, if it has had one.
func (s *steadyReader) takeAhead(into []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.asked = time.Now(); s.held == 0 {
		return 0, s.err
	}
	n, _ := s.ahead.Read(into) // its only error says that it is now empty
	s.held -= n
	return n, nil
}

// keepReading runs until end.
func (s *steadyReader) keepReading() {
	ticks := time.NewTicker(aheadEvery)
	defer ticks.Stop()
	for {
		select {
		case <-s.ended:
			return
		case <-ticks.C:
		}
		for room := make([]byte, s.share()); len(room) > 0; {
			n, goOn := s.readAhead(room)
			if !goOn {
				break
			}
			room = room[n:]
		}
	}
}

// share returns how many bytes to read ahead now.
func (s *steadyReader) share() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	wasRead := s.wasRead
	if s.wasRead = false; wasRead || s.err != nil || len(s.turn) > 0 {
		return 0
	}
	s.longestPause = max(s.longestPause, time.Since(s.asked))
	return (aheadBytes - s.held) / int(max(aheadSpread, s.longestPause)/aheadEvery)
}

// readAhead makes one read, unless Read has the stream.
func (s *steadyReader) readAhead(room []byte) (n int, goOn bool) {
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	default:
		return 0, false
	}
	// Only the holder of the turn writes err.
	if s.err != nil {
		return 0, false
	}
	n, err := s.readInTurn(room)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err = err; n > 0 {
		s.ahead, s.held = append(s.ahead, room[:n]), s.held+n
	}
	return n, err == nil
}

// end returns once no Read of the stream runs or can begin, and interrupts one if the stream has a way to do that.
// A Read that outlived its backup would take the first bytes of a stream that the caller rewinds for another try (R17).
// s may be nil.
func (s *steadyReader) end() {
	if s == nil {
		return
	}
	close(s.ended)
	select {
	case s.turn <- struct{}{}:
		return
	default:
	}
	switch stream := s.stream.(type) {
	case *source.Command:
		stream.Close()
	case *io.PipeReader:
		_ = stream.Close() // it never fails
	case interface{ SetReadDeadline(time.Time) error }:
		_ = stream.SetReadDeadline(time.Now()) // a plain file takes none, and is waited for
		defer func() { _ = stream.SetReadDeadline(time.Time{}) }()
	}
	s.turn <- struct{}{}
}
