// Package cell replicates one cell's log over its nodes with Raft, and applies it.
//
// A command is applied only once a majority of the voters hold it durably, and every
// replica applies the same commands in the same order. That holds within one life of the
// cell, whatever happens to disks, since only voters that are sure of their promises count.
// When too few are left a new life begins, which may have lost commands (R16).
package cell

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

var (
	exchangeMethod = wire.NewMethod[Envelope, Envelope]("cell.Exchange", vault.RoleNode, wire.AnyStage|wire.Prompt)
	pollMethod     = wire.NewMethod[Standing, Standing]("cell.Poll", vault.RoleNode, wire.AnyStage)
	snapshotMethod = wire.NewMethod[Piece, Receipt]("cell.Snapshot", vault.RoleNode, wire.AnyStage)
	lendMethod     = wire.NewMethod[Piece, Receipt]("cell.Lend", vault.RoleNode, wire.AnyStage)

	errStopped = vault.Errorf(vault.Unavailable, "this node's replica of the cell's log is not running")

	// ErrLifeOver means that the life which the replica took part in has ended. Nothing is broken:
	// close it, drop all that was learned from it, and open it again.
	ErrLifeOver = errors.New("the cell is starting anew")
)

// Config is what a replica needs.
type Config struct {
	Peers    site.Peers
	Server   wire.Registrar
	FS       vfs.FS
	Dir      string
	Logger   *slog.Logger
	Machines map[rsm.Machine]rsm.Apply
	// Uses says how the machines read their tables.
	Uses []rsm.Use
	// Fingerprint, if set, reads a few keys that tell one history of the state from another.
	Fingerprint func(rsm.Reader) uint64

	// WatchDisk, if set, is called as a write to the log begins, and its result when that ends.
	WatchDisk func() (done func())
	// Stolen, if set, returns what Envelope.stolen tells of this node. It must not block.
	Stolen func() uint32
	// MayAbandon, if set, returns nil if the cell's history could be had from elsewhere. It is asked before a
	// node drops what no confirmed life has made up for, and when the members can never have a leader again.
	MayAbandon func(ctx context.Context) error
	// OnFormerSeat, if set, is called before the node joins, if the cell has known it with another log.
	OnFormerSeat func()
	// ForceFromSurvivors is the operator's word that a bare majority of the voters may
	// start from the best of their logs, and that this node may drop its own for theirs.
	// If one of their disks was rolled back, acknowledged commands may be lost (R16).
	ForceFromSurvivors bool

	// Tests lower these, to reach flushes and snapshots soon.
	flushBytes, tailBytes int
	// Tests replace leapFrom, to write logs as 0.4.0 did.
	leap func(term uint64) uint64
}

// Cell is one node's replica. It implements rsm.Log.
type Cell struct {
	config Config
	self   *site.Node
	disk   *disk
	run    uint64 // random
	opened time.Time
	ctx    context.Context
	stop   context.CancelCauseFunc
	tasks  sync.WaitGroup

	commands *batch.Batcher[command, outcome]
	barriers *batch.Batcher[struct{}, struct{}]

	replica  *replica // set before started is closed
	started  chan struct{}
	caughtUp chan struct{}
	news     pace.Bell // a waiting poll should be repeated now
	leader   atomic.Pointer[leadership]
	advanced atomic.Pointer[chan struct{}] // closed when more has been applied
	needs    atomic.Int32                  // calls that wait for entries to be applied
	needed   pace.Bell                     // one has begun
	incoming incomingSnapshot
	lending  sync.RWMutex // held for reading while the state is sent to a node that has asked for it

	announced atomic.Uint64 // see Announced
	committed atomic.Uint64 // see Committed

	mu       sync.Mutex // guards what follows, and is taken after a replica's
	standing *Standing  // the answer to polls until the replica starts
	heard    map[vault.NodeID]poller
	waiting  string // why the replica has not started
	watchers map[rsm.Machine][]func([]byte)
	jobs     []func(context.Context, uint64)
	reign    *reign
}

var _ rsm.Log = (*Cell)(nil)

type leadership struct {
	node vault.NodeID
	term uint64
}

