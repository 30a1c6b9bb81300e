package history

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/dev"
)

// A fault strikes a healthy cluster, and stays within what the manual says it survives.
type fault struct {
	name string
	// mild means that no client should see an error.
	mild   bool
	strike func(*striker)
}

func faults() []fault {
	return []fault{
		{"kill a node", true, func(s *striker) { s.kill(s.ofCell(1)...) }},
		{"pause a node", true, func(s *striker) { s.pause(s.ofCell(1)...) }},
		{"kill a leader", true, func(s *striker) { s.kill(s.leader()) }},
		{"pause a leader", true, func(s *striker) { s.pause(s.leader()) }},
		{"kill two nodes of a cell", true, func(s *striker) { s.kill(s.ofCell(2)...) }},
		{"kill an entry node", true, func(s *striker) { s.kill(s.entryNodes()[s.random.IntN(2)]) }},
		{"pause an entry node", true, func(s *striker) { s.pause(s.entryNodes()[s.random.IntN(2)]) }},
		{"empty an entry node's disk", true, func(s *striker) { s.empty(s.entryNodes()[s.random.IntN(2)]) }},
		{"kill an entry node at each site", true, func(s *striker) { s.kill(s.entryNodes()...) }},
		{"make an entry node stutter", true, func(s *striker) { s.stutter(s.entryNodes()[s.random.IntN(2)]) }},
		{"skew clocks", true, (*striker).skew},
		{"set every clock ten years ahead", true, func(s *striker) { s.skewBy(dev.All, tenYears) }},
		{"empty disks", true, func(s *striker) { s.empty(s.ofCell(1 + s.random.IntN(2))...) }},
		{"roll a disk back", true, func(s *striker) { s.rollBack(s.ofCell(1)) }},
		{"rot disks", true, func(s *striker) { s.rot(s.ofCell(1 + s.random.IntN(2))...) }},
		{"kill a site", false, func(s *striker) { s.kill(s.site()) }},
		{"kill a cell", false, func(s *striker) { s.kill(s.members(s.site(), s.cell())...) }},
		{"pause a site", false, func(s *striker) { s.pause(s.site()) }},
		{"kill everything", false, func(s *striker) { s.kill(dev.All) }},
		{"kill everything and roll a disk back", false, func(s *striker) { s.rollBack(s.ofCell(1), dev.All) }},
		{"empty most of a cell", false, (*striker).emptyMost},
		{"empty a whole cell", false, func(s *striker) { s.empty(s.wholeCell()...) }},
		{"roll a whole cell back", false, func(s *striker) { s.rollBack(s.wholeCell()) }},
		{"restart most of a cell", false, func(s *striker) { s.kill(s.ofCell(4 + s.random.IntN(4))...) }},
		{"fork a cell's log while some nodes run", false, func(s *striker) { s.rollMostBack(func(*striker, ...string) {}) }},
		{"fork a cell's log while some nodes are paused", false, func(s *striker) { s.rollMostBack((*striker).pause) }},
		{"fork a cell's log while some nodes are down", false, func(s *striker) { s.rollMostBack((*striker).kill) }},
		{"fork a cell's log and put disks forward again", false, (*striker).rollBackAndForward},
		{"start a cell and its twin with their disks unmounted", false, (*striker).unmount},
		{"cut the link", false, func(s *striker) { s.cut(false) }},
		{"cut the link one way", false, func(s *striker) { s.cut(true) }},
		{"flap the link", false, func(s *striker) { s.repeat(func() { s.cut(s.random.IntN(2) == 0) }) }},
		{"kill leader after leader", false, func(s *striker) { s.repeat(func() { s.kill(s.leader()) }) }},
		{"kill entry node after entry node", false, func(s *striker) { s.repeat(func() { s.kill(s.entryNodes()[s.random.IntN(2)]) }) }},
		{"several at once", false, (*striker).several},
		{"roll a whole cell back while the other site is down", false, (*striker).rollBackAlone},
		{"replace a node", true, (*striker).replaceNode},
		{"replace a cell", false, func(s *striker) { s.replaceThenStrikeTwin(false) }},
		{"replace a site", false, func(s *striker) { s.replaceThenStrikeTwin(true) }},
		{"add a cell", false, (*striker).addCell},
	}
}

