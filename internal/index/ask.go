package index

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/batch"
	"github.com/lockvault/lockvault/internal/vault"
)

// batcher joins the rows of many uploads into one call of run.
func (s *Service) batcher(limits batch.Limits, o op, run func(op, []byte) answers) *batch.Batcher[[]byte, answers] {
	return batch.New(limits, func(parts [][]byte) ([]answers, error) {
		all, each := run(o, slices.Concat(parts...)), make([]answers, len(parts))
		for i, rows := range parts {
			size := len(rows) / o.rowBytes() * answerBytes
			each[i], all = all[:size], all[size:]
		}
		return each, nil
	})
}

// ask overwrites each of refs for which the index has an answer.
func ask(ctx context.Context, b *batch.Batcher[[]byte, answers], o op, rows []byte, refs []vault.Ref) []vault.Ref {
	var tickets []batch.Ticket[[]byte, answers]
	for part := range slices.Chunk(rows, maxRows*o.rowBytes()) {
		tickets = append(tickets, b.Add(part, len(part)/o.rowBytes()))
	}
	// A disk that hangs under this node's own partitions heeds no timeout but this one.
	ctx, cancel := context.WithTimeout(ctx, 2*callTimeout)
	defer cancel()
	for part, ticket := range tickets {
		got, _ := ticket.Wait(ctx)
		for i := range len(got) / answerBytes {
			if ref := got.ref(i); !ref.IsZero() {
				refs[part*maxRows+i] = ref
			}
		}
	}
	return refs
}

func (s *Service) send(ctx context.Context, at vault.Site, o op, rows []byte) answers {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return s.route(ctx, at, o, rows, false)
}

// raceTime is how long after the making of its pack a ref may still be losing a race.
const raceTime = time.Second

// find asks this site, and the other about whatever this one cannot rule out. A
// very new ref is checked with the primary: an upload that used a loser would keep it for good.
func (s *Service) find(o op, rows []byte) answers {
	here, now := s.peers.Self().SiteID(), s.clock.Now()
	got := s.send(s.life, here, o, rows)
	var again share
	for i := range len(rows) / idBytes {
		id, ref := rows[i*idBytes:][:idBytes], got.ref(i)
		doubtful := got.status(i) != sure
		if !ref.IsZero() {
			doubtful = partitionOf(id).primary() != here && now.Sub(ref.Pack.Made()).Abs() < raceTime
		}
		if doubtful {
			again.rows, again.from = append(again.rows, id...), append(again.from, int32(i))
		}
	}
	if len(again.from) > 0 {
		far := s.send(s.life, here.Other(), o, again.rows)
		for i, from := range again.from {
			// A new ref that the primary has not heard of may yet lose there, so it is a miss.
			if !far.ref(i).IsZero() || far.status(i) == sure {
				copy(got.at(int(from)), far.at(i))
			}
		}
	}
	return got
}

// settle offers rows to both sites at once. The primary's answer counts, unless
// the other's is better founded; a site that disagrees is corrected afterwards.
func (s *Service) settle(o op, rows []byte) answers {
	var (
		got  [vault.Sites]answers
		both sync.WaitGroup
	)
	both.Go(func() { got[1] = s.send(s.life, 1, o, rows) })
	got[0] = s.send(s.life, 0, o, rows)
	both.Wait()

	size := o.rowBytes()
	out := newAnswers(len(rows) / size)
	var corrections [vault.Sites][]byte
	for i := range len(rows) / size {
		row := rows[i*size:][:size]
		judge := partitionOf(row).primary()
		first, second := got[judge].status(i), got[judge.Other()].status(i)
		if second > first || second == unsure && first == unsure && got[judge].ref(i) == refAt(row[idBytes:]) {
			judge = judge.Other()
		}
		copy(out.at(i), got[judge].at(i))
		for at := range vault.Site(vault.Sites) {
			if got[at].status(i) == unreached {
				s.owe(at, row, gapOf(row, out.status(i) == unreached))
			} else if got[at].ref(i) != out.ref(i) {
				corrections[at] = out.ref(i).Append(append(corrections[at], row[:idBytes]...))
			}
		}
	}
	for at, rows := range corrections {
		if len(rows) > 0 { // if this is lost, the site only points to another good copy
			go s.send(s.life, vault.Site(at), opPrefer, rows)
		}
	}
	return out
}

// gapOf returns the gap that a row leaves by not arriving.
func gapOf(row []byte, sole bool) gap {
	return gap{since: refAt(row[idBytes:]).Pack.Made().UnixMilli(), sole: sole}
}

// tell sends pairs to their owners at this site, and owes a nudge to those that it misses.
func (s *Service) tell(ctx context.Context, o op, rows []byte) error {
	here := s.peers.Self().SiteID()
	for part := range slices.Chunk(rows, maxRows*pairBytes) {
		got := s.send(ctx, here, o, part)
		for i := range len(part) / pairBytes {
			row := part[i*pairBytes:][:pairBytes]
			if got.status(i) != unreached {
				continue
			} else if o == opDrop {
				s.owe(here, row, noGap)
			} else {
				s.owe(here, row, gapOf(row, true))
			}
		}
	}
	if err := ctx.Err(); err != nil {
		return vault.Errorf(vault.Unknown, "update the index: %w", err)
	}
	return nil
}