// reign is a term in which this node leads and has applied all earlier ones.
type reign struct {
	ctx  context.Context
	end  context.CancelFunc
	term uint64
}

// Open loads the replica and registers its calls. Files that it finds damaged are set
// aside, and the node then rejoins as a new one.
func Open(config Config) (*Cell, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.tailBytes = cmp.Or(config.tailBytes, defaultTailBytes)
	if config.leap == nil {
		config.leap = leapFrom
	}
	c := &Cell{
		config: config, self: config.Peers.Self(), waiting: "it is starting", run: rand.Uint64(), opened: time.Now(),
		started: make(chan struct{}), caughtUp: make(chan struct{}), news: pace.NewBell(), needed: pace.NewBell(),
		heard: map[vault.NodeID]poller{}, watchers: map[rsm.Machine][]func([]byte){},
	}
	var err error
	if c.disk, err = openDisk(config); err != nil {
		return nil, err
	}
	replayed := make(chan error, 1)
	go func() { replayed <- c.replay() }()
	select {
	case err = <-replayed:
	case <-c.disk.state.Failed(): // it may be stuck in the store
		return nil, c.disk.state.Err()
	}
	if err != nil {
		return nil, errors.Join(err, c.disk.close())
	}
	c.standing = c.disk.standing(c.disk.hard.term, c.disk.hard.commit)
	c.ctx, c.stop = context.WithCancelCause(context.Background())
	c.announced.Store(c.Applied())
	c.leader.Store(&leadership{})
	c.advanced.Store(new(make(chan struct{})))
	c.commands = batch.New(commandLimits, c.proposeBatch)
	c.barriers = batch.New(barrierLimits, c.barrierBatch)
	exchangeMethod.Handle(config.Server, c.serveExchange)
	pollMethod.Handle(config.Server, c.servePoll)
	snapshotMethod.Handle(config.Server, c.serveSnapshot)
	lendMethod.Handle(config.Server, c.serveLend)
	return c, nil
}

// Run takes part in the cell until ctx ends, and then returns nil. Any error but ErrLifeOver
// means that the node cannot use its disk. The process must then end, since reads may never
// return; started again, it rejoins.
func (c *Cell) Run(ctx context.Context) error {
	c.tasks.Go(func() {
		if err := c.join(); err != nil {
			c.stop(err)
		}
	})
	select {
	case <-ctx.Done():
		c.stop(errStopped)
	case <-c.ctx.Done():
	case <-c.disk.state.Failed():
	}
	finished := make(chan struct{})
	go func() { c.tasks.Wait(); close(finished) }()
	select {
	case <-finished:
	case <-c.disk.state.Failed(): // a task may be stuck in the store
		c.stop(c.disk.state.Err())
	}
	if err := context.Cause(c.ctx); !errors.Is(err, errStopped) {
		return err
	}
	return nil
}

// Close closes the files. Call it after Run has returned and all readers are done.
func (c *Cell) Close() error {
	c.stop(errStopped)
	if c.disk.state.Err() != nil {
		return nil
	}
	c.tasks.Wait()
	c.lending.Lock()
	defer c.lending.Unlock()
	c.incoming.mu.Lock() // waits out a piece; later ones see that the replica has stopped
	defer c.incoming.mu.Unlock()
	return c.disk.close()
}

// CaughtUp is closed once this node has applied all that the cell had committed when
// the node started, as far as its present life has that. Until then its state may be from any time in the past (R16).
func (c *Cell) CaughtUp() <-chan struct{} { return c.caughtUp }

// View implements rsm.Log. It neither waits for the log nor holds it up.
func (c *Cell) View(read func(rsm.Reader)) {
	version := c.disk.state.Acquire()
	defer version.Release()
	read(version)
}

// Snapshot implements rsm.Log.
func (c *Cell) Snapshot() (rsm.Reader, func()) {
	version := c.disk.state.Acquire()
	return version, sync.OnceFunc(version.Release)
}

// Applied implements rsm.Log.
func (c *Cell) Applied() uint64 { return c.disk.state.Point().Index }

