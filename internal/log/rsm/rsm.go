// Package rsm is the contract between a cell's replicated log and the state
// machines on it. Every node of a cell applies every command, in the same order,
// to one key-value store that the machines share.
package rsm

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Machine names a state machine. It is the first byte of each key that the
// machine writes, and is stored in the log, so no value may change.
type Machine byte

// The state machines. A machine may read another's keys through that one's package.
const (
	Members  Machine = 'm' // the log's own records
	Settings Machine = 's'
	Catalog  Machine = 'c'
	Packdir  Machine = 'p'
	Cleanup  Machine = 'g'
	Enrol    Machine = 'e'
	Cases    Machine = 'x'
	Rebuild  Machine = 'r'
	Rehearse Machine = 'h'
	Requests Machine = 'q'
	Escrow   Machine = 'd'
	Records  Machine = 'k'
	Approve  Machine = 'v'
	Check    Machine = 'j'
)

// MaxCommandBytes bounds a command.
const MaxCommandBytes = 1 << 20

// MaxCommand bounds a machine's commands. The cluster's map is logged whole, and must have room
// for its nodes, policies, quotas, holds and revocations when two histories that have met had all at their
// limits. It is deposited whole too, and a batch of credentials comes with its events.
// A decision on records carries both a change and its undo.
func (m Machine) MaxCommand() int {
	if m == Settings || m == Escrow {
		return 9 << 20
	}
	if m == Enrol || m == Records {
		return 6 << 20
	}
	return MaxCommandBytes
}

// Entry tells a machine where it is.
type Entry struct {
	Index uint64 // commands proposed together share one
	Term  uint64
	Site  vault.Site
	Cell  vault.CellID
	// Unheard says that nobody on this node waits for the result, so Apply may leave it out.
	Unheard bool
	// Emit hands a copy of an event to this node's watchers once the change can be seen.
	Emit func(event []byte)
}

// Apply runs one command. It is deterministic, reads no clock, and must give the
// right outcome if the same command comes again at any later time. It may keep
// slices of command. A refusal is an error, and changes nothing. See also ErrNewerFormat.
type Apply func(store Writer, at *Entry, command []byte) (result []byte, err error)

// Log is one node's replica of its cell's log.
type Log interface {
	// Propose logs a command from any node, batched with others, and returns what
	// Apply returned once this node has applied it. It retries through changes of
	// leader, so a command may apply more than once. Besides Apply's own errors it
	// gives Unavailable or Busy (never applied) and Unknown.
	Propose(ctx context.Context, machine Machine, command []byte) ([]byte, error)
	// View calls read on this node's applied state, which may be stale. It may
	// hold up the log, so read must be short, and must not call the Log.
	View(read func(Reader))
	// Snapshot freezes the applied state for long reads, until release.
	Snapshot() (state Reader, release func())
	// Barrier returns once this node has applied all that was committed before the
	// call, which makes the next View linearizable. Concurrent calls share the work.
	Barrier(ctx context.Context) error
	// Applied returns the index of the last entry that View reflects.
	Applied() uint64
	// Tip returns where this node's log ends.
	Tip() Tip
	// WaitApplied returns once Applied is at least index. It fails as Unavailable if that stands still for long.
	WaitApplied(ctx context.Context, index uint64) error
	// Leader returns who this node believes to lead, or 0, and the term.
	Leader() (vault.NodeID, uint64)
	// Voters returns the cell's voters as this node has applied them. Callers must not change it.
	Voters() []vault.NodeID
	// Lead runs job each time this node leads and has applied all earlier terms.
	// ctx ends with the leadership, but a deposed leader may not know it yet.
	Lead(job func(ctx context.Context, term uint64))
	// Watch passes on the machine's events, in order; see must not block. A nil
	// event means that some were missed, as when a snapshot replaces the state.
	Watch(machine Machine, see func(event []byte))
}
