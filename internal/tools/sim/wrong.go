package sim

import (
	"net"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/health"
)

// repairTime is the longest wait for a cell to repair what its nodes lack. Beside slow nodes, status may never say so.
const repairTime = 20 * time.Second

// wrongDisks starts several nodes of a cell at each site on empty disks, in turn or at once, at times beside slow
// nodes. Later all get their own disks back at once, and the wrong ones are gone. Clients are kept away meanwhile,
// since what they saved would have only the shards on the wrong disks. All that they saved before must be whole.
func (s *striker) wrongDisks(vault.Site) {
	s.dealFor(4*time.Second + s.within(4*time.Second))
	if !s.awaitHealth() {
		return
	}
	s.clientsAway.Store(true)
	defer s.clientsAway.Store(false)
	time.Sleep(2 * latest) // what they had begun comes to its end

	id, atOnce := s.r.IntN(len(s.cells[0])), pick(s.r, 1, 1, 2, 3)
	east, west := s.shuffled(s.cells[0][id].machines), s.shuffled(s.cells[1][id].machines)
	count := pick(s.r, 3, 4, 5, 6, 6)
	if atOnce == 3 { // a cell that has lost more logs at one time does not go on
		count = 3
	}
	slow := slices.Concat(east[6:], west[6:])
	if s.r.IntN(2) == 0 {
		for _, m := range slow {
			m.slowBy.Store(int64(400 * time.Millisecond))
		}
	}
	s.count("faults: wrong disks")
	s.forget(0)
	s.forget(1)
	own := images{}
	for from := 0; from < count; from += atOnce {
		to := min(from+atOnce, count)
		turns := [][]*machine{slices.Concat(east[from:to], west[from:to])}
		if atOnce > vault.CellFailures { // at both sites, that would put some backups out of reach, as status would say
			turns = [][]*machine{east[from:to], west[from:to]}
		}
		for _, some := range turns {
			s.note("on wrong disks: %v", some)
			s.switchOff(some)
			for m, disk := range s.copyDisks(some) {
				own[m] = disk
				m.swapDisk(nil, true)
			}
			s.switchOn(some)
			s.proveAll(s.machines)
			s.awaitCurrent(some)
			s.awaitRepairs(some[0])
		}
	}

	all := slices.Concat(east[:count], west[:count])
	s.note("on their own disks again: %v", all)
	s.switchOff(all)
	for _, m := range all {
		m.swapDisk(own[m], true)
		m.cell.applied.Store(0)
	}
	for _, m := range slow {
		m.slowBy.Store(0)
	}
	s.switchOn(all)
	s.proveAll(s.machines)
	s.awaitOpen(0)
	s.awaitOpen(1)
}

// awaitRepairs asks a node for the status directly, since no client reaches it.
func (w *world) awaitRepairs(via *machine) {
	admin := &vault.Identity{Name: "tester", Roles: vault.RoleAdmin}
	isHealthy := func() bool {
		p := via.serving()
		if p == nil || !p.admit() {
			return false
		}
		defer p.handlers.Done()
		status, err := health.Ask(p.life, &api.StatusRequest{Quick: true}, p.server.Local(admin))
		return err == nil && status.Healthy
	}
	for began := time.Now(); time.Since(began) < repairTime && !isHealthy(); {
		time.Sleep(lookGap)
	}
	time.Sleep(2 * time.Second) // for what follows a repair
}

// Read ends the connection while clients are kept away.
func (c mortalConn) Read(data []byte) (int, error) {
	n, err := c.Conn.Read(data)
	if c.of.clientsAway.Load() {
		return 0, net.ErrClosed
	}
	return n, err
}
