package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/bench/history"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

// Shape implements history.Simulation.
func (w *world) Shape() (*client.Shape, int64) { return w.secrets.Map, w.replaced }

// reshapeUnderFaults adds cells and replaces nodes while the ordinary faults strike.
func (s *striker) reshapeUnderFaults(at vault.Site) {
	s.dealFor(s.within(3 * time.Second))
	other := *s
	other.r = rand.New(rand.NewPCG(s.seed, 3))
	var reshaping sync.WaitGroup
	reshaping.Go(func() { other.grow(at) })
	s.dealFor(time.Hour)
	reshaping.Wait()
}

// reshapeAndPutBack does that in a calm, and then gives either site disks that may be from before.
func (s *striker) reshapeAndPutBack(at vault.Site) {
	s.dealFor(s.within(3 * time.Second))
	back := vault.Site(s.r.IntN(vault.Sites))
	disks := &past{began: time.Since(s.origin), images: []images{s.copyDisks(s.site(back))}}
	if s.grow(at); s.awaitHealth() {
		s.putBack(back, disks)
	}
}

func (s *striker) grow(at vault.Site) {
	cells := s.cells[at]
	for range 1 + s.r.IntN(3) {
		c, next := pick(s.r, cells...), vault.CellID(len(s.cells[0]))
		old := pick(s.r, c.leader(), pick(s.r, c.machines...))
		if s.r.IntN(3) == 0 {
			s.reshape(new(client.Reshaping), config.MinCellNodes, &cell{site: 0, id: next}, &cell{site: 1, id: next})
		} else if !old.leaving {
			dies := s.r.IntN(2) == 0
			if dies {
				s.awaitSpare(c)
			}
			if old.leaving = true; dies {
				s.note("%v is gone for good", old)
				s.switchOff([]*machine{old})
			}
			s.reshape(&client.Reshaping{Drain: []uint32{uint32(old.config.ID)}}, 1, c)
		}
		time.Sleep(s.within(3 * time.Second))
	}
}

// awaitSpare returns once the cell outlasts the loss of one more node. A destroyed node counts as lost until the
// cluster has dismissed it, and so claims to have rebuilt all of its shards.
func (s *striker) awaitSpare(c *cell) {
	destroyed := slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return !m.leaving || !m.off.Load() })
	if len(destroyed) < vault.CellFailures {
		return
	}
	admin := s.connect()
	defer admin.Close()
	for limit := time.Now().Add(patience); time.Now().Before(limit); time.Sleep(lookGap) {
		if shape, err := admin.Shape(context.WithoutCancel(s.stop)); err == nil {
			destroyed = slices.DeleteFunc(destroyed, func(m *machine) bool { return shape.Node(m.config.ID) == nil })
		}
		if len(destroyed) < vault.CellFailures {
			return
		}
		if s.stop.Err() != nil {
			s.Cut(false)
			s.start(s.machines...)
		}
	}
	s.fail(history.WorkResumes, "%v does not dismiss its destroyed nodes %v", c, destroyed)
}

// replace destroys a cell or a site, and brings new nodes.
func (s *striker) replace(at vault.Site) {
	s.dealFor(s.within(4 * time.Second))
	s.calmTwin(at)
	lostAt, lost, whole := time.Since(s.origin), s.cells[at], s.r.IntN(2) == 0
	if !whole {
		lost = []*cell{pick(s.r, lost...)}
	}
	s.note("destroyed: %v", lost)
	s.forget(at)
	s.losses.lose(lost[0].machines)
	s.replaced++
	for _, c := range lost {
		for _, m := range c.machines {
			m.leaving = true
		}
		s.switchOff(c.machines)
		c.applied.Store(0)
	}
	time.Sleep(s.within(2 * time.Second))
	if s.reshape(&client.Reshaping{Lost: true, WholeSite: whole}, config.MinCellNodes, lost...) {
		s.start(s.machines...)
		s.proveAll(s.site(at))
		s.harass(at)
		s.maybeJustSaved()
		s.awaitOpen(at)
	}
	s.Record(history.Loss("replaced", int(at)+1, lostAt, lostAt, time.Since(s.origin)))
}

// reshape brings count new nodes to each cell, and reports whether the cluster took them.
func (s *striker) reshape(change *client.Reshaping, count int, cells ...*cell) bool {
	admin := s.connect()
	defer admin.Close()
	for _, c := range cells {
		for range count {
			id := uint32(len(s.machines) + len(change.Add) + 1)
			host := fmt.Sprint(s.secrets.Map.Sites[c.site].Name, "-", id)
			change.Add = append(change.Add, &site.Node{Id: id, Name: host, Site: uint32(c.site), Cell: uint32(c.id), Address: host + ":1"})
		}
	}
	for limit := time.Now().Add(patience); ; time.Sleep(200 * time.Millisecond) {
		after, err := admin.Reshape(context.WithoutCancel(s.stop), change)
		s.note("reshape of %v, draining %v, lost %v: %v", cells, change.Drain, change.Lost, err)
		switch {
		case err == nil:
			s.count("faults: changes of shape")
			s.install(after, change, cells)
			return true
		case time.Now().After(limit):
			s.fail(history.WorkResumes, "the cluster does not take a change of shape: %v", err)
			return false
		case s.stop.Err() != nil:
			s.Cut(false)
			s.start(s.machines...)
		}
	}
}

func (w *world) install(after *client.Shape, change *client.Reshaping, cells []*cell) {
	time.Sleep(time.Nanosecond) // nothing else runs at this instant
	w.secrets.Map = after.CloneVT()
	for _, c := range cells {
		if int(c.id) == len(w.cells[c.site]) {
			w.cells[c.site] = append(w.cells[c.site], c)
		}
		if change.Lost {
			c.machines = nil
		}
	}
	for _, n := range change.Add {
		c := w.cells[n.Site][n.Cell]
		m := &machine{cell: c, disk: disktest.New(), config: w.configOf(n.NodeID())}
		c.machines, w.machines = append(slices.Clone(c.machines), m), append(w.machines, m)
	}
	w.start(w.machines[len(w.machines)-len(change.Add):]...)
}
