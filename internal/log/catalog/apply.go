// Package catalog is the state machine that holds a cell's uploads, backups, locks and audit trail.
//
// An ID only moves forward, from upload to backup to tombstone, and a lock only
// grows. Any command may come again at any later time without undoing that. The
// package does no I/O: its readers also tell a driver what to send and log next.
package catalog

import (
	"encoding/binary"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// formatVersion is the first byte of a command, and of the cell's counters. Earlier versions have the same
// layout, but a release that writes one would pass over fields that later ones rely on.
const formatVersion = 5

// plainVersion is the last whose removals leave no row and no lapse. Replicas had applied different amounts of
// their log when they were upgraded, so its commands must go on writing just what they did.
const plainVersion = 3

// locksOnlyVersion is the last whose guard knows nothing of holds, and whose held-back keys cannot be repaired.
const locksOnlyVersion = 4

// Events of one byte tell the leader that it has work. An event of sixteen bytes
// is the ID of a backup of which a secret may have closed. For one of 21, see ObjectIn. A longer one is a new backup's ID
// and, big-endian, the one secret of it that stays open at this site, and the nodes that should hold its shards.
var (
	workEvent  = []byte{'w'}
	timerEvent = []byte{'t'}
)

// WakesLeader reports whether an event means work for the leader.
func WakesLeader(event []byte) bool { return len(event) <= 1 }

// NewBackupIn returns the ID of the backup that an event announces, if it does.
func NewBackupIn(event []byte) (id vault.BackupID, ok bool) {
	if len(event) < idSize+8 {
		return id, false
	}
	return vault.BackupID(event), true
}

// NamesHolder reports whether a new backup's event says that a node should hold a shard of its key.
func NamesHolder(event []byte, node uint32) bool {
	for holder := range slices.Chunk(event[idSize+8:], 4) {
		if binary.BigEndian.Uint32(holder) == node {
			return true
		}
	}
	return false
}

// StartsTimer reports whether an event means that a short countdown has begun, that an expiry is near, or that a backup has changed.
func StartsTimer(event []byte) bool { return len(event) == 1 && event[0] == timerEvent[0] }

// Encode returns the bytes to propose.
func (c *Command) Encode() []byte { return encodeAfter([]byte{formatVersion}, c) }

// BatchOf joins commands into one, whose result ParseResults reads.
func BatchOf(commands []*Command) *Command {
	return &Command{Op: &Command_Batch{Batch: &Batch{Commands: commands}}}
}

// ParseResults reads the result of a batch.
func ParseResults(raw []byte) ([]*Result, error) {
	var all Results
	if err := all.UnmarshalVTUnsafe(raw); err != nil {
		return nil, vault.Errorf(vault.Unknown, "read a batch's results: %w", err)
	}
	return all.Results, nil
}

// Err returns the error that the command gave, or nil.
func (r *Result) Err() error {
	if r.Kind == 0 {
		return nil
	}
	return vault.Errorf(vault.Kind(r.Kind), "%s", r.Error)
}

// machine runs one entry. It reads the cell's counters once and writes them once.
type machine struct {
	rsm.Writer
	at      *rsm.Entry
	meta    meta
	version byte // the command's, or plainVersion for an earlier one
	tallies []tallyChange
	scratch
}

// Apply implements rsm.Apply.
func Apply(store rsm.Writer, at *rsm.Entry, raw []byte) ([]byte, error) {
	if err := rsm.CheckFormat("a command of the catalog", raw, formatVersion); err != nil {
		return nil, err
	}
	var command Command
	if err := command.UnmarshalVTUnsafe(raw[1:]); err != nil {
		return nil, vault.Errorf(vault.Invalid, "malformed catalog command: %w", err)
	}
	if err := checkKnown(&command); err != nil {
		return nil, err
	}
	m := machines.Get().(*machine)
	m.Writer, m.at, m.used, m.version = store, at, 0, max(raw[0], plainVersion)
	before := readMeta(m)
	m.meta = before
	result, err := m.run(&command)
	m.writeTallies()
	if m.meta != before {
		m.Set(m.key(metaTable), m.meta.append(append(m.borrow(metaBytes)[:0], m.version)))
	}
	m.Writer, m.at, m.filing = nil, nil, Backup{}
	machines.Put(m)
	return result, err
}

// checkKnown comes before any part of a batch is applied.
func checkKnown(c *Command) error {
	for _, part := range c.GetBatch().GetCommands() {
		if err := checkKnown(part); err != nil {
			return err
		}
	}
	return rsm.CheckKnown("a command of the catalog", c)
}

func (m *machine) run(c *Command) ([]byte, error) {
	if c.Fence != nil && *c.Fence != Fence(m) {
		return nil, vault.Errorf(vault.Stale, "the command may be from before its sender's cell restarted")
	}
	if c.Heard != nil && GetAloneTotals(m).UncopiedHolds > 0 {
		return nil, vault.Errorf(vault.Stale, "the command's sender has yet to copy a hold that this site took alone")
	}
	switch op := c.Op.(type) {
	case *Command_MoveFence:
		m.moveFence(op.MoveFence)
		return nil, nil
	case *Command_Batch:
		return m.batch(op.Batch.GetCommands()), nil
	case *Command_Tally:
		m.tallyMore()
		return nil, nil
	case *Command_QueueSources:
		m.queueSources()
		return nil, nil
	case *Command_Dequeue:
		m.dequeue(op.Dequeue)
		return nil, nil
	case *Command_Tick:
		return nil, m.tick(op.Tick)
	case *Command_Epoch:
		m.logEpoch(op.Epoch, 0, false)
		return nil, nil
	case *Command_NextEpoch:
		m.logEpoch(op.NextEpoch, lingerEpochs, c.AgesParents)
		return nil, nil
	case *Command_Reserve:
		return nil, m.reserve(c.Id, op.Reserve)
	case *Command_Count:
		m.count(op.Count)
		return nil, nil
	case *Command_Measured:
		m.measured(op.Measured)
		return nil, nil
	case *Command_BucketChanged:
		return nil, m.moveBucketFence(op.BucketChanged)
	case *Command_RoundEnded:
		return nil, m.endRound(op.RoundEnded)
	case *Command_CutOff:
		m.cutOff(op.CutOff)
		m.noteCaughtUp() // only a cell that has compared itself with its twin logs a cut-off
		return nil, nil
	case *Command_Release:
		m.release(op.Release)
		return nil, nil
	case *Command_Note:
		return nil, m.note(op.Note)
	case *Command_Mirror:
		return m.mirror(op.Mirror)
	case *Command_SourceHolds:
		m.setSourceHolds(op.SourceHolds)
		return nil, nil
	case *Command_HoldAlone:
		return nil, m.holdAlone(c.Ticket, op.HoldAlone)
	case *Command_MergeHolds:
		return m.mergeHolds(op.MergeHolds)
	case *Command_RecoverTrail:
		m.takeCopy(op.RecoverTrail)
		return nil, nil
	case *Command_TrailCopied:
		m.noteCopied(op.TrailCopied)
		return nil, nil
	}
	id, err := vault.ID16[vault.BackupID](c.Id)
	if err != nil {
		return nil, err
	}
	switch op := c.Op.(type) {
	case *Command_Stage:
		return nil, m.stage(id, op.Stage)
	case *Command_Checkpoint:
		return m.checkpoint(id, op.Checkpoint)
	case *Command_OpenGroup:
		return m.openGroup(id, op.OpenGroup)
	case *Command_Shredded:
		m.shredded(id)
		return nil, nil
	case *Command_Adopt:
		return nil, m.adopt(id, op.Adopt)
	case *Command_AdoptPart:
		return nil, m.adoptPart(id, op.AdoptPart)
	case *Command_Revise:
		return nil, m.revise(id, op.Revise)
	case *Command_Refile:
		m.refileRoot(id, op.Refile)
		return nil, nil
	case *Command_Identify:
		return nil, m.identify(id, op.Identify)
	}
	if id.Home() == m.at.Site {
		return m.runAtHome(id, c)
	}
	return m.runAtTwin(id, c)
}

func (m *machine) runAtHome(id vault.BackupID, c *Command) ([]byte, error) {
	switch op := c.Op.(type) {
	case *Command_Begin:
		return m.begin(id, op.Begin)
	case *Command_Touch:
		return nil, m.touch(id, op.Touch)
	case *Command_Abort:
		return nil, m.abort(id, op.Abort.GetSilence())
	case *Command_Commit:
		return nil, m.commitUnderTicket(id, op.Commit)
	case *Command_CommitGroup:
		return m.commitGroup(id, op.CommitGroup)
	case *Command_GoAlone:
		return m.goAlone(id)
	case *Command_Park:
		return nil, m.park(id, op.Park)
	case *Command_Unpark:
		return nil, m.unpark(id, op.Unpark)
	case *Command_AwaitOfficer:
		m.awaitOfficer(id, op.AwaitOfficer)
		return nil, nil
	case *Command_DropParked:
		m.dropParked(id, op.DropParked.GetAborted())
		return nil, nil
	case *Command_Intend:
		return nil, m.intendUnder(c.Ticket, id, op.Intend)
	case *Command_Refuse:
		return nil, m.refuseEvenAbsent(id, op.Refuse)
	case *Command_Settle:
		m.settle(id, op.Settle)
		return nil, nil
	case *Command_Finish:
		m.finish(id)
		return nil, nil
	}
	return nil, vault.Errorf(vault.Invalid, "the home of backup %s does not take %T", id, c.Op)
}

func (m *machine) runAtTwin(id vault.BackupID, c *Command) ([]byte, error) {
	switch op := c.Op.(type) {
	case *Command_Join:
		return m.join(id, op.Join)
	case *Command_Expect:
		return m.expect(id, op.Expect)
	case *Command_ReserveName:
		return m.reserveName(id, op.ReserveName)
	case *Command_Decide:
		decision, err := m.decide(id, op.Decide)
		if err != nil || m.at.Unheard {
			return nil, err
		}
		decision.MayLack = decision.Refusal == nil && op.Decide.mayLack(m)
		return encode(decision), nil
	}
	return nil, vault.Errorf(vault.Invalid, "the twin of backup %s does not take %T", id, c.Op)
}

func (m *machine) batch(commands []*Command) []byte {
	var results []*Result
	for _, command := range commands {
		m.used = 0
		switch value, err := m.run(command); {
		case m.at.Unheard:
		case err != nil:
			results = append(results, &Result{Kind: uint32(vault.KindOf(err)), Error: err.Error()})
		default:
			results = append(results, &Result{Value: value})
		}
	}
	return encode(&Results{Results: results})
}

func malformed(what string) error { return vault.Errorf(vault.Invalid, "malformed %s command", what) }

// NoSuchBackup is the error for an ID that never was a backup, was erased or has expired.
func NoSuchBackup(id vault.BackupID) error {
	return vault.Errorf(vault.NotFound, "no such backup: %s", id)
}

// NoSuchUpload is the error for an upload that is not open.
func NoSuchUpload(id vault.BackupID) error {
	return vault.Errorf(vault.NotFound, "upload %s has ended or timed out", id)
}
