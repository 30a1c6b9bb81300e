package index

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// stage is a step on a row's way. An upload has a row or two for each of very many
// owners, so rows meet at a few nodes first, and leave them in shared messages.
// Routers and hubs hold nothing, and any node can stand in for one.
type stage uint32

// No value may change.
const (
	atOwner  stage = 0
	atHub    stage = 1 // one node of each cell, which passes rows to its members
	atRouter stage = 2 // one node of a site, which passes rows to the hubs
	atFront  stage = 3 // one node of each cell, which passes its members' rows to the router
)

const (
	// routerLinger is the longest that a router gathers rows for a hub.
	routerLinger = 150 * time.Millisecond
	// Its batches are routerGaps times as far apart as others, since each fans out to a whole cell.
	routerGaps = 3
	// stageTimeout is how long an owner that is alive but stuck is waited for.
	// Each earlier stage waits that much longer, so that it gets the others' answers.
	stageTimeout = 5 * time.Second
	// shunFor is how long such an owner is then passed over.
	shunFor = 10 * time.Second
)

var rowsMethod = wire.NewMethod[Rows, Answers]("index.rows", vault.RoleNode)

// hop is a next stop for rows of one op.
type hop struct {
	op    op
	stage stage
	site  vault.Site
	cell  vault.CellID // for atHub; for atRouter, its number
	node  vault.NodeID // for atOwner
}

// lane joins all the rows that take one hop.
type lane struct {
	*batch.Batcher[[]byte, answers]
	shunned atomic.Bool
}

// limits has weights in rows. With few batches in flight, they grow when CPU is short.
// A lookup is on a backup's path; a publish has the flush of its pack to hide behind.
func (s *Service) limits(to hop) batch.Limits {
	limits := batch.Limits{InFlight: 2, BatchWeight: maxRows / 4, QueueWeight: 1 << 20, Gap: 24 * time.Millisecond, Enough: 48}
	if to.op == opLookup {
		limits.Gap, limits.Enough = limits.Gap/2, limits.Enough/3
	}
	if m := s.peers.Map(); to.stage == atHub && !m.Wide() {
		limits.Linger = m.Thinning(limits.Gap)
	}
	switch {
	case to.stage == atOwner && len(s.peers.Map().Cells) == 1: // the hub's rows come in batches already
		limits.Gap /= 2
	case to.site != s.peers.Self().SiteID():
		limits.InFlight = 16
	case to.stage < atRouter && s.peers.Map().Wide(): // there are thousands of such lanes
		limits.InFlight, limits.Gap = 1, limits.Gap*4/3
		if to.stage == atHub {
			limits.Gap, limits.Linger, limits.Enough = routerGaps*limits.Gap, routerLinger, 0
		}
	case to.stage != atOwner:
		limits.InFlight = 4
	}
	return limits
}

func (s *Service) lane(to hop) *lane {
	if found, ok := s.lanes.Load(to); ok {
		return found.(*lane)
	}
	l := &lane{}
	l.Batcher = batch.New(s.limits(to), func(parts [][]byte) ([]answers, error) {
		each := make([]answers, len(parts))
		if l.shunned.Load() || to.stage == atOwner && to.op != opDrop && wire.Slow(s.peers.Node(to.node)) {
			return each, nil
		}
		ctx, cancel := context.WithTimeout(s.life, time.Duration(to.stage+1)*stageTimeout)
		defer cancel()
		rows := parts[0]
		if len(parts) > 1 {
			rows = slices.Concat(parts...)
		}
		all, err := s.call(ctx, to, rows)
		if err != nil && ctx.Err() != nil && to.stage == atOwner && !l.shunned.Swap(true) {
			time.AfterFunc(shunFor, func() { l.shunned.Store(false) })
		}
		if len(all) == len(rows)/to.op.rowBytes()*answerBytes {
			for i, part := range parts {
				size := len(part) / to.op.rowBytes() * answerBytes
				each[i], all = all[:size:size], all[size:]
			}
		}
		return each, nil
	})
	found, _ := s.lanes.LoadOrStore(to, l)
	return found.(*lane)
}

// call takes rows over one hop. A router passes on once a row that many uploads send
// together, so that a popular one does not load its owner.
func (s *Service) call(ctx context.Context, to hop, rows []byte) (answers, error) {
	var places []int
	size := to.op.rowBytes()
	if (to.op == opLookup || to.op == opAdd) && to.stage == atHub && s.peers.Map().Wide() {
		rows, places = distinct(rows, size)
	}
	reply, err := rowsMethod.Call(ctx, s.caller(to), &Rows{Op: uint32(to.op), Rows: rows, Stage: uint32(min(to.stage, atRouter)), PassOn: to.stage == atFront})
	got := answers(reply.GetAnswers())
	if places == nil {
		return got, err
	} else if len(got) != len(rows)/size*answerBytes {
		return nil, err
	}
	all := newAnswers(len(places))
	for i, place := range places {
		copy(all.at(i), got.at(place))
	}
	return all, nil
}

