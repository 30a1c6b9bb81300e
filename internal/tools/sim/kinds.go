package sim

import (
	"slices"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// kinds are the wider faults, of which a run may have one besides the ordinary.
var kinds = map[string]struct {
	strike func(*striker, vault.Site)
	lasts  time.Duration // the storm, if longer than usual
}{
	"split":   {strike: (*striker).splitCells},
	"some":    {strike: (*striker).someDisks},
	"forward": {strike: (*striker).backAndForward, lasts: 2 * stormFor},
	"turns":   {strike: (*striker).sitesInTurn, lasts: 2 * stormFor},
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
	admin := must(client.New(s.admin, client.Options{Cache: client.NoCache{}, Network: s.world}))
	defer admin.Close()
	return admin.WaitHealthy(s.stop, patience) == nil
}

func (s *striker) shuffled(machines []*machine) []*machine {
	machines = slices.Clone(machines)
	s.r.Shuffle(len(machines), func(i, j int) { machines[i], machines[j] = machines[j], machines[i] })
	return machines
}
