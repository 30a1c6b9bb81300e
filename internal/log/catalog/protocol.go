package catalog

import (
	"bytes"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// The functions here are the protocol between the sites. They read the home's state
// and say what to log next, and where; a driver only carries commands and results.

// ToDecide returns the commands that the twin must log, in order, to decide a backup's
// outstanding intent, or none if there is none. Settle takes the last one's result.
// With cancel set, any change but a commit or an abort is withdrawn (R5).
func ToDecide(r rsm.Reader, id vault.BackupID, sequence uint64, cancel bool) (commands []*Command) {
	id = DecidedAs(r, id)
	in := GetIntent(r, id)
	if in == nil || in.Decided || in.Sequence != sequence {
		return nil
	}
	decide := &Decide{Intent: in, Name: in.name(), Cancel: cancel, Members: membersToDecide(r, in, false), HomeLacks: !packdir.SiteWhole(r)}
	in.Members = nil
	if in.Parked {
		// No record would outrank a tombstone that the twin had logged on disks which it has lost, and may get back.
		decide.Cancel = false
	} else if in.undecidedChange() {
		b, _ := settledRecord(r, id)
		decide.Standing = changesOf(r, b)
	}
	if in.Action.removes() && heldAlone(r, changeable(r, id)) { // the twin may not have that hold yet (R26)
		decide.Cancel = true
	}
	if in.Action == Action_RELEASE && slices.ContainsFunc(GetHolds(r).lone[id], in.releases) { // it would end one that was placed since
		decide.Cancel = true
	}
	if in.Action == Action_COMMIT {
		b := liveBackup(r, id)
		decide.Backup = b.shared()
		commands, decide.Refs = Staged(id, 0, b.EncodedRefs(r))
		commands = b.joinedFirst(commands)
	}
	return append(commands, &Command{Id: id[:], Op: &Command_Decide{Decide: decide}})
}

// joinedFirst opens the upload ahead of any commands that stage parts under it, since a rebuilt twin would lack it.
// A twin that has decided already refuses the join. The batch hides that, so that the driver hears the decision again.
func (b *Backup) joinedFirst(stages []*Command) []*Command {
	if len(stages) == 0 {
		return nil
	}
	return slices.Insert(stages, 0, BatchOf([]*Command{ToJoin(&Upload{Id: b.Id, Source: b.Source})}))
}

// Settle returns the command that the home logs when the twin has given this result for ToDecide's last command.
func Settle(asked *Command, result []byte) (*Command, error) {
	decision := new(Decision)
	if err := decision.UnmarshalVTUnsafe(result); err != nil {
		return nil, vault.Errorf(vault.Unknown, "read the other site's decision: %w", err)
	}
	return &Command{Id: asked.Id, Op: &Command_Settle{Settle: decision}}, nil
}

// ToJoin returns the command that opens an upload at the twin. Its result is the twin's Upload.
func ToJoin(u *Upload) *Command {
	return &Command{Id: u.Id, Op: &Command_Join{Join: &Upload{Source: u.Source, Parent: u.Parent}}}
}

// ToCheckpoint returns the commands that repeat one of the home's checkpoints at the twin,
// or none if the home does not hold it. The last one's result is the twin's Upload.
func ToCheckpoint(r rsm.Reader, id vault.BackupID, number uint32) []*Command {
	if GetUpload(r, id).GetCheckpoints() < number {
		return nil
	}
	return CheckpointCommands(id, number, uint64(number), values(r, checkpointTable.key().id(id).u32(number)))
}

// CheckpointCommands returns the commands that log a checkpoint, in order.
func CheckpointCommands(id vault.BackupID, number uint32, nonce uint64, parts [][]byte) []*Command {
	ahead, refs := Staged(id, nonce, parts)
	return append(ahead, &Command{Id: id[:], Op: &Command_Checkpoint{Checkpoint: &Checkpoint{Number: number, Refs: refs}}})
}

// Step is what a client's request needs next.
type Step int

// The steps of a request.
const (
	StepIntend Step = iota // log its intent under Progress.Sequence
	StepDecide             // carry its intent, Progress.Sequence, to the twin
	StepWait               // another change is outstanding
	StepFinish             // the backup is removed: destroy its keys and see its leases out (R15)
	StepAnswer             // tell the client: done, unless Progress.Refusal is set
)

// Progress is where a request stands.
type Progress struct {
	Step     Step
	Sequence uint64
	Refusal  *Refusal
	Backup   *Backup // nil once it is gone
}

// Advance reads where a request stands at the backup's home. Any node may act on it, any
// number of times. Only "no such backup" needs the state to be current.
func Advance(r rsm.Reader, id vault.BackupID, request []byte) Progress {
	b, in, verdict := GetReadable(r, id), GetIntent(r, id), GetVerdict(r, id, request)
	switch {
	case verdict.GetRefusal() != nil:
		return Progress{Step: StepAnswer, Refusal: verdict.Refusal}
	case in.GetDecided():
		return Progress{Step: StepFinish}
	case verdict != nil:
		return Progress{Step: StepAnswer, Backup: b}
	case b == nil && Swapping(r, id):
		return Progress{Step: StepWait}
	case b == nil:
		return Progress{Step: StepAnswer, Refusal: absent(r, id)}
	case in == nil:
		return Progress{Step: StepIntend, Sequence: b.Sequence + 1, Backup: b}
	case bytes.Equal(in.Request, request):
		return Progress{Step: StepDecide, Sequence: in.Sequence, Backup: b}
	default:
		return Progress{Step: StepWait, Backup: b}
	}
}

// absent names a redacted copy, so that nobody takes the rest of the data to be gone.
func absent(r rsm.Reader, id vault.BackupID) *Refusal {
	if by := GetTombstone(r, id).GetErasure().GetReplacement(); len(by) == idSize {
		return Refused(vault.NotFound, "%v: it was redacted, and replaced by %s", NoSuchBackup(id), vault.BackupID(by))
	}
	return Refused(vault.NotFound, "%v", NoSuchBackup(id))
}
