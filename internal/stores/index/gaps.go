package index

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// whole is the time until which a copy that lacks nothing is whole.
const whole = math.MaxInt64

const nudgePause = time.Second

// gap is what an owner may have missed. Any gap may also have left stale entries.
// Its time is by clocks that may be wrong, and only narrows a rebuild.
type gap struct {
	since int64 // entries of packs made from then on, in Unix milliseconds
	sole  bool  // the other site's copy may lack them too
	kept  bool  // the node was only stopped in good order, and has all that it ever took
	drops int64 // unless it is zero, drops are known to have been missed from then on
	both  bool  // this site's other copy has missed some of those too
}

var noGap = gap{since: whole, kept: true}

func (g gap) join(o gap) gap {
	drops := min(cmp.Or(g.drops, o.drops), cmp.Or(o.drops, g.drops))
	return gap{min(g.since, o.since), g.sole || o.sole, g.kept && o.kept, drops, g.both || o.both}
}

// anySince returns when the first change may have been missed, be it an entry or a drop.
func (g gap) anySince() int64 { return min(g.since, cmp.Or(g.drops, whole)) }

// missedDrop is the gap that a drop leaves by not arriving. Below format level 4, a nudge has no time for it.
func (s *Service) missedDrop() gap {
	if s.followLevel(); !s.store.keeps() {
		return noGap
	}
	return s.dropsFromNow()
}

func (s *Service) dropsFromNow() gap {
	return gap{since: whole, kept: true, drops: s.clock.Now().UnixMilli()}
}

// gaps is this node's own: the one that it is mending, and any that opened meanwhile.
type gaps struct {
	wake pace.Bell

	mu            sync.Mutex
	mending, next gap
}

func (g *gaps) init(first gap) {
	g.wake, g.mending, g.next = pace.NewBell(), first, noGap
}

func (g *gaps) open(found gap) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.next = g.next.join(found)
	g.wake.Ring()
}

// take returns all that is to be mended. It stays open until mended is called.
func (g *gaps) take() gap {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.mending, g.next = g.mending.join(g.next), noGap
	return g.mending
}

func (g *gaps) mended() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.mending = noGap
}

func (g *gaps) all() gap {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.mending.join(g.next)
}

func (g *gaps) wholeUntil() int64 { return g.all().since }

// missedWrites are the gaps that this node has left at others, which do not know of them yet.
type missedWrites struct {
	wake pace.Bell

	mu              sync.Mutex
	untold, telling map[missedBy]missedWrite

	saving  pace.Lock
	saved   []byte // the rows of the file
	failing bool
}

type missedBy struct {
	site vault.Site
	node vault.NodeID
}

type missedWrite struct {
	id vault.ChunkID // the start of one that the owner has, to find it by
	gap
}

// noteMissed remembers that a row did not reach its owner at a site.
func (s *Service) noteMissed(at vault.Site, row []byte, missed gap) {
	to, d := missedBy{at, s.layout().owner(at, partitionOf(row))}, &s.missed
	d.mu.Lock()
	defer d.mu.Unlock()
	if old, ok := d.untold[to]; ok {
		row, missed = old.id[:], missed.join(old.gap)
	} else if d.untold == nil {
		d.untold = map[missedBy]missedWrite{}
	}
	d.untold[to] = missedWrite{vault.ChunkID{row[0], row[1]}, missed}
	d.wake.Ring()
}

// take returns what is to be told next. It is owed until told is called.
func (m *missedWrites) take() map[missedBy]missedWrite {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.untold, m.telling = nil, m.untold
	return m.telling
}

func (m *missedWrites) told() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.telling = nil
}

// takeNudges opens the gaps that others have seen.
func (s *Service) takeNudges(rows []byte) answers {
	out := s.acknowledge(opNudge, rows)
	for i, row := range opNudge.each(rows) {
		switch missed := gapIn(row); {
		case out.status(i) == unreached:
		case missed.anySince() == whole: // drops were missed, and it does not say when
			s.oweRound()
		case missed.drops == 0:
			s.gaps.open(missed)
		default:
			done := s.noteDropping(missed)
			s.gaps.open(missed)
			done()
		}
	}
	return out
}

// reportMissed nudges owners that missed something, until each has heard.
func (s *Service) reportMissed(ctx context.Context) {
	for s.missed.wake.Wait(ctx) && pace.Sleep(ctx, nudgePause) {
		untold := s.missed.take()
		for at := range vault.Site(vault.Sites) {
			s.nudge(ctx, at, untold)
		}
		s.missed.told()
		s.saveUntold()
	}
}

func (s *Service) nudge(ctx context.Context, at vault.Site, untold map[missedBy]missedWrite) {
	var (
		rows []byte
		sent []missedWrite
	)
	for to, d := range untold {
		if to.site == at {
			rows, sent = d.appendNudge(rows), append(sent, d)
		}
	}
	if len(sent) == 0 {
		return
	}
	got := s.send(ctx, at, opNudge, rows)
	for i, d := range sent {
		if got.status(i) == unreached {
			s.noteMissed(at, d.id[:], d.gap)
		}
	}
}
