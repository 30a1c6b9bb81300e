package s3

import (
	"cmp"
	"context"
	"io"
	"net"
	"sync"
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
	sameLag = 1500 * time.Millisecond
	// repeatAfter is well above that. So of two requests that were held up together, neither passes for the other's repeat.
	repeatAfter = 3 * time.Second
	// maxRefusals is how many refused writes an endpoint remembers.
	maxRefusals = 4096
)

// signing is a request's date by its client's clock, and how far that lagged behind its arrival.
type signing struct {
	date time.Time
	lag  time.Duration
}

func (s signing) lagsLike(other signing) bool { return (s.lag - other.lag).Abs() <= sameLag }

// refusals holds the first of a run of overtaken writes, by access key and object. If a client signs the same write again
// some seconds later, and it arrives with the same lag, then its clock is wrong and nothing is late.
type refusals = lru.Cache[[2]string, signing]

// sender is the objects.Sender of one request.
type sender struct {
	conn      *net.TCPConn
	refusals  *refusals
	accessKey string
	signing

	// sending is how many nanoseconds the client has been seen to spend on the body.
	sending atomic.Int64
	// changing is set once the request has come to its first change.
	changing atomic.Bool
	// proven has the objects for which it is such a repeat. A refusal vouches for one request only.
	proven sync.Map
}

// newSender dates a presigned request by its arrival, since its signature may be days old.
func (r *request) newSender() *sender {
	arrived := r.http.Time()
	signed, err := time.Parse(signedLayout, cmp.Or(r.header("X-Amz-Date"), r.header("Date")))
	if err != nil {
		signed = arrived
	}
	return &sender{
		conn: leased(r.http.Conn()).TCPConn, refusals: r.refusals, accessKey: r.session.Key.AccessKey,
		signing: signing{date: signed, lag: arrived.Sub(signed)},
	}
}

func (s *sender) Waits() bool {
	s.changing.Store(true)
	return !hasHungUp(s.conn)
}

func (s *sender) Sent(object string) time.Time {
	first, refused := s.refusals.Get([2]string{s.accessKey, object})
	if refused && s.lagsLike(first) && s.date.Sub(first.date) >= repeatAfter {
		s.refusals.Remove([2]string{s.accessKey, object})
		s.proven.Store(object, true)
	}
	if _, proven := s.proven.Load(object); proven {
		return time.Time{}
	}
	return s.date.Add(time.Duration(s.sending.Load()))
}

func (s *sender) NoteOvertaken(object string) {
	asked := [2]string{s.accessKey, object}
	if first, refused := s.refusals.Get(asked); !refused || !s.lagsLike(first) {
		s.refusals.Add(asked, s.signing)
	}
}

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
