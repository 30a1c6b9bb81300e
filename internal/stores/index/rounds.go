package index

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/lockvault/lockvault/internal/base/batch"
)

// budget bounds the calls that a hub makes to owners, however many they are and however many uploads run.
// A quiet hub has calls in hand, so a lone backup waits for nobody.
type budget struct {
	callsPerSecond, inHand int
	longestPause           time.Duration
}

var (
	lookupBudget = budget{callsPerSecond: 500, inHand: 256, longestPause: 32 * time.Millisecond}
	// No upload waits for a record.
	recordBudget = budget{callsPerSecond: 64, inHand: 256, longestPause: 500 * time.Millisecond}
)

// A site's hubs share the calls in hand, but each has leastInHand, which is more than any round is charged.
const leastInHand = 64

// charge is what a round of so many calls takes from the budget.
func (b budget) charge(calls int) int {
	return min(calls, int(b.longestPause.Seconds()*float64(b.callsPerSecond)))
}

// thinRows is about how many lookups cost an owner as much as being called at all.
const thinRows = 16

// chargeLookups counts a thin round double at a site with several hubs. Each of them gets only a part of each query,
// and together they would spend most of their work on calls with two or three rows. Under a heavy load no round is thin.
func (s *Service) chargeLookups(rows int) int {
	owners := s.ownersOfAHub()
	charge := lookupBudget.charge(min(rows, owners))
	if s.hubCount() > 1 && rows < thinRows*owners {
		return 2 * charge
	}
	return charge
}

func (s *Service) chargeRecords(rows int) int {
	return recordBudget.charge(2 * min(rows, s.ownersOfAHub())) // with the standby
}

func (s *Service) hubCount() int { return max(len(s.layout().hubs), 1) }

func (s *Service) ownersOfAHub() int { return len(s.layout().owners[s.here()].nodes) / s.hubCount() }

// Weights are rows.
var roundLimits = batch.Limits{InFlight: 1, BatchWeight: 1 << 20, QueueWeight: 1 << 20}

// rounds joins the rows of all callers, and takes them to their owners together.
type rounds struct {
	op    op
	queue *batch.Batcher[errand, struct{}]
}

type errand struct {
	rows []byte
	done chan []byte
}

// newRounds takes a send whose result has the same size for each row, and a count of the calls that a round is charged.
func (s *Service) newRounds(o op, b budget, charge func(rows int) int, send func(rows []byte) []byte) *rounds {
	limiter := rate.NewLimiter(rate.Limit(b.callsPerSecond), b.inHand)
	return &rounds{o, batch.New(roundLimits, func(all []errand) ([]struct{}, error) {
		var rows []byte
		for _, e := range all {
			rows = append(rows, e.rows...)
		}
		go func() { // a slow owner must not hold up the next round
			var results []byte
			for part := range slices.Chunk(rows, maxRows*o.rowBytes()) {
				results = append(results, send(part)...)
			}
			width := len(results) / (len(rows) / o.rowBytes())
			for _, e := range all {
				size := len(e.rows) / o.rowBytes() * width
				e.done <- results[:size:size]
				results = results[size:]
			}
		}()
		limiter.SetBurst(max(b.inHand/s.hubCount(), leastInHand))
		_ = limiter.WaitN(s.life, charge(len(rows)/o.rowBytes())) // it fails only as the node stops
		return make([]struct{}, len(all)), nil
	})}
}

// do returns the results of rows, or nil if the hub is overloaded or ctx ends. Rows that were taken are sent in any case.
func (r *rounds) do(ctx context.Context, rows []byte) []byte {
	if len(rows) == 0 {
		return nil
	}
	e := errand{rows, make(chan []byte, 1)}
	ticket := r.queue.Add(e, len(rows)/r.op.rowBytes())
	if ticket.Refusal() != nil {
		return nil
	}
	select {
	case results := <-e.done:
		return results
	case <-ctx.Done():
		return nil
	}
}
