package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/bench/history"
)

// kindOfFault is a wider fault, of which a run may have one besides the ordinary.
type kindOfFault struct {
	strike    func(*striker, vault.Site)
	adjust    func(*plan)
	lasts     time.Duration // the storm, if longer than usual
	keysApart bool          // nodes have a key_dir, which never goes back
	witnesses bool          // it demands backups that have just been saved
	mild      bool          // no client may get an error, and no backup stall
}

var kinds map[string]kindOfFault

// The faults make nodes, which depends on the kind.
func init() {
	kinds = map[string]kindOfFault{
		"mild":      {strike: (*striker).oneAtATime, adjust: calmWeather, mild: true},
		"slow":      {strike: (*striker).slowNodes},
		"split":     {strike: (*striker).splitCells},
		"cuts":      {strike: (*striker).cutLinks, adjust: stewardsOfTwoCells, lasts: 2 * stormFor},
		"late":      {strike: func(s *striker, _ vault.Site) { s.dealFor(time.Hour) }, adjust: everyCallMayBeLate, lasts: 2 * stormFor},
		"short":     {strike: (*striker).loseCells, adjust: func(p *plan) { p.cellCount = 2 }, witnesses: true},
		"some":      {strike: (*striker).someDisks, witnesses: true},
		"alone":     {strike: (*striker).someDisksAlone, witnesses: true},
		"forward":   {strike: (*striker).backAndForward, lasts: 2 * stormFor, witnesses: true},
		"keys":      {strike: (*striker).backAndForward, keysApart: true, witnesses: true},
		"turns":     {strike: (*striker).sitesInTurn, lasts: 2 * stormFor, witnesses: true},
		"unmounted": {strike: (*striker).unmount, keysApart: true},
		"wrong":     {strike: (*striker).wrongDisks, adjust: fairWeather, lasts: 6 * stormFor},
		"reshape":   {strike: (*striker).reshapeUnderFaults},
		"regrow":    {strike: (*striker).reshapeAndPutBack, lasts: 2 * stormFor, witnesses: true},
		"away":      {strike: (*striker).sitesGoAway, lasts: 3 * stormFor},
		"trees":     {strike: func(s *striker, _ vault.Site) { s.dealFor(time.Hour) }, adjust: treesInTwoCells},
		"replace":   {strike: (*striker).replace, witnesses: true},
	}
	for name, kind := range maps.Clone(kinds) {
		if !kind.mild && name != "away" {
			kinds[name+withParking] = kind.afterAnAbsence()
		}
	}
}

func calmWeather(p *plan) {
	p.lost, p.late, p.stalled, p.death, p.slow, p.officer = 0, 0, 0, 0, "", false
}

// fairWeather lets a cluster become healthy in the midst of the storm.
func fairWeather(p *plan) {
	calmWeather(p)
	p.late = 0.001
}

func stewardsOfTwoCells(p *plan) {
	p.cellCount, p.packCell = 2, false
	withStewards(p)
}

func treesInTwoCells(p *plan) {
	p.cellCount, p.packCell, p.people, p.nightly, p.churn, p.trees, p.pause = 2, false, 0, 0, 0, 4, 150*time.Millisecond
}

func withStewards(p *plan) {
	p.people, p.nightly, p.churn, p.stewards, p.pause, p.cleanupGap = 2, 0, 0, 4, 200*time.Millisecond, time.Second
}

// everyCallMayBeLate has few other faults, so that a change is often undone before its copy arrives.
func everyCallMayBeLate(p *plan) {
	withStewards(p)
	p.cellCount, p.stewards, p.lateOneIn, p.lost, p.late, p.slow, p.gap = 1, 8, 1, 0, 0.001, "", stormFor
}

// oneAtATime crashes or pauses one node, often a leader, and lets the cluster heal before the next.
func (s *striker) oneAtATime(vault.Site) {
	began := time.Since(s.origin)
	for pace.Sleep(s.stop, s.within(time.Second)) {
		c, lasts := pick(s.r, s.cells[s.r.IntN(vault.Sites)]...), s.lasts()
		one, how := pick(s.r, c.leader(), pick(s.r, c.machines...)), pick(s.r, "crashes", "is paused")
		if s.note("%v %s, for %v", one, how, lasts); how == "crashes" {
			s.crash(lasts, one)
		} else {
			s.pauseFor(lasts, []*machine{one})
		}
		s.count("faults: one node " + how)
		time.Sleep(lasts)
		s.awaitHealth()
	}
	s.Record(history.Mild("one node at a time", began, time.Since(s.origin)))
}