// distinct returns each row once, and where among those each of rows is. A row is a pair at most.
func distinct(rows []byte, size int) (once []byte, places []int) {
	seen := make(map[[pairBytes]byte]int, len(rows)/size)
	once, places = make([]byte, 0, len(rows)), make([]int, 0, len(rows)/size)
	for row := range slices.Chunk(rows, size) {
		var key [pairBytes]byte
		copy(key[:], row)
		place, ok := seen[key]
		if !ok {
			place, once = len(seen), append(once, row...)
			seen[key] = place
		}
		places = append(places, place)
	}
	return once, places
}

func (s *Service) caller(to hop) wire.Caller {
	if to.stage == atOwner {
		return s.peers.Node(to.node)
	}
	l := s.layout()
	if found, ok := l.callers.Load(to); ok {
		return found.(wire.Caller)
	}
	var next wire.Caller
	switch to.stage {
	case atRouter:
		next = site.Router(s.peers, to.site, int(to.cell))
	case atFront:
		next = site.Front(s.peers, to.site)
	default:
		var choices []wire.Caller // from the end, since the first members tend to lead
		for _, member := range slices.Backward(l.siteMap.Members(to.site, to.cell)) {
			choices = append(choices, s.peers.Node(member.NodeID()))
		}
		next = wire.Failover(choices...)
	}
	found, _ := l.callers.LoadOrStore(to, next)
	return found.(wire.Caller)
}

// share is the rows that take one hop, and where each stood.
type share struct {
	rows   []byte
	from   []int32
	ticket batch.Ticket[[]byte, answers]
}

// journey is rows on their way.
type journey struct {
	count  int
	whole  batch.Ticket[[]byte, answers] // if all take one hop
	shares map[hop]*share
}

// start sends up to maxRows rows towards their owners at a site.
func (s *Service) start(at vault.Site, o op, rows []byte) journey {
	switch m := s.peers.Map(); {
	case len(m.Cells) == 1:
		return s.together(hop{op: o, stage: atHub, site: at}, rows)
	case m.Wide() && site.Ordinal(s.peers) != 0:
		return s.together(hop{op: o, stage: atFront, site: at}, rows)
	case m.Wide():
		return s.together(hop{op: o, stage: atRouter, site: at}, rows)
	}
	return s.deal(at, o, atHub, rows)
}

func (s *Service) together(to hop, rows []byte) journey {
	count := len(rows) / to.op.rowBytes()
	return journey{count: count, whole: s.lane(to).Add(rows, count)}
}

// deal splits rows among hubs, or among the members of this cell.
func (s *Service) deal(at vault.Site, o op, next stage, rows []byte) journey {
	l, size := s.layout(), o.rowBytes()
	j := journey{count: len(rows) / size, shares: map[hop]*share{}}
	ways := len(l.siteMap.Cells)
	if next == atOwner {
		ways = max(len(l.members[at][l.self.Cell]), 1)
	}
	for i := range j.count {
		row := rows[i*size:][:size]
		p := partitionOf(row)
		to := hop{op: o, stage: next, site: at, cell: l.cells[p]}
		if next == atOwner {
			if to.node = l.owners[p]; to.node == 0 {
				continue
			}
		}
		sh := j.shares[to]
		if sh == nil {
			expected := j.count/ways + j.count/ways/4 + 2
			sh = &share{rows: make([]byte, 0, expected*size), from: make([]int32, 0, expected)}
			j.shares[to] = sh
		}
		sh.rows, sh.from = append(sh.rows, row...), append(sh.from, int32(i))
	}
	for to, sh := range j.shares {
		sh.ticket = s.lane(to).Add(sh.rows, len(sh.from))
	}
	return j
}

// wait never fails: a row that gets no answer is unreached.
func (j journey) wait(ctx context.Context) answers {
	if j.shares == nil {
		if got, _ := j.whole.Wait(ctx); got != nil {
			return got
		}
	}
	out := newAnswers(j.count)
	for _, sh := range j.shares {
		if got, _ := sh.ticket.Wait(ctx); got != nil {
			for i, from := range sh.from {
				copy(out.at(int(from)), got.at(i))
			}
		}
	}
	return out
}

func (s *Service) serveRows(ctx context.Context, _ *vault.Identity, request *Rows) (*Answers, error) {
	o, here := op(request.Op), stage(request.Stage)
	if size := o.rowBytes(); size == 0 || len(request.Rows)%size != 0 || len(request.Rows) > maxRows*size || here > atRouter {
		return nil, vault.Errorf(vault.Invalid, "index operation %d cannot have %d bytes of rows at stage %d", o, len(request.Rows), here)
	}
	if here == atOwner {
		return &Answers{Answers: s.apply(o, request.Rows)}, nil
	}
	if request.PassOn {
		return &Answers{Answers: s.together(hop{op: o, stage: atRouter, site: s.peers.Self().SiteID()}, request.Rows).wait(ctx)}, nil
	}
	if here == atRouter && o == opLookup {
		return &Answers{Answers: s.lookUpAtRouter(ctx, request.Rows)}, nil
	} else if here == atRouter && o != opAdd {
		defer s.popular.forget(o, request.Rows)
	}
	return &Answers{Answers: s.deal(s.peers.Self().SiteID(), o, here-1, request.Rows).wait(ctx)}, nil
}
