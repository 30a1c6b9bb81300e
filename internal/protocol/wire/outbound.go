package wire

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lockvault/lockvault/internal/base/stack"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// outbound is the caller's end of a connection. It queues calls from the moment
// that it is made, and writes them once the handshake is over.
type outbound struct {
	stream
	remote     *Remote
	lane       int
	stopDial   context.CancelFunc
	dialled    chan struct{} // closed once dialErr is set
	dialErr    error
	lateLookup chan struct{} // closed once the dial has waited too long for a name server
	load       atomic.Int32  // len(waiting)
	ended      atomic.Bool
	heard      atomic.Bool            // since the last tick
	queuing    atomic.Bool            // see Pool.Queue
	lookingUp  atomic.Bool            // the dial waits for a name server, so the silence is not the node's
	carried    atomic.Int64           // see Remote.Proven
	invested   atomic.Int64           // the time that the message under way has been seen to take
	reported   int                    // the reader's: bytes of unanswered requests that pongs have told of
	via        atomic.Pointer[string] // the proxy, if there is one

	// Guarded by mu.
	waiting     map[uint32]*pending
	lastCall    uint32
	established bool
	watch       watch
	// handshakeTook includes the dial.
	handshakeTook time.Duration
}

// pending is a call that waits for its answer.
type pending struct {
	frame   *frame // ours only while round is the stream's
	round   uint64
	size    int // of the request
	done    chan struct{}
	body    body
	borrows bool // see CallOnLoan
	err     error
}

// errStale says that a connection had been closed in good order, so another will do.
var errStale = unanswered{vault.Errorf(vault.Unavailable, "the connection was closed")}

func dial(remote *Remote, lane int) *outbound {
	ctx, cancel := context.WithCancel(context.Background())
	c := &outbound{remote: remote, lane: lane, stopDial: cancel, dialled: make(chan struct{}), waiting: map[uint32]*pending{}}
	c.writing, c.levels, c.lateLookup = true, remote.pool.config.Levels, make(chan struct{})
	c.socket.sent = &remote.pool.sent
	c.socket.stall = silenceTimeout // the watch judges sooner
	c.socket.onRead = func(bytes int) {
		c.heard.Store(true)
		remote.reads.Add(1)
		if last, stepped := c.arrival.note(bytes); stepped && !c.socket.handshaking {
			c.noteStep(last)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.startWatch()
	go c.run(context.WithValue(context.WithValue(ctx, lookingUpKey{}, &c.lookingUp), viaKey{}, &c.via))
	return c
}

func (c *outbound) run(ctx context.Context) {
	stack.Grow()
	if err := c.connect(ctx); err != nil {
		end := ending{cause: err, state: refusing, nothingRan: true}
		if errors.Is(err, vault.Busy) {
			end.state = healthy
		} else if isSilentResolver(err) {
			end.state = silent
		} else if Broken(err) && c.remote.makesDoWithout() {
			end = ending{cause: errStale, nothingRan: true}
		}
		c.fail(end)
		return
	}
	c.remote.heard()
	if !c.awaitsFirstCall() && (c.queuedBytes() >= bulkBytes || c.writeQueue()) {
		go c.drain()
	}
	c.fail(c.receive())
}

// awaitsFirstCall leaves the end of the handshake for the call of whoever has queued for the connection. That spares each end a system call and a waking.
func (c *outbound) awaitsFirstCall() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writing = len(c.queue) > 0 || !c.queuing.Load()
	return !c.writing
}

// isOpen reports whether a connection, which may be nil, has shaken hands and has not ended.
func (c *outbound) isOpen() bool {
	if c == nil || c.ended.Load() {
		return false
	}
	select {
	case <-c.dialled:
		return c.dialErr == nil
	default:
		return false
	}
}

func (c *outbound) queuedBytes() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.queued
}

// isCertificateAlert goes by the text, since crypto/tls does not export the alerts that it receives.
func isCertificateAlert(alert error) bool { return strings.Contains(alert.Error(), "certificate") }

