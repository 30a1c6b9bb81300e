package sim

import (
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// kindOfFault is a wider fault, of which a run may have one besides the ordinary.
type kindOfFault struct {
	strike    func(*striker, vault.Site)
	lasts     time.Duration // the storm, if longer than usual
	keysApart bool          // nodes have a key_dir, which never goes back
}

var kinds map[string]kindOfFault

// The faults make nodes, which depends on the kind.
func init() {
	kinds = map[string]kindOfFault{
		"split":     {strike: (*striker).splitCells},
		"some":      {strike: (*striker).someDisks},
		"alone":     {strike: (*striker).someDisksAlone},
		"forward":   {strike: (*striker).backAndForward, lasts: 2 * stormFor},
		"keys":      {strike: (*striker).backAndForward, keysApart: true},
		"turns":     {strike: (*striker).sitesInTurn, lasts: 2 * stormFor},
		"unmounted": {strike: (*striker).unmount, keysApart: true},
		"reshape":   {strike: (*striker).reshapeUnderFaults},
		"regrow":    {strike: (*striker).reshapeAndPutBack, lasts: 2 * stormFor},
		"replace":   {strike: (*striker).replace},
	}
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
			for _, m := range some {
				s.until(&m.apartUntil, lasts)
			}
		}
		s.count("faults: nodes are " + how)
		s.note("%s: %v, for %v", how, some, lasts)
	}
	for _, m := range s.machines {
		m.apartUntil.Store(0)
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
	}
}

func (s *striker) awaitHealth() bool {
	s.Cut(false)
	s.start(s.machines...)
	admin := s.connect()
	defer admin.Close()
	return admin.WaitHealthy(s.stop, patience) == nil
}

func (s *striker) shuffled(machines []*machine) []*machine {
	machines = slices.Clone(machines)
	s.r.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	return machines
}
