package sim

import (
	"net"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// repairTime lets a cell repair what one of its nodes lacks.
const repairTime = 4 * time.Second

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
		some := slices.Concat(east[from:to], west[from:to])
		s.note("on wrong disks: %v", some)
		s.switchOff(some)
		for m, disk := range s.copyDisks(some) {
			own[m] = disk
			m.swapDisk(nil, true)
		}
		s.switchOn(some)
		s.proveAll(s.machines)
		s.awaitCurrent(some)
		time.Sleep(repairTime)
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

// Read ends the connection while clients are kept away.
func (c mortalConn) Read(data []byte) (int, error) {
	n, err := c.Conn.Read(data)
	if c.of.clientsAway.Load() {
		return 0, net.ErrClosed
	}
	return n, err
}
