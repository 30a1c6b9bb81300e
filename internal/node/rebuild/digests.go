package rebuild

import (
	"context"
	"iter"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/log/tally"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A cell reads its twin's lists of backups and of packs only where their digests of a range of IDs differ.
// If either cell has no digests, it reads all.

const (
	// tallyRest leaves the log to others for so many times as long as a step of summing took.
	tallyRest = 4
	// levelPoll is how often a leader looks whether the cluster's level allows the sums.
	levelPoll = 5 * time.Second
)

// list is a table that a cell reads of its twin, as items that begin with an ID.
type list struct {
	itemSize    int
	digests     func(rsm.Reader) (tally.Copy, bool)
	digestsCall wire.Method[DigestsRequest, DigestsReply]
}

var (
	summaryList = list{
		catalog.SummarySize, catalog.SummaryDigests,
		wire.NewMethod[DigestsRequest, DigestsReply]("rebuild.summary-digests", vault.RoleNode, wire.OnceJoined),
	}
	packList = list{
		idSize, packdir.IDDigests,
		wire.NewMethod[DigestsRequest, DigestsReply]("rebuild.pack-digests", vault.RoleNode, wire.OnceJoined),
	}
)

// keepTallied, on the leader, has the log sum the records that it had before level 4. Later ones are summed as they change.
func (s *Service) keepTallied(ctx context.Context, _ uint64) {
	for s.Peers.Map().Level() < vault.LineLevel {
		if !pace.Sleep(ctx, levelPoll) {
			return
		}
	}
	sum := func(machine rsm.Machine, done func(rsm.Reader) bool, step []byte) {
		for ctx.Err() == nil && !view(s, done) {
			began := time.Now()
			if _, err := s.Log.Propose(ctx, machine, step); err != nil {
				pace.Sleep(ctx, levelPoll)
			} else if !view(s, done) {
				pace.Sleep(ctx, tallyRest*time.Since(began))
			}
		}
	}
	sum(rsm.Catalog, catalog.Tallied, catalog.ToTally().Encode())
	sum(rsm.Packdir, packdir.Tallied, (&packdir.Command{Tally: true}).Encode())
}

func (l list) serveDigests(_ context.Context, state rsm.Reader, request *DigestsRequest) (*DigestsReply, error) {
	own, ok := l.digests(state)
	if !ok {
		return new(DigestsReply), nil
	}
	return &DigestsReply{Tallied: true, Rows: own.Page(tally.Range(request.First), itemsPerPage)}, nil
}

// spansToRead returns those of a list outside of which this cell has just what its twin has.
func (s *Service) spansToRead(ctx context.Context, l list) (spans []tally.Span, _ error) {
	everything := []tally.Span{{}}
	state, release := s.Log.Snapshot()
	defer release()
	own, ok := l.digests(state)
	if !ok { // so the twin may be of a release that has none
		return everything, nil
	}
	for request := new(DigestsRequest); ; {
		reply, err := call(ctx, l.digestsCall, s.twin(), request)
		if err != nil || !reply.Tallied {
			return everything, err
		}
		unlike, next, err := own.Unlike(reply.Rows)
		if spans = append(spans, unlike...); err != nil || next == 0 {
			return spans, err
		}
		request.First = uint64(next)
	}
}

// pages yields the twin's items within the spans, or ends with an error.
func (l list) pages(ctx context.Context, method wire.Method[Page, Page], at wire.Caller, spans []tally.Span) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for _, span := range spans {
			for request := (&Page{Items: span.After, Before: span.Before}); ; {
				page, err := call(ctx, method, at, request)
				if err == nil && len(page.Items)%l.itemSize != 0 {
					err = vault.Errorf(vault.Failed, "the twin's list is malformed")
				}
				if err != nil {
					yield(nil, err)
					return
				}
				if len(page.Items) == 0 {
					break
				}
				if !yield(page.Items, nil) {
					return
				}
				request.Items = page.Items[len(page.Items)-l.itemSize:][:idSize]
			}
		}
	}
}

// span is what a request for a page asks for.
func (p *Page) span() tally.Span { return tally.Span{After: p.Items, Before: p.Before} }
