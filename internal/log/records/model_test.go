package records

import (
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/audit"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

var seeds = flag.Uint64("seeds", 300, "how many seeds the model plays")

// atCell0 is a kind that nodes do not keep.
const atCell0 record.Kind = 200

// cell is one site's cell 0.
type cell struct {
	*rsm.Mem
	site   vault.Site
	life   int
	open   bool // it has compared itself with its twin in this life
	images []*rsm.Mem
}

func (c *cell) run(apply rsm.Apply, command []byte) ([]byte, error) {
	return apply(c.Mem, &rsm.Entry{Term: 1, Site: c.site, Emit: func([]byte) {}}, command)
}

func (c *cell) log(command *Command) ([]byte, error) { return c.run(Apply, command.Encode()) }

// slot is a record's place.
type slot struct {
	kind record.Kind
	key  string
}

// try is one change. Its name is also the value that it writes, and the action of its audit entry.
type try struct {
	name     uint64
	slots    []slot
	adds     bool
	replaced map[slot][]uint64 // the values that its edit saw
	life     int               // of the log that was given it
	began    int
	acked    int  // the step at which its caller heard that it was made, or 0
	refused  bool // its caller heard, in the same life, that it was not
	decided  bool
}

// world is two cells, some nodes' copies, and the messages between them, which are lost, delayed and repeated.
type world struct {
	*testing.T
	*rand.Rand
	cells    [vault.Sites]*cell
	replicas [3]*rsm.Mem
	sent     map[int][]func() // by the step at which they arrive
	now      int
	calm     bool
	fence    uint64 // the twin's, as the home last heard
	tries    map[uint64]*try
	// disturbed are the records with an intent open across a restart of the home. Only there may a replaced value return.
	disturbed map[slot]bool
	seen      map[string]int
}

func newWorld(t *testing.T, seed uint64, seen map[string]int) *world {
	w := &world{
		T: t, Rand: rand.New(rand.NewPCG(seed, 22)), sent: map[int][]func(){}, tries: map[uint64]*try{},
		disturbed: map[slot]bool{}, seen: seen,
	}
	for at := range w.cells {
		w.cells[at] = &cell{Mem: new(rsm.Mem), site: vault.Site(at), open: true}
		w.must(w.cells[at].run(requests.Apply, requests.ToVoid(w.Uint64())))
	}
	for i := range w.replicas {
		w.replicas[i] = new(rsm.Mem)
	}
	return w
}

func (w *world) must(result []byte, err error) []byte {
	w.Helper()
	require.NoError(w, err)
	return result
}

// send has a message arrive any number of times, at any later time.
func (w *world) send(arrive func()) {
	if w.calm {
		arrive()
		return
	}
	for range []int{0, 1, 1, 1, 1, 1, 1, 2}[w.IntN(8)] {
		due := w.now + 1 + w.IntN([]int{2, 2, 2, 4, 10, 200}[w.IntN(6)])
		w.sent[due] = append(w.sent[due], arrive)
	}
}

// reply is send to a caller, which ends with its cell's life.
func (w *world) reply(to *cell, life int, arrive func()) {
	w.send(func() {
		if to.life == life {
			arrive()
		}
	})
}

func pageFrom(r rsm.Reader, wanted func(record.Kind) bool, since *record.Vector) *Page {
	changed, _ := Changes(r, wanted, since, nil)
	return &Page{Delta: &record.Delta{Records: changed, Since: since, UpTo: VectorOf(r).Only(wanted)}, Owed: OwedToHome(r)}
}

func merging(page *Page) *Command { return &Command{Op: &Command_Merge{Merge: page}} }

// pull copies the other site's records, and has the home learn the twin's fence.
func (w *world) pull(to *cell) {
	from, since, life := w.cells[to.site.Other()], VectorOf(to), to.life
	w.send(func() {
		if !to.open || !from.open {
			return
		}
		page, fence := pageFrom(from, record.AnyKind, since), catalog.Fence(from)
		w.reply(to, life, func() {
			w.must(to.log(merging(page)))
			if to.site == Home {
				w.fence = fence
			}
		})
	})
}

// gossip exchanges records between a log and a node's copy.
func (w *world) gossip(c *cell, replica *rsm.Mem) {
	Merge(replica, pageFrom(c, record.Kind.OnNodes, VectorOf(replica)).Delta)
	w.must(c.log(merging(pageFrom(replica, record.AnyKind, VectorOf(c)))))
}

// copyTrail gives a cell what the other has of one site's audit trail.
func (w *world) copyTrail(to *cell, origin vault.Site) {
	if command, entries := catalog.ToRecoverTrail(w.cells[to.site.Other()], origin, to.site, 0); entries > 0 {
		w.must(to.run(catalog.Apply, command.Encode()))
	}
}

func valuesOf(r *record.Record) (names []uint64) {
	for _, value := range r.Values() {
		if len(value) > 0 {
			names = append(names, binary.BigEndian.Uint64(value))
		}
	}
	return names
}

// ask builds a change from one cell's state, and sends it to the cell that judges it.
func (w *world) ask(adds bool) {
	reader := w.cells[w.IntN(vault.Sites)]
	judge := w.cells[Home]
	if adds {
		judge = reader
	} else if !reader.open {
		return
	}
	t := &try{name: w.Uint64() | 1, adds: adds, replaced: map[slot][]uint64{}, life: judge.life, began: w.now}
	value, tx := binary.BigEndian.AppendUint64(nil, t.name), Begin(reader)
	for range 1 + w.IntN(2) {
		s := slot{[]record.Kind{record.Quota, atCell0}[w.IntN(2)], fmt.Sprint(w.IntN(3))}
		if adds {
			s.kind = record.Quota
		}
		t.slots, t.replaced[s] = append(t.slots, s), valuesOf(tx.Get(s.kind, []byte(s.key)))
		tx.Put(s.kind, []byte(s.key), value)
	}
	change := tx.Change()
	ticket := &api.Ticket{Request: slices.Concat(value, value), Token: requests.Token(judge), Issued: catalog.Now(judge).RunTime}
	change.Name, change.Request = t.name, &requests.Request{Ticket: ticket, Events: []*audit.Event{{Action: fmt.Sprint(t.name)}}}
	w.tries[t.name] = t
	w.send(func() {
		if adds {
			w.add(judge, t, change)
		} else if judge.open {
			w.refusable(judge.log(&Command{Op: &Command_Intend{Intend: change}}))
			w.drive()
		}
	})
}

func (w *world) refusable(_ []byte, err error) {
	if kind := vault.KindOf(err); err != nil && kind != vault.Stale && kind != vault.Failed {
		require.NoError(w, err)
	}
}

func (w *world) add(at *cell, t *try, change *Change) {
	w.refusable(at.log(&Command{Op: &Command_Add{Add: change}}))
	if t.acked == 0 && t.life == at.life && OutcomeOf(at, t.name) == Outcome_MADE {
		w.gossip(at, w.replicas[w.IntN(len(w.replicas))]) // it is acknowledged once nodes have it
		t.acked, t.decided = w.now, true
		w.seen["added"]++
	}
}

// drive takes one step for the open intent.
func (w *world) drive() {
	home, twin := w.cells[Home], w.cells[Twin]
	step, life := Next(home, w.fence), home.life
	if step == nil || !home.open {
		return
	}
	if step.Cancel != nil {
		w.must(home.log(step.Cancel))
		return
	}
	t := w.tries[step.Decide.GetDecide().Intent.Name]
	w.send(func() {
		if !twin.open {
			return
		}
		result := w.must(twin.log(step.Decide))
		t.decided = t.decided || Outcome(result[0]) == Outcome_MADE
		w.reply(home, life, func() { w.settle(t, step.Settle(result)) })
	})
}

func (w *world) settle(t *try, command *Command) {
	home := w.cells[Home]
	if command == nil {
		w.pull(w.cells[Twin])
		w.pull(home)
		return
	}
	w.must(home.log(command))
	switch outcome := OutcomeOf(home, t.name); {
	case t.life != home.life || t.acked > 0 || t.refused: // nobody waits
	case outcome == Outcome_MADE:
		t.acked = w.now
		w.seen["made"]++
	case outcome == Outcome_NOT_MADE:
		t.refused = true
		w.seen["cancelled"]++
		if t.decided {
			w.seen["cancelled after a decision that the twin lost"]++
		}
	}
}

func (w *world) noteDisturbed() {
	for _, written := range OpenIntent(w.cells[Home]).GetCommit().GetRecords() {
		w.disturbed[slot{record.Kind(written.Kind), string(written.Key)}] = true
	}
}

// restart may put any disks back that the site has ever had, or empty ones, while the other site is current.
func (w *world) restart(c *cell) {
	if c.site == Home {
		w.noteDisturbed()
		defer w.noteDisturbed()
	}
	c.images = append(c.images, c.Clone())
	if w.cells[c.site.Other()].open && w.IntN(4) > 0 {
		c.Mem = append(c.images, new(rsm.Mem))[w.IntN(len(c.images)+1)].Clone()
		w.seen["old disks"]++
	}
	c.life, c.open = c.life+1, false
	w.must(c.run(requests.Apply, requests.ToVoid(w.Uint64())))
}

// compare is what package rebuild does before a cell opens.
func (w *world) compare(c *cell) {
	twin := w.cells[c.site.Other()]
	w.must(twin.run(catalog.Apply, catalog.ToMoveFence(w.Uint64()).Encode()))
	w.copyTrail(c, Home)
	w.copyTrail(c, Twin)
	w.must(c.log(merging(pageFrom(twin, record.AnyKind, VectorOf(c)))))
	w.must(c.run(catalog.Apply, catalog.ToMoveFence(w.Uint64()).Encode()))
	c.open = true
}

func (w *world) step() {
	w.now++
	for _, arrive := range w.sent[w.now] {
		arrive()
	}
	delete(w.sent, w.now)
	c := w.cells[w.IntN(vault.Sites)]
	switch roll := w.IntN(200); {
	case w.calm:
	case roll < 24:
		w.ask(false)
	case roll < 27:
		w.ask(true)
	case roll < 80:
		w.drive()
	case roll < 100:
		w.pull(c)
	case roll < 103:
		w.gossip(c, w.replicas[w.IntN(len(w.replicas))])
	case roll < 107 && c.open && w.cells[c.site.Other()].open:
		w.copyTrail(c, c.site.Other())
	case roll < 112:
		tick := &catalog.Tick{Term: 1, After: catalog.Now(c).Ticks, Elapsed: int64(time.Minute)}
		w.must(c.run(catalog.Apply, (&catalog.Command{Op: &catalog.Command_Tick{Tick: tick}}).Encode()))
	case roll < 116:
		c.images = append(c.images, c.Clone())
	case roll < 120 && (c.site == Twin || w.IntN(4) == 0):
		w.restart(c)
	case roll >= 160 && !c.open:
		w.compare(c)
	}
}

// heal lets every message arrive, and then has all the copies meet.
func (w *world) heal() {
	for w.calm = true; len(w.sent) > 0; {
		w.step()
	}
	for _, c := range w.cells {
		if !c.open {
			w.compare(c)
		}
	}
	for range 6 {
		for _, c := range w.cells {
			for _, replica := range w.replicas {
				w.gossip(c, replica)
			}
			w.pull(c)
		}
		w.drive()
	}
	require.Nil(w, OpenIntent(w.cells[Home]), "an intent is never settled")
}

// ancestors returns the values that a try has replaced in a record, and those that they had.
func (w *world) ancestors(t *try, s slot, all map[uint64]bool) map[uint64]bool {
	for _, name := range t.replaced[s] {
		if !t.adds && !all[name] {
			all[name] = true
			w.ancestors(w.tries[name], s, all)
		}
	}
	return all
}

func (w *world) checkRecord(s slot) {
	final := Get(w.cells[Home], s.kind, []byte(s.key))
	require.Equal(w, encode(final), encode(Get(w.cells[Twin], s.kind, []byte(s.key))), "the sites differ on %v", s)
	for _, replica := range w.replicas {
		if kept := Get(replica, s.kind, []byte(s.key)); s.kind.OnNodes() {
			require.Equal(w, encode(final), encode(kept), "a node differs on %v", s)
		} else {
			require.Nil(w, kept)
		}
	}
	standing, accounted := valuesOf(final), map[uint64]bool{}
	for _, name := range standing {
		accounted[name] = true
		w.ancestors(w.tries[name], s, accounted)
		require.True(w, w.tries[name].decided, "%v has a value that nobody decided", s)
		require.False(w, w.tries[name].refused, "%v has a value that was refused", s)
	}
	for _, t := range w.tries {
		if t.acked == 0 || !slices.Contains(t.slots, s) {
			continue
		}
		require.True(w, accounted[t.name], "%v has lost an acknowledged value", s)
		if t.adds || w.disturbed[s] {
			continue
		}
		w.seen["strictly checked"]++
		replaced := w.ancestors(t, s, map[uint64]bool{})
		for _, other := range w.tries {
			stands := slices.Contains(standing, other.name)
			require.False(w, stands && replaced[other.name], "%v has a value again that was replaced", s)
			if !other.adds && other.acked > 0 && other.acked < t.acked && slices.Contains(other.slots, s) {
				require.True(w, replaced[other.name], "two changes to %v both won their compare-and-set", s)
			}
		}
	}
}

func (w *world) checkTrail() {
	entries := map[string]int{}
	for entry := range catalog.Trail(w.cells[Home], Home, 0) {
		event := new(audit.Event)
		require.NoError(w, event.UnmarshalVT(entry))
		entries[event.Action]++
	}
	for _, t := range w.tries {
		count := entries[fmt.Sprint(t.name)]
		require.False(w, count > 0 && !t.decided, "the trail has a change that was never made")
		require.False(w, count == 0 && t.acked > 0 && !t.adds, "the trail lacks an acknowledged change")
		require.LessOrEqual(w, count, 1, "the trail has a change twice")
	}
}

// seedsToPlay starts with those that have found a bug.
func seedsToPlay() []uint64 {
	all := []uint64{1064, 1553, 3298, 5390}
	for seed := range *seeds {
		all = append(all, seed)
	}
	return all
}

func TestR23_TwoSitesKeepEveryAcknowledgedChangeThroughLostMessagesAndOldDisks(t *testing.T) {
	seen := map[string]int{}
	for _, seed := range seedsToPlay() {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWorld(t, seed, seen)
			for range 1500 {
				w.step()
			}
			w.heal()
			for key := range 3 {
				w.checkRecord(slot{record.Quota, fmt.Sprint(key)})
				w.checkRecord(slot{atCell0, fmt.Sprint(key)})
			}
			w.checkTrail()
		})
	}
	for _, what := range slices.Sorted(maps.Keys(seen)) {
		t.Log(what, seen[what])
	}
	if *seeds >= 300 && seen["made"] > 300 { // unless one seed was chosen
		for _, what := range []string{"added", "cancelled after a decision that the twin lost", "old disks", "strictly checked"} {
			require.Positive(t, seen[what], what)
		}
	}
}