// striker deals one fault. After its first error it does nothing more.
type striker struct {
	*run
	ctx    context.Context
	random *rand.Rand
	nodes  []dev.Node
	event  *Event
	undo   []func()
	// next, if set, is the fault that is to follow.
	next *fault
	// struckDisks says that a data folder has been changed.
	struckDisks bool
	failed      error
}

// restoringShare is how many times longer a run is than its restores of every backup, which grow with it.
const restoringShare = 10

// strike deals faults from a shuffled deck, so that even a short run has every kind.
func (r *run) strike(ctx, stop context.Context) (err error) {
	random := rand.New(rand.NewPCG(r.options.Seed, 0))
	var deck []fault
	var restoring time.Duration
	for n := 0; n < r.options.Faults && err == nil && stop.Err() == nil; n++ {
		if len(deck) == 0 {
			deck = slices.DeleteFunc(faults(), func(f fault) bool { return !strings.Contains(f.name, r.options.Only) })
			if len(deck) == 0 {
				return vault.Errorf(vault.Invalid, "no fault has %q in its name", r.options.Only)
			}
			random.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		f := deck[0]
		deck = deck[1:]
		s := &striker{run: r, ctx: ctx, random: random}
		if s.look(); s.failed != nil {
			return s.failed
		}
		s.wait(time.Second)
		s.event = &Event{Verb: verbFault, Start: r.now(), What: f.name, Mild: f.mild}
		f.strike(s)
		s.linger()
		s.demandJustSaved(time.Second)
		s.mend()
		s.demandJustSaved(10 * time.Second)
		if err = s.failed; err == nil {
			err = r.heal(ctx)
		}
		if r.add(s.event, err); err == nil && s.struckDisks && restoring*restoringShare <= r.now() {
			began := r.now()
			err = r.allSaved(ctx)
			restoring += r.now() - began
		}
		if s.next != nil {
			deck = slices.Insert(deck, 0, *s.next)
		}
	}
	return err
}

// demandJustSaved leaves a mild fault mild.
func (s *striker) demandJustSaved(patience time.Duration) {
	if s.failed == nil && !s.event.Mild {
		s.failed = s.justSaved(s.ctx, patience)
	}
}

// look notes which nodes the cluster has now.
func (s *striker) look() {
	nodes, err := s.dev.Nodes(dev.All)
	s.nodes, s.failed = nodes, errors.Join(s.failed, err)
	for _, node := range nodes {
		s.logs[node.Log] = true
	}
}

func (s *striker) blow(what, target string, deal func(context.Context, string) error) {
	if s.failed == nil {
		s.event.Blows = append(s.event.Blows, fmt.Sprintf("%.3f %s %s", s.now().Seconds(), what, target))
		s.failed = deal(s.ctx, target)
	}
}

// mend undoes the blows so far, in any order.
func (s *striker) mend() {
	for _, i := range s.random.Perm(len(s.undo)) {
		s.undo[i]()
		s.wait(300 * time.Millisecond)
	}
	s.undo = nil
}

// repeat deals and mends a blow several times, without waiting for the cluster to recover.
func (s *striker) repeat(deal func()) {
	for range 5 {
		deal()
		s.wait(time.Second)
		s.mend()
	}
}

func (s *striker) wait(most time.Duration) { sleep(s.ctx, time.Duration(s.random.Int64N(int64(most)))) }

// linger lets a fault stand: mostly for a moment, and at times for longer than every timeout.
func (s *striker) linger() {
	if s.random.IntN(8) == 0 {
		s.wait(14 * time.Second)
	} else {
		s.wait(2 * time.Second)
	}
}

func (s *striker) site() string { return s.siteName(1 + s.random.IntN(2)) }

func (s *striker) node(name string) dev.Node {
	return s.nodes[slices.IndexFunc(s.nodes, func(n dev.Node) bool { return n.Name == name })]
}

// members returns a cell's nodes at one site, or with everyCell all that site's.
func (s *striker) members(site string, cell int) (names []string) {
	for _, node := range s.nodes {
		if node.Site == site && (node.Cell == cell || cell == everyCell) {
			names = append(names, node.Name)
		}
	}
	return names
}

func (s *striker) catalogCell() int {
	cells := s.dev.Secrets.Map.OpenCells()
	return int(cells[s.random.IntN(len(cells))])
}

// cell picks a catalog cell at least half the time.
func (s *striker) cell() int {
	if s.random.IntN(2) == 0 {
		return s.catalogCell()
	}
	return s.nodes[s.random.IntN(len(s.nodes))].Cell
}

// ofCell picks some nodes of one cell at one site.
func (s *striker) ofCell(count int) []string {
	names := s.members(s.site(), s.cell())
	s.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names[:min(count, len(names))]
}

// entryNodes picks a catalog cell, and at each site its second node or, now and then, the third.
// On one host small backups meet at the second, and at the third for a while after that has failed.
func (s *striker) entryNodes() (names []string) {
	cell := s.catalogCell()
	for _, site := range []string{s.siteName(1), s.siteName(2)} {
		names = append(names, s.members(site, cell)[1+s.random.IntN(4)/3])
	}
	return names
}

// wholeCell picks a cell that is to lose its log.
func (s *striker) wholeCell() []string {
	names := s.lose(1+s.random.IntN(2), s.cell())
	s.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

// lose notes that a cell is to lose its log, and returns its nodes.
func (s *striker) lose(site, cell int) []string {
	s.event.LosesLog, s.event.Site, s.event.Cell = true, site, cell
	return s.members(s.siteName(site), cell)
}

// leader picks a cell's leader, or any node if none is known.
func (s *striker) leader() string {
	pick, leaders := s.random.Uint64(), s.ofCell(1)
	ctx, cancel := context.WithTimeout(s.ctx, 2*time.Second)
	defer cancel()
	if status, err := s.admin.Status(ctx); err == nil {
		if found := slices.Concat(status.Sites[0].Leaders, status.Sites[1].Leaders); len(found) > 0 {
			leaders = found
		}
	}
	return leaders[pick%uint64(len(leaders))]
}

func (s *striker) kill(targets ...string) {
	for _, target := range targets {
		s.blow("kill", target, s.dev.Kill)
		s.undo = append(s.undo, func() { s.blow("start", target, s.dev.Start) })
	}
}

func (s *striker) pause(targets ...string) {
	for _, target := range targets {
		s.blow("pause", target, s.dev.Pause)
		s.undo = append(s.undo, func() { s.blow("resume", target, s.dev.Resume) })
	}
}

// stutter keeps a node alive but slow, for long enough that its cell may demote it.
func (s *striker) stutter(target string) {
	for range 12 {
		s.blow("pause", target, s.dev.Pause)
		sleep(s.ctx, 250*time.Millisecond)
		s.blow("resume", target, s.dev.Resume)
		s.wait(40 * time.Millisecond)
	}
}

func (s *striker) cut(oneWay bool) {
	if oneWay {
		s.blow("cut from", s.site(), s.dev.CutFrom)
	} else {
		s.blow("cut", "", func(ctx context.Context, _ string) error { return s.dev.Cut(ctx) })
	}
	s.undo = append(s.undo, func() { s.blow("heal", "", func(ctx context.Context, _ string) error { return s.dev.Heal(ctx) }) })
}

const tenYears = 3653 * 24 * time.Hour

func (s *striker) skew() {
	offsets := []time.Duration{10 * time.Second, 10 * time.Minute, 48 * time.Hour, tenYears, -10 * time.Minute, -tenYears}
	s.skewBy([]string{s.ofCell(1)[0], s.site(), dev.All}[s.random.IntN(3)], offsets[s.random.IntN(len(offsets))])
}

func (s *striker) skewBy(target string, offset time.Duration) {
	set := func(offset time.Duration) {
		s.blow(fmt.Sprint("skew by ", offset), target, func(ctx context.Context, target string) error { return s.dev.Skew(ctx, target, offset) })
	}
	set(offset)
	s.undo = append(s.undo, func() { set(0) })
	s.linger()
}

// several piles up faults that lose no disk.
func (s *striker) several() {
	blows := []func(){
		func() { s.kill(s.ofCell(1 + s.random.IntN(5))...) },
		func() { s.pause(s.ofCell(1 + s.random.IntN(5))...) },
		func() { s.kill(s.leader()) },
		func() { s.pause(s.leader()) },
		func() { s.kill(s.site()) },
		func() { s.cut(s.random.IntN(2) == 0) },
		func() { s.kill(s.entryNodes()...) },
		s.skew,
	}
	for range 2 + s.random.IntN(3) {
		blows[s.random.IntN(len(blows))]()
		s.wait(time.Second)
	}
}
