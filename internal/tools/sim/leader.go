package sim

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/cleanup"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

// This file restates the order of steps in twin's and retention's tasks and in package cleanup.

const (
	maxIntents = 64
	// Jobs run at random gaps of up to these. The calm needs no haste.
	stormGap = time.Second
	calmGap  = 4 * time.Second
)

var errNotLeader = vault.Errorf(vault.Unavailable, "the node does not lead its cell")

// tenure is what a leader holds in memory for one term.
type tenure struct {
	term     uint64
	since    time.Duration
	measured time.Duration
	leases   map[vault.BackupID]time.Duration
	orphans  twin.Orphans

	unions cleanup.Unions
	marked vault.Cycle
	marks  *cleanup.Marks
}

func (w *world) lead(n *node) {
	l := &tenure{term: n.cell.term, since: w.now, measured: w.stopwatch(n), leases: map[vault.BackupID]time.Duration{}}
	n.tenure = l
	// A job that fails runs again, and reads where things stand.
	jobs := []func(*task){
		func(t *task) { t.tick(l) }, (*task).timeOutUploads, (*task).pursueIntents, (*task).expire, (*task).trim,
		func(t *task) { t.endOrphans(l) }, func(t *task) { _ = t.examineShards() },
	}
	if n.cell.id == 0 {
		jobs = append(jobs, func(t *task) { _ = t.runCycle() })
	}
	if w.chance(0.3) && w.stages[n.cell.site] != closed {
		w.spawn(n, func(t *task) { _ = t.compare() })
	}
	for _, job := range jobs {
		w.spawn(n, func(t *task) {
			for n.tenure == l {
				if t.stages[n.cell.site] != closed {
					job(t)
				}
				if t.now < stormFor {
					t.sleep(t.upTo(stormGap))
				} else {
					t.sleep(t.upTo(calmGap))
				}
			}
		})
	}
}

func (t *task) askLeader(serve func(*task, *tenure) error) error {
	return t.tell(t.node.cell.believedLeader(), func(t *task) error {
		if t.node.tenure == nil {
			return errNotLeader
		}
		return serve(t, t.node.tenure)
	})
}

// believedLeader is sometimes one that has been deposed.
func (c *cell) believedLeader() *node {
	if n := c.anyNode(); n.tenure != nil {
		return n
	}
	return c.leader
}

func (t *task) confirm(l *tenure) error {
	_, err := t.atLog(func() ([]byte, error) {
		if t.node.cell.term != l.term {
			return nil, errNotLeader
		}
		return nil, nil
	})
	return err
}

func (w *world) stopwatch(n *node) time.Duration {
	if w.Bug == WallClockTicks {
		return w.now + n.offset
	}
	return w.now
}

func (t *task) tick(l *tenure) {
	now := t.stopwatch(t.node)
	tick := &catalog.Tick{Term: l.term, After: catalog.Now(t.view()).Ticks, Elapsed: int64(now - l.measured), Date: t.readClocks().Reached}
	l.measured = now
	_, _ = t.propose(&catalog.Command{Op: &catalog.Command_Tick{Tick: tick}})
}

func (t *task) timeOutUploads() {
	if aborts, _ := catalog.Silent(t.view(), t.node.cell.site, uploadTimeout); len(aborts) > 0 {
		t.Counts["timeouts"] += len(aborts)
		_, _ = t.propose(catalog.BatchOf(aborts))
	}
}

func (t *task) endOrphans(l *tenure) {
	c := t.node.cell
	if ends, _ := l.orphans.Find(t.view(), c.site, dawn.Add(t.now), func(id vault.NodeID) bool { return !c.nodes[id].down }); len(ends) > 0 {
		t.Counts["groups: orphans ended"] += len(ends)
		_, _ = t.propose(catalog.BatchOf(ends))
	}
}

// pursueIntents gives drivers no grace, so it also cancels changes that are going well.
func (t *task) pursueIntents() {
	for _, o := range catalog.Intents(t.view(), maxIntents) {
		t.spawn(t.node, func(t *task) {
			if o.Intent.Decided {
				_ = t.finish(o.ID)
			} else {
				_ = t.decide(o.ID, o.Intent.Sequence, true)
			}
		})
	}
}

