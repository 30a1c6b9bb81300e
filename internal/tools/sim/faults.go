package sim

import (
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// weather is what befalls messages, commands and clocks. The zero value is calm.
type weather struct {
	lost, repeated, late float64
	muted                [vault.Sites]bool // nothing that this site sends reaches the other
	wild                 [vault.Sites]bool // its clocks may be wrong by more than maxSkew
}

func (w *world) startStorm() {
	w.weather = weather{lost: pick(w, 0, 0.003, 0.02), repeated: pick(w, 0.01, 0.05, 0.15), late: pick(w, 0.002, 0.01, 0.04)}
	for s := range w.weather.wild {
		w.weather.wild[s] = w.chance(0.6)
	}
	gap := pick(w, time.Second, 3*time.Second, 8*time.Second)
	w.spawn(nil, func(t *task) {
		for t.sleep(t.upTo(gap)); t.now < stormFor; t.sleep(t.upTo(gap)) {
			t.strike()
		}
	})
	if w.Night || w.chance(0.4) {
		w.spawn(nil, func(t *task) { t.rollBack(t.anySite()) })
	}
	w.after(stormFor, func() {
		w.trace("the faults stop")
		w.weather = weather{wild: w.weather.wild}
		for s := range vault.Site(vault.Sites) {
			w.eachNode(s, func(n *node) { n.offset = 0 })
		}
	})
}

func (w *world) eachNode(s vault.Site, do func(*node)) {
	for _, c := range w.cells[s] {
		for _, n := range c.nodes {
			do(n)
		}
	}
}

func (w *world) strike() {
	c, lasts := pick(w, w.cells[w.anySite()]...), w.upTo(pick(w, time.Second, time.Second, 10*time.Second))
	note := func(fault string) {
		w.Counts["faults: "+fault]++
		w.trace("%v: %s, for %v", c, fault, lasts)
	}
	switch w.random.IntN(12) {
	case 0, 1, 2:
		note("node crashes")
		w.crash(c.anyNode(), lasts)
	case 3:
		note("site power cuts")
		w.eachNode(c.site, func(n *node) { w.crash(n, lasts) })
	case 4, 5, 6:
		note("elections")
		c.elect(lasts)
	case 7, 8:
		note("one-way cuts")
		w.weather.muted[c.site] = true
		w.after(lasts, func() { w.weather.muted[c.site] = false })
	case 9:
		note("lagging replicas")
		c.anyNode().lagsUntil = w.now + 3*lasts
	default:
		note("clock jumps")
		reach := maxSkew
		if w.weather.wild[c.site] {
			reach = pick(w, time.Minute, 48*time.Hour, 10*site.Year)
		}
		offset := w.upTo(reach)
		if slow := pick(w, false, false, true); slow {
			offset = -offset
		}
		w.eachNode(c.site, func(n *node) {
			if w.chance(0.8) {
				n.offset = offset
			}
		})
	}
}

// crash drops all that a node holds in memory. It returns having caught up, as R16 demands.
func (w *world) crash(n *node, lasts time.Duration) {
	if n.down {
		return
	}
	n.life++
	n.down, n.tenure, n.sessions = true, nil, map[vault.BackupID]session{}
	n.waiting, n.twinEpoch = nil, 0
	replace := func() {
		if n.cell.leader.tenure == nil {
			n.cell.elect(0)
		}
	}
	w.after(w.upTo(time.Second), replace)
	w.after(lasts, func() {
		n.down = false
		n.catchUp(n.cell.newest)
		replace()
	})
}

func (w *world) delay() time.Duration {
	if w.chance(w.weather.late) {
		w.Counts["late messages"]++
		return w.upTo(pick(w, time.Second, time.Second, latest))
	}
	return w.upTo(10 * time.Millisecond)
}

// send delivers a message any number of times, in any order. A client, or a cell's log, is nil.
func (w *world) send(from, to *node, arrive func()) {
	era := w.era
	deliver := func() {
		if w.era == era {
			arrive()
		}
	}
	if from != nil && to != nil && from.cell.site != to.cell.site && w.weather.muted[from.cell.site] || w.chance(w.weather.lost) {
		w.Counts["lost messages"]++
		return
	}
	w.after(w.delay(), deliver)
	if w.chance(w.weather.repeated) {
		w.Counts["repeated messages"]++
		w.after(w.upTo(pick(w, 20*time.Millisecond, time.Second, latest)), deliver)
	}
}
