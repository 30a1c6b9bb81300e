package sim

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/cleanup"
)

const nodesPerCell = 3

var machines = map[rsm.Machine]rsm.Apply{rsm.Catalog: catalog.Apply, rsm.Packdir: packdir.Apply, rsm.Cleanup: cleanup.Apply}

// cell is a log that gives what rsm.Log promises and no more: a command applies any
// number of times, however late, and replicas lag.
type cell struct {
	world  *world
	site   vault.Site
	id     vault.CellID
	nodes  []*node
	leader *node
	term   uint64
	store  rsm.Mem
	newest version
	past   []rsm.Reader // only in harsh runs
}

// version is a cell's state after some entry. It never changes.
type version struct {
	index uint64
	state rsm.Reader
}

type node struct {
	cell *cell
	version
	lagsUntil time.Duration
	offset    time.Duration // of its wall clock

	down     bool
	life     int
	tenure   *tenure // nil unless it believes that it leads
	sessions map[vault.BackupID]session

	waiting   []waiter    // for the next group
	twinEpoch vault.Cycle // as of the last
}

func (w *world) newCell(s vault.Site, id vault.CellID) *cell {
	c := &cell{world: w, site: s, id: id, newest: version{state: new(rsm.Mem)}}
	for range nodesPerCell {
		c.nodes = append(c.nodes, &node{cell: c, version: c.newest, sessions: map[vault.BackupID]session{}})
	}
	c.leader = c.nodes[0]
	c.elect(0)
	return c
}

func (c *cell) String() string { return fmt.Sprintf("cell %d at site %d", c.id, c.site) }

func (c *cell) twin() *cell { return c.world.cells[c.site.Other()][c.id] }

// anyNode prefers one that is up, as callers learn to.
func (c *cell) anyNode() *node {
	if n := pick(c.world, c.nodes...); !n.down {
		return n
	}
	return pick(c.world, c.nodes...)
}

func (c *cell) hasQuorum() bool {
	return len(slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.down })) > nodesPerCell/2
}

// elect begins a term. The old leader goes on for a while, not knowing.
func (c *cell) elect(unaware time.Duration) {
	if !c.hasQuorum() {
		return
	}
	if old, was := c.leader, c.leader.tenure; was != nil {
		c.world.after(unaware, func() {
			if old.tenure == was {
				old.tenure = nil
			}
		})
	}
	for c.leader = c.anyNode(); c.leader.down; {
		c.leader = c.anyNode()
	}
	c.term++
	c.leader.catchUp(c.newest)
	c.world.lead(c.leader)
}

func (n *node) catchUp(to version) {
	if to.index > n.index {
		n.version = to
	}
}

func (n *node) id() vault.NodeID { return vault.NodeID(slices.Index(n.cell.nodes, n)) }

func (n *node) clock() int64 { return n.cell.world.date() + n.offset.Milliseconds() }

// recorder notes the keys that a command changes.
type recorder struct {
	*rsm.Mem
	written []byte
}

func (r *recorder) Set(key, value []byte) {
	r.written = append(r.written, key...)
	r.Mem.Set(key, value)
}

func (r *recorder) Delete(key []byte) {
	r.written = append(r.written, key...)
	r.Mem.Delete(key)
}

func (c *cell) apply(machine rsm.Machine, command []byte) ([]byte, error) {
	w, store := c.world, &recorder{Mem: &c.store}
	c.newest.index++
	entry := &rsm.Entry{Index: c.newest.index, Term: c.term, Site: c.site, Cell: c.id, Emit: func([]byte) {}}
	result, err := machines[machine](store, entry, slices.Clone(command))
	w.Counts["commands"]++
	w.Digest = crc32.Update(w.Digest, crc32.IEEETable, append(binary.AppendVarint([]byte{byte(c.site), byte(c.id)}, int64(w.now)), command...))
	if w.Trace != nil {
		w.trace("%v logs %s: %v", c, describe(machine, command), err)
	}
	if len(store.written) == 0 {
		return result, err
	}
	if err != nil {
		w.fail(RefusalsStand, "%v changed its state for a command that it refused: %v", c, err)
	}
	before := c.newest.state
	c.newest.state = c.store.Clone()
	if w.Harsh {
		c.past = append(c.past, before)
	}
	applied := c.newest
	for _, n := range c.nodes {
		w.after(max(w.delay(), n.lagsUntil-w.now), func() { n.catchUp(applied) })
	}
	w.checkStep(c, before, store.written)
	return result, err
}

func describe(machine rsm.Machine, command []byte) string {
	message := map[rsm.Machine]interface {
		UnmarshalVT([]byte) error
		String() string
	}{rsm.Catalog: new(catalog.Command), rsm.Packdir: new(packdir.Command), rsm.Cleanup: new(cleanup.Record)}[machine]
	must(0, message.UnmarshalVT(command[1:]))
	return message.String()
}

// atLog runs do at the cell's log, and returns once this node has applied as much.
func (t *task) atLog(do func() ([]byte, error)) ([]byte, error) {
	n := t.node
	return await(t, func(answer func([]byte, error)) {
		t.send(n, nil, func() {
			if !n.cell.hasQuorum() || t.shutOutOf(n) {
				return
			}
			result, err := do()
			applied := n.cell.newest
			t.after(t.delay(), func() {
				n.catchUp(applied)
				answer(result, err)
			})
		})
	})
}

func (t *task) proposeRaw(machine rsm.Machine, command []byte) ([]byte, error) {
	return t.atLog(func() ([]byte, error) { return t.node.cell.apply(machine, command) })
}

// propose logs catalog commands in order, and returns the last one's result or the first error.
func (t *task) propose(commands ...*catalog.Command) (result []byte, err error) {
	for _, command := range commands {
		if result, err = t.proposeRaw(rsm.Catalog, command.Encode()); err != nil {
			break
		}
	}
	return result, err
}

func (t *task) proposePacks(command *packdir.Command) (*packdir.Result, error) {
	raw, err := t.proposeRaw(rsm.Packdir, command.Encode())
	result := new(packdir.Result)
	must(0, result.UnmarshalVT(raw))
	return result, err
}

func (t *task) barrier() error {
	_, err := t.atLog(func() ([]byte, error) { return nil, nil })
	return err
}

// view is this node's state, which may be stale.
func (t *task) view() rsm.Reader { return t.node.state }

// find reads a record, and makes sure that one which seems absent is.
func find[T any](t *task, id vault.BackupID, get func(rsm.Reader, vault.BackupID) *T) (*T, error) {
	if found := get(t.view(), id); found != nil {
		return found, nil
	}
	if err := t.barrier(); err != nil {
		return nil, err
	}
	if found := get(t.view(), id); found != nil {
		return found, nil
	}
	return nil, catalog.NoSuchBackup(id)
}
