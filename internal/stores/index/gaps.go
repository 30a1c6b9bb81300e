package index

import (
	"context"
	"encoding/binary"
	"math"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/retry"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/base/wake"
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
}

var noGap = gap{since: whole, kept: true}

func (g gap) join(o gap) gap { return gap{min(g.since, o.since), g.sole || o.sole, g.kept && o.kept} }

// gaps is this node's own: the one that it is mending, and any that opened meanwhile.
type gaps struct {
	wake wake.Bell

	mu            sync.Mutex
	mending, next gap
}

func (g *gaps) init(first gap) {
	g.wake, g.mending, g.next = wake.NewBell(), first, noGap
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

// debts are the gaps that this node has left at others, which do not know of them yet.
type debts struct {
	wake wake.Bell

	mu   sync.Mutex
	owed map[creditor]debt
}

type creditor struct {
	site vault.Site
	node vault.NodeID
}

type debt struct {
	id vault.ChunkID // one that the creditor owns, to find it by
	gap
}

// owe remembers that a row did not reach its owner at a site.
func (s *Service) owe(at vault.Site, row []byte, missed gap) {
	to, d := creditor{at, s.layout().owner(at, partitionOf(row))}, &s.debts
	d.mu.Lock()
	defer d.mu.Unlock()
	if old, ok := d.owed[to]; ok {
		missed = missed.join(old.gap)
	} else if d.owed == nil {
		d.owed = map[creditor]debt{}
	}
	d.owed[to] = debt{vault.ChunkID(row), missed}
	d.wake.Ring()
}

// payDebts nudges owners that missed something, until each has heard.
func (s *Service) payDebts(ctx context.Context) {
	for s.debts.wake.Wait(ctx) && retry.Sleep(ctx, nudgePause) {
		s.debts.mu.Lock()
		owed := s.debts.owed
		s.debts.owed = nil
		s.debts.mu.Unlock()
		for at := range vault.Site(vault.Sites) {
			s.nudge(ctx, at, owed)
		}
	}
}

func (s *Service) nudge(ctx context.Context, at vault.Site, owed map[creditor]debt) {
	var (
		rows []byte
		sent []debt
	)
	for to, d := range owed {
		if to.site == at {
			rows = append(binary.BigEndian.AppendUint64(append(rows, d.id[:]...), uint64(d.since)), 0)
			if sent = append(sent, d); d.sole {
				rows[len(rows)-1] = 1
			}
		}
	}
	if len(sent) == 0 {
		return
	}
	got := s.send(ctx, at, opNudge, rows)
	for i, d := range sent {
		if got.status(i) == unreached {
			s.owe(at, d.id[:], d.gap)
		}
	}
}
