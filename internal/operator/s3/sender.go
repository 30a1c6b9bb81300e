package s3

import (
	"cmp"
	"context"
	"io"
	"net"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A client whose write gets no answer hangs up, repeats it elsewhere, and goes on to write newer objects. If the first try
// were carried out afterwards, it would erase those. Two things stop it: the endpoint gives up a write whose connection has
// been closed, and the cluster refuses one that was sent well before its key's present version (api.OvertakingMargin).

const (
	// signedLayout is that of a signature's date.
	signedLayout = "20060102T150405Z"
	// hangUpPoll is how often a write that is under way looks at its connection.
	hangUpPoll = time.Second
	// sameLag is how far the lags of two requests may differ if a wrong clock is the cause of both.
	sameLag = 2 * time.Second
	// maxRefusals is how many refused writes an endpoint remembers.
	maxRefusals = 4096
)

// refusals holds how far the signatures of overtaken writes lagged behind their arrival, by access key and address.
// A client that repeats such a write with the same lag has heard the refusal, so its clock is wrong and nothing is late.
type refusals = lru.Cache[[2]string, time.Duration]

// sender is the objects.Sender of one request.
type sender struct {
	conn     *net.TCPConn
	refusals *refusals
	asked    [2]string

	began time.Time
	lag   time.Duration
	// sending is how many nanoseconds the client has been seen to spend on the body.
	sending atomic.Int64
	// changing is set once the request has come to its first change.
	changing atomic.Bool
}

// newSender dates a presigned request by its arrival, since its signature may be days old.
func (r *request) newSender() *sender {
	s := &sender{
		conn: leased(r.http.Conn()).TCPConn, refusals: r.refusals, began: r.http.Time(),
		asked: [2]string{r.session.Key.AccessKey, string(r.http.Host()) + string(r.http.RequestURI())},
	}
	signed, err := time.Parse(signedLayout, cmp.Or(r.header("X-Amz-Date"), r.header("Date")))
	if err != nil {
		return s
	}
	s.lag = s.began.Sub(signed)
	if earlier, refused := s.refusals.Get(s.asked); !refused || (s.lag-earlier).Abs() > sameLag {
		s.began = signed
	} else {
		s.refusals.Remove(s.asked)
	}
	return s
}

func (s *sender) Waits() bool {
	s.changing.Store(true)
	return !hasHungUp(s.conn)
}

func (s *sender) Sent() time.Time { return s.began.Add(time.Duration(s.sending.Load())) }

func (s *sender) NoteOvertaken() { s.refusals.Add(s.asked, s.lag) }

// whileWaiting returns a context that ends soon after the client hangs up during a change, so that none waits out a cut
// with nobody to tell. Until then the request goes on, since a body that breaks off has an answer of its own.
func (s *sender) whileWaiting(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	go func() {
		defer cancel()
		for pace.Sleep(ctx, hangUpPoll) {
			if s.changing.Load() && hasHungUp(s.conn) {
				return
			}
		}
	}()
	return ctx, cancel
}

// timed returns a body whose reads move Sent on, so that a slow upload counts from its end.
func (s *sender) timed(body io.Reader) io.Reader {
	return &timedBody{Reader: body, sender: s, last: time.Now()}
}

type timedBody struct {
	io.Reader
	sender *sender
	last   time.Time
}

// Read counts little of a long gap, after which the bytes may have lain in a buffer.
func (b *timedBody) Read(into []byte) (int, error) {
	n, err := b.Reader.Read(into)
	now := time.Now()
	b.sender.sending.Add(int64(min(now.Sub(b.last), api.OvertakingMargin)))
	b.last = now
	return n, err
}