// Committed returns the highest index that this node knows to be committed. It never waits.
func (c *Cell) Committed() uint64 { return c.committed.Load() }

// WaitApplied implements rsm.Log.
func (c *Cell) WaitApplied(ctx context.Context, index uint64) error {
	if c.Applied() >= index {
		return nil
	}
	c.askForHeld()
	return c.waitApplied(ctx, index)
}

// waitApplied waits for an entry that is on its way.
func (c *Cell) waitApplied(ctx context.Context, index uint64) error {
	defer c.need()()
	for stalled := time.Duration(0); ; {
		advanced := *c.advanced.Load()
		if c.Applied() >= index {
			return nil
		}
		select {
		case <-advanced:
			stalled = 0
		case <-time.After(site.ElectionPatience):
			stalled += site.ElectionPatience
			if leader, _ := c.Leader(); leader == 0 || stalled >= site.CallTimeout {
				return vault.Errorf(vault.Unavailable, "%s has had nothing from its cell's leader for %s", c.self.Name, stalled)
			}
		case <-c.ctx.Done():
			return errStopped
		case <-ctx.Done():
			return vault.Errorf(vault.Unavailable, "wait for entry %d of the cell's log: %w", index, context.Cause(ctx))
		}
	}
}

// Leader implements rsm.Log.
func (c *Cell) Leader() (vault.NodeID, uint64) {
	l := c.leader.Load()
	return l.node, l.term
}

// Voters implements rsm.Log.
func (c *Cell) Voters() (nodes []vault.NodeID) {
	for _, id := range charterOf(c.disk.state.Point()).GetRoster().GetVoters() {
		nodes = append(nodes, nodeOf(id))
	}
	return nodes
}

// Seated returns the voters and the learners. A node that has never run is neither.
func (c *Cell) Seated() (nodes []vault.NodeID) {
	for _, id := range charterOf(c.disk.state.Point()).GetRoster().all() {
		nodes = append(nodes, nodeOf(id))
	}
	return nodes
}

// Lead implements rsm.Log. Run waits for running jobs before it returns.
func (c *Cell) Lead(job func(ctx context.Context, term uint64)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.jobs = append(c.jobs, job)
	if r := c.reign; r != nil {
		c.tasks.Go(func() { job(r.ctx, r.term) })
	}
}

// setReign ends the running jobs, and starts them again unless term is zero.
func (c *Cell) setReign(term uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.reign != nil {
		c.reign.end()
	}
	if c.reign = nil; term == 0 {
		return
	}
	ctx, end := context.WithCancel(c.ctx)
	c.reign = &reign{ctx, end, term}
	for _, job := range c.jobs {
		c.tasks.Go(func() { job(ctx, term) })
	}
}

// Announced returns the index of the last entry whose events the watchers have had. It follows Applied closely.
func (c *Cell) Announced() uint64 { return c.announced.Load() }

// Watch implements rsm.Log.
func (c *Cell) Watch(machine rsm.Machine, see func(event []byte)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	watchers := map[rsm.Machine][]func([]byte){machine: {see}}
	for m, old := range c.watchers { // copied, so that the applier needs no lock while it calls them
		watchers[m] = append(old[:len(old):len(old)], watchers[m]...)
	}
	c.watchers = watchers
}

// admit refuses a caller that is not the node of this cell that it says it is.
func (c *Cell) admit(from *vault.Identity, raftID uint64) error {
	if from.Node != nodeOf(raftID) || c.member(from.Node) == nil {
		return vault.Errorf(vault.Denied, "node %d is not a member of cell %d here", from.Node, c.self.Cell)
	}
	return nil
}

func (c *Cell) member(id vault.NodeID) *site.Node {
	for _, node := range c.config.Peers.Members() {
		if node.NodeID() == id {
			return node
		}
	}
	return nil
}

// running returns the replica, or nil before it has started.
func (c *Cell) running() *replica {
	if isClosed(c.started) {
		return c.replica
	}
	return nil
}

func isClosed(ch <-chan struct{}) bool {
	select {
	case <-ch:
		return true
	default:
		return false
	}
}
