package sim

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// link is all that some nodes send to others and, unless it is one way, the reverse. Clients reach every node.
type link struct {
	from, to []*machine
	oneWay   bool
}

func (l link) String() string { return fmt.Sprintf("%v from %v, one way: %v", l.from, l.to, l.oneWay) }

func (l link) carries(from, to *machine) bool {
	return slices.Contains(l.from, from) && slices.Contains(l.to, to) || !l.oneWay && slices.Contains(l.from, to) && slices.Contains(l.to, from)
}

// cuts are the links that are down.
type cuts struct {
	mu   sync.Mutex
	down []*link
}

func (w *world) drops(from, to *machine) bool {
	w.cuts.mu.Lock()
	defer w.cuts.mu.Unlock()
	return slices.ContainsFunc(w.cuts.down, func(l *link) bool { return l.carries(from, to) })
}

func (w *world) sever(l link) (mend func()) {
	w.cuts.mu.Lock()
	defer w.cuts.mu.Unlock()
	w.cuts.down = append(w.cuts.down, &l)
	return func() {
		w.cuts.mu.Lock()
		defer w.cuts.mu.Unlock()
		w.cuts.down = except(w.cuts.down, &l)
	}
}

// cutFor mends the link after a while, or when the storm ends.
func (s *striker) cutFor(lasts time.Duration, l link) {
	mend := s.sever(l)
	s.background.Go(func() {
		pace.Sleep(s.stop, lasts)
		mend()
	})
}

func except[T comparable](all []T, some ...T) []T {
	return slices.DeleteFunc(slices.Clone(all), func(one T) bool { return slices.Contains(some, one) })
}

// cutLinks cuts links inside a cell and between cells, among the ordinary faults.
func (s *striker) cutLinks(vault.Site) {
	for pace.Sleep(s.stop, s.within(5*time.Second)) {
		at := vault.Site(s.r.IntN(vault.Sites))
		c, lasts := pick(s.r, s.cells[at]...), time.Second+s.within(3*time.Second, 12*time.Second)
		mates := slices.Concat([]*machine{c.leader()}, s.shuffled(except(c.machines, c.leader())))
		some, pair := mates[s.r.IntN(2):][:1+s.r.IntN(3)], slices.Concat(c.machines, s.cells[at.Other()][c.id].machines)
		how := pick(s.r, "a cell and its twin from the rest", "a cell and its twin from the rest", "a cell from its site", "a cell from its twin",
			"some nodes from their cell", "some nodes from the other cells", "some nodes from all", "some nodes from the other site", "a leader from some nodes", "")
		l, known := map[string]link{
			"a cell and its twin from the rest": {from: pair, to: except(s.machines, pair...)},
			"a cell from its site":              {from: c.machines, to: except(s.site(at), c.machines...)},
			"a cell from its twin":              {from: c.machines, to: except(pair, c.machines...)},
			"some nodes from their cell":        {from: some, to: except(c.machines, some...)},
			"some nodes from the other cells":   {from: some, to: except(s.machines, pair...)},
			"some nodes from all":               {from: some, to: except(s.machines, some...)},
			"some nodes from the other site":    {from: some, to: s.site(at.Other())},
			"a leader from some nodes":          {from: mates[:1], to: mates[1 : 2+s.r.IntN(6)]},
		}[how]
		if !known {
			s.strike(s.r, s.lasts())
			continue
		}
		if l.oneWay = s.r.IntN(4) == 0; s.r.IntN(2) == 0 {
			l.from, l.to = l.to, l.from
		}
		s.count("faults: a cut of " + how)
		s.note("cut: %v, for %v", l, lasts)
		s.cutFor(lasts, l)
	}
}

// Isolate implements history.Simulation.
func (w *world) Isolate(short bool) (mend func()) {
	rejoin := w.sever(link{from: w.site(0), to: w.site(1)})
	var off []*machine
	if short {
		w.looking.Lock()
		w.healthy = time.Now()
		w.looking.Unlock()
		for _, c := range slices.Concat(w.cells[:]...) {
			left := slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return m.leaving })
			for range vault.CellFailures {
				one := left[w.intN(int64(len(left)))]
				off, left = append(off, one), except(left, one)
			}
		}
	}
	w.count(fmt.Sprint("demands of each site alone, short of nodes: ", short))
	w.note("the sites are kept apart, without %v", off)
	w.switchOff(off)
	return func() {
		w.note("the sites are joined again")
		rejoin()
		w.switchOn(off)
	}
}
