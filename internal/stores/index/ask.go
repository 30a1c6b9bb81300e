package index

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// inParts runs any number of rows, few enough at a time for each to have two records.
func inParts(ctx context.Context, run func(context.Context, op, []byte) answers, o op, rows []byte) (all answers) {
	for part := range slices.Chunk(rows, maxRows/2*o.rowBytes()) {
		all = append(all, run(ctx, o, part)...)
	}
	return all
}

func (s *Service) here() vault.Site { return s.peers.Self().SiteID() }

func (s *Service) lookUp(ctx context.Context, ids []vault.ChunkID) answers {
	rows := encodeRows(s.disguised(ids))
	got := s.findAll(ctx, rows)
	s.dropReclaimed(ctx, rows, got)
	return got
}

func (s *Service) findAll(ctx context.Context, ids []byte) answers {
	s.lookups.Add(uint64(len(ids) / idBytes))
	return inParts(ctx, s.find, opLookup, ids)
}

func (s *Service) send(ctx context.Context, at vault.Site, o op, rows []byte) answers {
	return s.start(at, o, rows).wait(ctx)
}

// better chooses between the two sites' answers for one chunk. Everyone who gets the same two chooses alike.
func better(a, b answers) answers {
	switch {
	case b.ref(0).IsZero():
		return a
	case a.ref(0).IsZero():
		return b
	case cmp.Or(cmp.Compare(b.status(0), a.status(0)), a.ref(0).Compare(b.ref(0))) > 0:
		return b
	}
	return a
}

// find asks this site, and the other about whatever this one is not sure of.
// That includes a ref which has only been offered: an upload that used a loser would keep it alive.
func (s *Service) find(ctx context.Context, o op, ids []byte) answers {
	ctx, cancel := context.WithTimeout(ctx, site.CallTimeout)
	defer cancel()
	got := s.lookUpNear(ctx, ids)
	var again share
	for i, id := range o.each(ids) {
		if got.status(i) != sure {
			again.add(id, i)
		}
	}
	far := s.askHubs(ctx, s.here().Other(), o, again.rows)
	for i, from := range again.from {
		if answer := got.at(int(from)); far.status(i) == sure {
			copy(answer, far.at(i)) // a miss too, since an offer that has yet to arrive there may lose
		} else if answer.ref(0).IsZero() || far.ref(i).IsZero() {
			answer.set(0, max(answer.status(0), far.status(i)), vault.Ref{}, 0) // a rival may yet come first at the other hub
		} else {
			copy(answer, better(answer, far.at(i)))
		}
	}
	return got
}

// settle offers rows to both sites' hubs at once, and has the result recorded. If neither answers, the rows win.
func (s *Service) settle(_ context.Context, o op, rows []byte) answers {
	// The pack is stored even if its caller gives up.
	ctx, cancel := context.WithTimeout(s.life, site.CallTimeout)
	defer cancel()
	began := time.Now()
	got := s.offerAtBothSites(ctx, o, rows)
	// A rival may have gone on without the hub that was late. The other one then has its result.
	if time.Since(began) > site.LagAfter/2 && differ(got[0], got[1]) {
		got = s.offerAtBothSites(ctx, o, rows)
	}
	out := got[0]
	for i, row := range o.each(rows) {
		copy(out.at(i), better(got[0].at(i), got[1].at(i)))
		if out.ref(i).IsZero() {
			out.set(i, unreached, refAt(row[idBytes:]), 0)
		}
	}
	s.record(refAt(rows[idBytes:]).Pack, recordsOf(o, rows, out))
	return out
}

// differ reports whether two hubs have each heard of another offer first, for any chunk.
func differ(a, b answers) bool {
	for i := range len(a) / answerBytes {
		if a.status(i) == unsure && b.status(i) == unsure && a.ref(i) != b.ref(i) {
			return true
		}
	}
	return false
}

// gapOf returns the gap that a row leaves by not arriving.
func gapOf(row []byte, sole bool) gap {
	return gap{since: refAt(row[idBytes:]).Pack.Made().UnixMilli(), sole: sole}
}

// toldAtOnce rows are on their way together, so that each owner can join its share of them.
const toldAtOnce = 8 * maxRows

// sendAll sends any number of pairs to their owners at this site. It fails only if ctx ends.
func (s *Service) sendAll(ctx context.Context, o op, rows []byte) (got answers, _ error) {
	for wave := range slices.Chunk(rows, toldAtOnce*pairBytes) {
		var journeys []journey
		for part := range slices.Chunk(wave, maxRows*pairBytes) {
			journeys = append(journeys, s.start(s.here(), o, part))
		}
		for _, j := range journeys {
			got = append(got, j.wait(ctx)...)
		}
	}
	if err := ctx.Err(); err != nil {
		return got, vault.Errorf(vault.Unknown, "update the index: %w", err)
	}
	return got, nil
}

// tell adds pairs at this site, and owes a nudge to the owners that it misses.
func (s *Service) tell(ctx context.Context, o op, rows []byte) error {
	got, err := s.sendAll(ctx, o, rows)
	for i, row := range o.each(rows) {
		if got.status(i) == unreached {
			s.noteMissed(s.here(), row, gapOf(row, true))
		}
	}
	return err
}
