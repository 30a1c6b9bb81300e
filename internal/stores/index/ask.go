package index

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// ask overwrites each of refs for which the index has an answer.
func ask(ctx context.Context, run func(context.Context, op, []byte) answers, o op, rows []byte, refs []vault.Ref) []vault.Ref {
	done := 0
	for part := range slices.Chunk(rows, maxRows*o.rowBytes()) {
		got := run(ctx, o, part)
		for i := range len(got) / answerBytes {
			if ref := got.ref(i); !ref.IsZero() {
				refs[done+i] = ref
			}
		}
		done += maxRows
	}
	return refs
}

func (s *Service) send(ctx context.Context, at vault.Site, o op, rows []byte) answers {
	return s.start(at, o, rows).wait(ctx)
}

// raceTime is how long after the making of its pack a ref may still be losing a race.
const raceTime = time.Second

// find asks this site, and the other about whatever this one cannot rule out. A
// very new ref is checked with the primary: an upload that used a loser would keep it for good.
func (s *Service) find(ctx context.Context, o op, rows []byte) answers {
	ctx, cancel := context.WithTimeout(ctx, site.CallTimeout)
	defer cancel()
	here, now := s.peers.Self().SiteID(), s.clock.Now()
	got := s.send(ctx, here, o, rows)
	var again share
	for i := range len(rows) / idBytes {
		id, ref := rows[i*idBytes:][:idBytes], got.ref(i)
		unsure := got.status(i) != sure
		if !ref.IsZero() {
			unsure = partitionOf(id).primary() != here && now.Sub(ref.Pack.Made()).Abs() < raceTime
		}
		if unsure {
			again.rows, again.from = append(again.rows, id...), append(again.from, int32(i))
		}
	}
	if len(again.from) > 0 {
		far := s.send(ctx, here.Other(), o, again.rows)
		for i, from := range again.from {
			// A new ref that the primary has not heard of may yet lose there, so it is a miss.
			if !far.ref(i).IsZero() || far.status(i) == sure {
				copy(got.at(int(from)), far.at(i))
			}
		}
	}
	s.dropReclaimed(ctx, rows, got)
	return got
}

// settle offers rows to both sites at once. The primary's answer counts, unless
// the other's is better founded; a site that disagrees is corrected afterwards.
func (s *Service) settle(_ context.Context, o op, rows []byte) answers {
	first, second := s.start(0, o, rows), s.start(1, o, rows)
	// A caller that gives up must not look like an owner that missed something.
	ctx, cancel := context.WithTimeout(s.life, site.CallTimeout)
	defer cancel()
	got := [vault.Sites]answers{first.wait(ctx), second.wait(ctx)}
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
				s.noteMissed(at, row, gapOf(row, out.status(i) == unreached))
			} else if got[at].ref(i) != out.ref(i) {
				corrections[at] = out.ref(i).Append(append(corrections[at], row[:idBytes]...))
			}
		}
	}
	for at, rows := range corrections {
		if len(rows) > 0 { // if this is lost, the site only points to another good copy
			s.start(vault.Site(at), opPrefer, rows)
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
				s.noteMissed(here, row, noGap)
			} else {
				s.noteMissed(here, row, gapOf(row, true))
			}
		}
	}
	if err := ctx.Err(); err != nil {
		return vault.Errorf(vault.Unknown, "update the index: %w", err)
	}
	return nil
}
