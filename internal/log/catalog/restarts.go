package catalog

import (
	"math"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// A cell that restarts may have gone back in time, and what was under way between it and its twin
// is then suspect (R16). The fence stops what it had sent. Rounds stop what it had answered, or stored.

// Fence returns the number that the other site's commands must carry. Only a node that still runs can learn a new one.
func Fence(r rsm.Reader) uint64 { return numberIn(r.Get(keyFor(r, fenceTable))) }

// ToMoveFence returns the command that shuts out all that the other site has sent so far. The token must be random.
func ToMoveFence(token uint64) *Command { return &Command{Op: &Command_MoveFence{MoveFence: token}} }

// moveFence adds the token, so that a late repeat brings no earlier number back.
func (m *machine) moveFence(token uint64) { m.Set(fenceTable.key(), number(Fence(m)+(token|1))) }

// ToAskAgain returns the commands that move the open uploads and undecided intents into a new round.
// A decision of an earlier round settles nothing, since the twin may have lost it.
func ToAskAgain(r rsm.Reader) (commands []*Command) {
	ask := func(id vault.BackupID) {
		commands = append(commands, &Command{Id: id[:], Op: &Command_Adopt{Adopt: &Adopt{AskAgain: true}}})
	}
	for u := range Uploads(r) {
		ask(u.ID())
	}
	for _, o := range Intents(r, math.MaxInt) {
		if o.Intent.hasRounds() {
			ask(o.ID)
		}
	}
	return commands
}

func (in *Intent) hasRounds() bool {
	return in != nil && !in.Decided && in.Action != Action_ABORT && len(in.Group) == 0
}

func (m *machine) nextRound(id vault.BackupID) {
	if u := GetUpload(m, id); u != nil {
		u.Round++
		m.putUpload(u)
	} else if in := GetIntent(m, id); in.hasRounds() {
		in.Round++
		m.putIntent(id, in)
	}
}

// mayLack reports whether the intent makes backups whose keys or packs a site may have lost since it stored them.
func (c *Decide) mayLack(r rsm.Reader) bool {
	in := c.GetIntent()
	makes := in.GetAction() == Action_COMMIT || in.GetAction() == Action_COMMIT_GROUP || in.GetCopy() != nil
	return makes && (in.Round > 0 || c.HomeLacks || !packdir.SiteWhole(r) || c.namesBarredNode(r))
}

// namesBarredNode reports whether a commit's key has a shard on a node that this site has barred. The twin cannot refuse a commit.
func (c *Decide) namesBarredNode(r rsm.Reader) bool {
	barred := func(b *Backup) bool { return CheckHolders(r, b.GetWraps()...) != nil }
	return barred(c.Backup) || slices.ContainsFunc(c.Members, func(member *GroupDecide) bool { return barred(member.Backup) })
}

// Made returns the backups that an ID's outstanding intent makes.
func Made(r rsm.Reader, id vault.BackupID) []vault.BackupID {
	switch in := GetIntent(r, id); {
	case in.GetAction() == Action_COMMIT:
		return []vault.BackupID{id}
	case in.GetCopy() != nil:
		return slices.Collect(idsIn(in.Replacement))
	default:
		return slices.Collect(idsIn(in.GetMembers()))
	}
}