func (c *outbound) unreachable(cause error) error {
	if op, ok := errors.AsType[*net.OpError](cause); ok {
		cause = op.Err
	}
	if isSilentResolver(cause) {
		return vault.Errorf(vault.Unavailable, "cannot reach %s: no name server answers: %w", c.remote.address, cause)
	}
	if errors.Is(cause, syscall.ECONNREFUSED) { // which, unlike a missing route, shows that the link works
		return vault.Errorf(vault.Unavailable, "cannot reach %s: %w", c.remote.address, cause)
	}
	return linkError{vault.Errorf(vault.Unavailable, "cannot reach %s: %s", c.remote.address, cause.Error())}
}

// receive hands out answers until the connection ends.
func (c *outbound) receive() ending {
	for first := true; ; first = false {
		h, err := c.readHeader()
		var got body
		if err == nil {
			got = c.replyBody(h)
			err = c.fillBody(got.bytes)
		}
		if err != nil {
			return c.broken(err, first)
		}
		if c.levels == nil && c.head[apartAt] == 1 {
			c.remote.apart.Add(1)
		}
		switch h.typ {
		case frameReply:
			c.settle(h.call, got, nil)
		case frameError:
			c.settle(h.call, body{}, parseError(h, got.bytes))
		case frameRefusal:
			refusal := parseError(h, got.bytes)
			c.remote.noteRefusal(refusal)
			c.settle(h.call, body{}, unanswered{refusal})
		case frameGoodbye:
			if vault.Kind(h.detail) == vault.Unavailable {
				return ending{cause: errStale, nothingRan: true}
			}
			return ending{cause: parseError(h, got.bytes), nothingRan: true}
		case framePong:
			c.remote.heard()
			c.reported += stepOf(h).bytes
			c.noteStep(stepOf(h))
		default:
			return c.broken(fmt.Errorf("a server may not send a frame of type %d", h.typ), first)
		}
	}
}

func (c *outbound) broken(err error, first bool) ending {
	// In TLS 1.3 a server judges our certificate after we have finished, so its alert is the first thing read.
	if op, _ := errors.AsType[*net.OpError](err); first && isAlert(err) && isCertificateAlert(op.Err) {
		return ending{nothingRan: true, cause: vault.Errorf(vault.Denied,
			"%s refused this credential: it has expired or belongs to another cluster (%s)", c.remote.address, op.Err.Error())}
	}
	return ending{cause: c.unreachable(err), state: refusing}
}

func (c *outbound) settle(call uint32, got body, err error) {
	c.remote.heard()
	c.mu.Lock()
	p := c.waiting[call]
	delete(c.waiting, call)
	c.load.Store(int32(len(c.waiting)))
	c.mu.Unlock()
	if p == nil {
		c.noteAnswer(c.reported)
	} else {
		c.noteAnswer(p.size)
		c.carried.Add(int64(p.size + len(got.bytes)))
		p.body, p.err = got, err
		close(p.done)
	}
}

// call sends f, which it takes over, and waits for the answer.
func (c *outbound) call(ctx context.Context, f *frame, borrows bool) (body, error) {
	c.mu.Lock()
	if c.closed || !c.hasRoom() {
		closed := c.closed
		c.mu.Unlock()
		f.release()
		if closed {
			return body{}, errStale
		}
		return body{}, unanswered{vault.Errorf(vault.Busy, "too much is waiting to be sent to %s", c.remote.address)}
	}
	for c.lastCall++; c.waiting[c.lastCall] != nil; {
		c.lastCall++
	}
	call, p := c.lastCall, &pending{frame: f, round: c.round, size: f.size(), done: make(chan struct{}), borrows: borrows}
	c.waiting[call] = p
	c.load.Store(int32(len(c.waiting)))
	f.setCall(call)
	c.startWatch()
	c.push(f, true)
	select {
	case <-p.done:
		return p.body, p.err
	case <-ctx.Done():
		return c.abandon(call, p, context.Cause(ctx))
	}
}