func (t *task) expire() {
	stamped := &catalog.Intent{Action: catalog.Action_EXPIRE}
	if left, some := catalog.NextDue(t.view()); !some || left > 0 || t.stamp(stamped) != nil {
		return
	}
	due, _ := catalog.Due(t.view(), slices.Min(stamped.Passed))
	for _, id := range due {
		if progress := catalog.Advance(t.view(), id, nil); progress.Step == catalog.StepIntend {
			in := stamped.CloneVT()
			in.Sequence = progress.Sequence
			_, _ = t.propose(&catalog.Command{Id: id[:], Op: &catalog.Command_Intend{Intend: in}})
			_ = t.decide(id, in.Sequence, false)
		}
	}
}

func (t *task) runCycle() error {
	cells := t.cells[t.node.cell.site]
	if last := cleanup.Newest(t.view()); last.Finished {
		if _, err := t.proposeRaw(rsm.Cleanup, (&cleanup.Record{Cycle: last.Cycle + 1, Cells: uint32(len(cells))}).Encode()); err != nil {
			return err
		}
	}
	record := cleanup.Newest(t.view())
	for _, i := range t.random.Perm(len(cells)) {
		if err := t.tell(cells[i].believedLeader(), func(t *task) error { return t.sweep(vault.Cycle(record.Cycle)) }); err != nil {
			return err
		}
	}
	t.Counts["cycles"]++
	_, err := t.proposeRaw(rsm.Cleanup, (&cleanup.Record{Cycle: record.Cycle, Cells: record.Cells, Finished: true}).Encode())
	return err
}

func (t *task) sweep(cycle vault.Cycle) error {
	own := t.node.cell
	request := &cleanup.MarksRequest{Cell: uint32(own.id)}
	marks := request.NewMarks()
	if packdir.Cycle(t.view()) >= cycle {
		return nil
	}
	for _, c := range t.cells[own.site] {
		all, err := call(t, c.believedLeader(), func(t *task) (*cleanup.Marks, error) { return t.mark(cycle) })
		if err != nil {
			return err
		}
		if err := request.Merge(marks, must(all.Read(request))); err != nil {
			return err
		}
	}
	for command := range packdir.Sweeps(t.view(), cycle, marks, t.node.clock()) {
		// Two commands, as for a large directory, so that other things can come between them.
		half := command.CloneVT()
		half.Sweep.Packs, half.Sweep.Last = half.Sweep.Packs[:len(half.Sweep.Packs)/2], false
		if command.Sweep.Packs = command.Sweep.Packs[len(half.Sweep.Packs):]; len(half.Sweep.Packs) > 0 {
			if _, err := t.proposePacks(half); err != nil {
				return err
			}
		}
		if _, err := t.proposePacks(command); err != nil {
			return err
		}
	}
	return nil
}

func (t *task) mark(cycle vault.Cycle) (*cleanup.Marks, error) {
	l := t.node.tenure
	if l == nil {
		return nil, errNotLeader
	}
	if l.marked >= cycle {
		return l.marks, nil
	}
	if _, err := t.proposeRaw(rsm.Catalog, catalog.EpochCommand(cycle-1)); err != nil {
		return nil, err
	}
	if catalog.Epoch(t.view()) < cycle-1 || len(catalog.UploadsBefore(t.view(), cycle-1)) > 0 {
		return nil, vault.Errorf(vault.Busy, "an upload holds an older epoch")
	}
	l.marks, l.marked = must(l.unions.Mark(context.Background(), t.view(), new(atomic.Uint64))), cycle
	return l.marks, nil
}

// trim takes reclaimed chunks off the disks.
func (t *task) trim() {
	trim := new(packdir.Trim)
	for p := range packdir.Dead(t.view()) {
		trim.Packs = append(trim.Packs, &packdir.Trimmed{Pack: p.Id, Slots: p.Reclaimed})
		for slot := range p.ReclaimedSlots().All() {
			if disks, ref := t.chunks[t.node.cell.site], (vault.Ref{Pack: p.PackID(), Slot: slot}); disks[ref].begun < p.Stripe.Begun {
				delete(disks, ref)
			}
		}
	}
	if len(trim.Packs) > 0 {
		_, _ = t.proposePacks(&packdir.Command{Trim: trim})
	}
}