// slowNodes keeps a node or two of a cell slow among the ordinary faults, so that spares take their shards and answer for them.
func (s *striker) slowNodes(vault.Site) {
	for s.stop.Err() == nil && !s.failed() {
		slow := s.shuffled(pick(s.r, s.cells[s.r.IntN(vault.Sites)]...).machines)[:1+s.r.IntN(vault.CellFailures)]
		by := pick(s.r, 100*time.Millisecond, 400*time.Millisecond, 900*time.Millisecond)
		s.count("faults: nodes are slow")
		s.note("slow by up to %v: %v", by, slow)
		for _, m := range slow {
			m.slowBy.Store(int64(by))
		}
		s.dealFor(time.Second + s.lasts())
		for _, m := range slow {
			m.slowBy.Store(0)
		}
	}
}

// loseCells switches a cell off, or most of one, and demands the backups that are saved without it.
func (s *striker) loseCells(vault.Site) {
	for s.dealFor(s.within(3 * time.Second)); s.stop.Err() == nil && !s.failed(); s.dealFor(s.within(time.Second)) {
		lost := s.shuffled(pick(s.r, s.cells[s.r.IntN(vault.Sites)]...).machines)[:pick(s.r, 2, 3, 5, 8, 8)]
		s.count("faults: a cell is short of nodes")
		s.note("switched off: %v", lost)
		s.switchOff(lost)
		relief := s.relieveIfMoreFail(lost)
		s.JustSaved(5 * time.Second)
		relief.Stop()
		s.switchOn(lost)
	}
}

// relieveIfMoreFail gives a cell back all but two of its lost nodes after a while, if one of the others has restarted.
// That one must wait for five voters before it serves, so no demand could be met.
func (w *world) relieveIfMoreFail(lost []*machine) *time.Timer {
	running := map[*machine]*process{}
	for _, m := range except(lost[0].cell.machines, lost...) {
		running[m] = m.serving()
	}
	return time.AfterFunc(patience/6, func() {
		for m, p := range running {
			if p == nil || m.serving() != p {
				w.note("%v has restarted too, so %v come back", m, lost[vault.CellFailures:])
				w.switchOn(lost[vault.CellFailures:])
				return
			}
		}
	})
}

// splitCells pauses some nodes of a cell, parts them from the rest, or restarts them together.
func (s *striker) splitCells(vault.Site) {
	for pace.Sleep(s.stop, s.within(min(s.gap, 3*time.Second))) {
		c, lasts := pick(s.r, s.cells[s.r.IntN(vault.Sites)]...), s.lasts()+time.Second
		some := s.shuffled(c.machines)[:1+s.r.IntN(5)]
		if leader := c.leader(); s.r.IntN(2) == 0 && !slices.Contains(some, leader) {
			some[0] = leader
		}
		how := pick(s.r, "paused", "cut off from their site", "restarted", "")
		switch how {
		case "":
			s.strike(s.r, s.lasts())
			continue
		case "restarted":
			s.crash(lasts-time.Second, some...)
		case "paused":
			s.pauseFor(lasts, some)
		default:
			s.cutFor(lasts, link{from: some, to: except(s.site(c.site), some...)})
		}
		s.count("faults: nodes are " + how)
		s.note("%s: %v, for %v", how, some, lasts)
	}
}

// someDisks gives some of a site's nodes old or empty disks, once.
func (s *striker) someDisks(at vault.Site) {
	s.dealFor(s.within(4 * time.Second))
	s.putBack(at, &past{})
}

// someDisksAlone does so with the twin out of reach for a while.
func (s *striker) someDisksAlone(at vault.Site) {
	s.dealFor(s.within(4 * time.Second))
	s.putBack(at, &past{twinIsHit: true})
}

// backAndForward does so again and again, so that disks return from histories which the cell has left.
func (s *striker) backAndForward(at vault.Site) {
	s.dealFor(s.within(2 * time.Second))
	for disks := new(past); s.stop.Err() == nil && !s.failed(); s.dealFor(s.within(100*time.Millisecond, 2*time.Second)) {
		s.putBack(at, disks)
	}
}

// sitesInTurn does so at each site, as soon as the other has all of its data again.
func (s *striker) sitesInTurn(at vault.Site) {
	var disks [vault.Sites]past
	for s.dealFor(s.within(2 * time.Second)); !s.failed(); at = at.Other() {
		if s.putBack(at, &disks[at]); !s.awaitHealth() {
			return
		}
		if s.r.IntN(3) == 0 {
			s.AllSaved()
		}
	}
}

func (s *striker) awaitHealth() bool {
	s.Cut(false)
	s.start(s.machines...)
	admin := s.connect()
	defer admin.Close()
	asked := time.Now()
	if err := admin.WaitHealthy(s.stop, patience); err != nil {
		return false
	}
	s.losses.healed(asked)
	return true
}

func (s *striker) shuffled(machines []*machine) []*machine {
	machines = slices.Clone(machines)
	s.r.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	return machines
}
