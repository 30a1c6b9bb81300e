package claim

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A group of small backups has chunks in nearly every cell, and an answer costs a cell a call to each of its nodes.
// So a question for many cells goes to one node at each site, the collector, which asks the cells in rounds.
//
// Say that groups A and B reach the collector while round 1 runs. They wait for round 2, which asks each cell once
// about the refs of both. A question never joins a round that has started, so every answer is later than the question
// and covers its refs (R19). The collector keeps nothing and decides nothing. If it fails, or a few cells lag
// behind the others, the asker turns to the cells themselves. It does not while all are late, which would add to the load.

const (
	// A question for up to fewCells goes straight to them.
	fewCells = 4
	// Rounds start gapPerCell apart for each cell that the last one asked, which bounds their calls in a second. Cells
	// that answer slowly are short of processors, so every cellsPerAnswer cells add at least the time of a usual answer.
	gapPerCell     = time.Millisecond
	cellsPerAnswer = 2
	longestGap     = 300 * time.Millisecond
	// A round that crowdedRound questions share costs each little, so the next waits half as long at most.
	crowdedRound = 16
	// timedAnswers is how many of the last answers count for that.
	timedAnswers = 64
	// roundsAtOnce start without a gap after a pause, so that a lone backup waits for nobody.
	roundsAtOnce = 4
	// A round waits cellPatience for the cells. While over fewCells are late it does so again, up to mostWaits times.
	cellPatience = 500 * time.Millisecond
	mostWaits    = 5
	// An asker waits collectorPatience for a collector that is not silent. That leaves a group time to ask the cells itself.
	collectorPatience = longestGap + (mostWaits+1)*cellPatience
	// maxQuestionPacks and maxRoundBytes bound the refs of a question, and the encoded refs of a round.
	maxQuestionPacks = 32 << 10
	maxRoundBytes    = 4 << 20
)

var roundMethod = wire.NewMethod[Request, RoundReply]("claim.round", vault.RoleNode, wire.AnyMember|wire.NeedsLeader)

// suitsRound reports whether refs lie in many cells, and are not so many that they had better go in parts.
func suitsRound(refs refset.Set) bool {
	if len(refs) > maxQuestionPacks {
		return false
	}
	cells := make([]vault.CellID, 0, fewCells)
	for pack := range refs {
		if slices.Contains(cells, pack.Cell()) {
			continue
		}
		if len(cells) == fewCells {
			return true
		}
		cells = append(cells, pack.Cell())
	}
	return false
}

// collectorAt returns a node on which all agree while it is well: the last of cell 0.
func (s *Service) collectorAt(at vault.Site) wire.Caller {
	for _, member := range slices.Backward(s.peers.Map().Members(at, 0)) {
		if node := s.peers.Node(member.NodeID()); !wire.Down(node) && !wire.Slow(node) {
			return node
		}
	}
	return wire.Failover()
}

// askCollector returns the misses that a round has found, and the refs of which it has no word.
func (s *Service) askCollector(at vault.Site, request *Request) (missed, unanswered refset.Set, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), collectorPatience)
	defer cancel()
	reply, err := roundMethod.Call(ctx, s.collectorAt(at), request)
	if err != nil {
		return nil, nil, err
	}
	if missed, err = refset.Decode(reply.Missed); err != nil {
		return nil, nil, err
	}
	unanswered, err = refset.Decode(reply.Unanswered)
	return missed, unanswered, err
}

// collector gathers the questions for the next round.
type collector struct {
	pace *rate.Limiter

	mu   sync.Mutex
	next *round // it has not started
	// These set the gap.
	lastCells, lastQuestions int
	took                     [timedAnswers]time.Duration
	answers                  int
}

// noteAnswer takes the time in which a cell of this site has polled its nodes.
func (c *collector) noteAnswer(took time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.took[c.answers%timedAnswers] = took
	c.answers++
}

// gap returns the time between two rounds. The caller holds mu.
func (c *collector) gap() time.Duration {
	median := slices.Sorted(slices.Values(c.took[:]))[timedAnswers/2]
	longest := longestGap
	if c.lastQuestions >= crowdedRound {
		longest /= 2
	}
	return min(time.Duration(c.lastCells)*max(gapPerCell, median/cellsPerAnswer), longest)
}

// round is one question to each cell, for each purpose.
type round struct {
	refs             map[Purpose]refset.Set
	epoch            vault.Cycle // the newest
	bytes, questions int

	started chan struct{} // closed once the rest is set
	asked   map[target]question
	began   time.Time
}

// cells returns how many the round asks.
func (r *round) cells() int {
	asked := map[vault.CellID]bool{}
	for _, refs := range r.refs {
		for pack := range refs {
			asked[pack.Cell()] = true
		}
	}
	return len(asked)
}

// join adds a question to the next round.
func (s *Service) join(request *Request, refs refset.Set) (*round, error) {
	c := s.collector
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.next == nil {
		c.next = &round{refs: map[Purpose]refset.Set{}, started: make(chan struct{}), asked: map[target]question{}}
		c.pace.SetLimit(rate.Every(c.gap()))
		time.AfterFunc(c.pace.Reserve().Delay(), s.startRound)
	}
	r := c.next
	if r.bytes >= maxRoundBytes {
		return nil, vault.Errorf(vault.Busy, "the next round of questions is full")
	}
	if r.refs[request.Purpose] == nil {
		r.refs[request.Purpose] = refset.Set{}
	}
	r.refs[request.Purpose].Merge(refs)
	r.questions++
	r.epoch, r.bytes = max(r.epoch, vault.Cycle(request.Epoch)), r.bytes+request.SizeVT()
	return r, nil
}

func (s *Service) startRound() {
	s.collector.mu.Lock()
	r := s.collector.next
	s.collector.next, s.collector.lastCells, s.collector.lastQuestions = nil, r.cells(), r.questions
	s.collector.mu.Unlock()
	here := s.peers.Self().SiteID()
	for purpose, refs := range r.refs {
		for _, q := range s.askCells(purpose, here, refs, r.epoch) {
			r.asked[target{purpose, here, q.cell}] = q
		}
	}
	r.began = time.Now()
	close(r.started)
}

// serveRound waits only for the cells that its own refs lie in.
func (s *Service) serveRound(ctx context.Context, _ *vault.Identity, request *Request) (*RoundReply, error) {
	refs, err := request.decodeRefs()
	if err != nil {
		return nil, err
	}
	r, err := s.join(request, refs)
	if err != nil {
		return nil, err
	}
	<-r.started
	var open []question
	for cell, share := range refs.ByCell() {
		q := r.asked[target{request.Purpose, s.peers.Self().SiteID(), cell}]
		q.refs = share
		open = append(open, q)
	}
	missed, unanswered := refset.Set{}, refset.Set{}
	for patience := cellPatience; patience <= mostWaits*cellPatience; patience += cellPatience {
		if open = unansweredBy(ctx, r.began.Add(patience), open, missed); len(open) <= fewCells {
			break
		}
	}
	for _, q := range open {
		unanswered.Merge(q.refs)
	}
	return &RoundReply{Missed: missed.Encode(), Unanswered: unanswered.Encode()}, nil
}

// unansweredBy adds the misses of the questions that are answered by a time to missed, and returns the others.
func unansweredBy(ctx context.Context, deadline time.Time, asked []question, missed refset.Set) []question {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	return slices.DeleteFunc(asked, func(q question) bool { return q.wait(ctx, missed) == nil })
}