func (c *outbound) abandon(call uint32, p *pending, cause error) (body, error) {
	c.mu.Lock()
	if c.waiting[call] != p {
		c.mu.Unlock()
		<-p.done
		return p.body, p.err
	}
	delete(c.waiting, call)
	c.load.Store(int32(len(c.waiting)))
	if p.round == c.round {
		c.withdraw(p.frame)
		c.mu.Unlock()
		return body{}, gaveUp(vault.Unavailable, c.remote.address, cause)
	}
	if errors.Is(cause, ErrTooLarge) && c.lane != 0 { // only closing stops a message that is on its way
		c.failLocked(ending{cause: c.unreachable(ErrTooLarge)})
	} else {
		c.watch.pongOwed = true
		c.push(newFrame(header{typ: frameCancel, call: call}, ""), false)
	}
	return body{}, gaveUp(vault.Unknown, c.remote.address, cause)
}

// dropDial gives up a connection that is not made yet, unless a call waits for it.
func (c *outbound) dropDial() {
	if c.mu.Lock(); c.established || len(c.waiting) > 0 {
		c.mu.Unlock()
		return
	}
	c.failLocked(ending{cause: errStale, nothingRan: true})
}

// ping makes the remote prove that it is there. A handshake does as much.
func (c *outbound) ping() {
	c.mu.Lock()
	if c.closed || !c.established {
		c.mu.Unlock()
		return
	}
	c.watch.pongOwed = true
	c.startWatch()
	c.push(newFrame(header{typ: framePing}, ""), false)
}

func gaveUp(kind vault.Kind, address string, cause error) error {
	if errors.Is(cause, context.Canceled) || errors.Is(cause, context.DeadlineExceeded) {
		return vault.Errorf(kind, "gave up waiting for %s: %w", address, cause)
	}
	return vault.Errorf(kind, "gave up waiting for %s: %s", address, cause.Error())
}

// ending is why a connection ends.
type ending struct {
	cause      error  // for the calls that certainly did not run
	state      health // what it says about the remote; healthy says nothing
	nothingRan bool   // even the calls that were written did not run
	// silence is how long the remote was waited for, if it is silent.
	silence time.Duration
}

// fail ends the connection and all that waits on it. Only the first ending counts.
func (c *outbound) fail(end ending) {
	c.mu.Lock()
	c.failLocked(end)
}

// failLocked releases mu.
func (c *outbound) failLocked(end ending) {
	if c.closed {
		c.mu.Unlock()
		return
	}
	conn, dropped := c.shut()
	waiting, round := c.waiting, c.round
	c.waiting = nil
	c.ended.Store(true)
	c.watch.timer.Stop()
	established := c.established
	c.mu.Unlock()

	c.stopDial()
	if conn != nil {
		_ = conn.Close()
	}
	for _, f := range dropped {
		f.release()
	}
	c.remote.lost(c, end)
	if !established {
		c.dialErr = end.cause
		close(c.dialled)
	}
	end.tell(waiting, round)
}

// failCalls ends what waits on the connection, and leaves it open. It releases mu.
func (c *outbound) failCalls(end ending) {
	waiting, round := c.waiting, c.round
	c.waiting = map[uint32]*pending{}
	c.load.Store(0)
	var sent []uint32
	for call, p := range waiting {
		if p.round == round {
			c.withdraw(p.frame)
		} else {
			sent = append(sent, call)
		}
	}
	c.mu.Unlock()
	c.remote.failed(end)
	end.tell(waiting, round)
	for _, call := range sent {
		c.mu.Lock()
		c.push(newFrame(header{typ: frameCancel, call: call}, ""), false)
	}
}

// tell fails the calls. Those queued in the given round were never written.
func (end ending) tell(waiting map[uint32]*pending, round uint64) {
	for _, p := range waiting {
		if p.err = (unanswered{end.cause}); !end.nothingRan && p.round != round {
			unknown := vault.Rekind(vault.Unknown, end.cause)
			if Mute(end.cause) {
				unknown = muteError{unknown}
			}
			if Broken(end.cause) {
				unknown = linkError{unknown}
			}
			p.err = unanswered{unknown}
		}
		close(p.done)
	}
}
