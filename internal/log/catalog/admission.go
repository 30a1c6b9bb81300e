package catalog

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/packdir"
)

// There are eight ways for a client's data to become a backup, and the home's log judges all of them here.
// A guard applies to every way, unless its row says why it need not. So a new way gets every guard, and a new guard
// covers every way, until someone has written down a reason.

// wayIn is how a backup comes to exist.
type wayIn int

const (
	byUpload wayIn = iota
	byGroup
	byParking
	byUnparking
	byRedaction
	// byRepeat is a repeat of a stream that is saved once, which an earlier backup answers for.
	byRepeat
	// byImport brings a backup from an archive, and byDating one from another tool's history (R31).
	byImport
	byDating
	waysIn
)

// Waivers name the guards that a command does without, although its way in has them. From level 3 on, the log refuses
// a command that has neither a guard's condition nor its waiver. So a step that a gateway skips is not taken for a pass.
type Waivers uint32

// The waivers. They are logged.
const (
	// NamesItsWaivers puts a command under this rule. One whose record is tracked is under it anyway.
	NamesItsWaivers Waivers = 1 << iota
	// AnyName is for a backup that need not be the only one of its name.
	AnyName
	// NoQuota is for a source that has been found to have none.
	NoQuota
	// InNoUpload is for an object that is neither a part of a multipart upload nor its completion.
	InNoUpload
)

// QuotaWaiver returns the waiver that goes with the outcome of holding a backup against its source's quota.
func QuotaWaiver(c *Charge) Waivers {
	if c == nil {
		return NoQuota
	}
	return 0
}

// applicant is what asks to become a backup.
type applicant struct {
	way wayIn
	// upload has at least the ID and the source.
	upload *Upload
	// commit has the record, and the conditions under which its gateway has judged it.
	commit *Commit
	// parts is the encoded refset, or a link.
	parts [][]byte
}

// guard is one reason to refuse an applicant. Its check writes nothing to the store.
type guard struct {
	name  string
	check func(*machine, *applicant) error
	// isSet reports whether the command has all that the check needs, or a waiver.
	isSet  func(*Commit) bool
	waived map[wayIn]string
}

func (c *Commit) waives(w Waivers) bool { return Waivers(c.Waived)&w != 0 }

// isStrict reports whether the command was made at level 3.
func (c *Commit) isStrict() bool { return c.Backup.Tracked || c.waives(NamesItsWaivers) }

func needsNothing(*Commit) bool { return true }
func hasFence(c *Commit) bool   { return c.Backup.Object == nil || c.BucketFence != nil }
func hasUpload(c *Commit) bool {
	return c.Backup.Object == nil || len(c.Within) == idSize || c.waives(InNoUpload)
}
func hasName(c *Commit) bool      { return c.Once != nil || c.waives(AnyName) }
func hasAllowance(c *Commit) bool { return c.Backup.Charge.GetAllowance() != nil || c.waives(NoQuota) }

const (
	judgedWhenParked = "it was judged when it was parked, and that has been acknowledged"
	takesAPlace      = "the copy takes the place of its original, which was judged"
	neverParked      = "the gateway parks no object"
	addsNoBackup     = "it adds no backup"
	isNew            = "it has no origin, and its ID is new"
)

var notForObjects = map[wayIn]string{
	byParking: neverParked, byUnparking: neverParked, byRedaction: takesAPlace, byRepeat: addsNoBackup,
}

// guards run in this order. The quota comes last, since it completes the record's charge.
var guards = []guard{
	{"emptiness", (*machine).checkNotEmptied, needsNothing, map[wayIn]string{
		byUnparking: judgedWhenParked, byRedaction: "an officer may take every file out", byRepeat: addsNoBackup,
		byImport: "the cluster that made it held it against the backups of its own time",
	}},
	{"origin", (*machine).checkOrigin, needsNothing, map[wayIn]string{
		byUpload: isNew, byGroup: isNew, byParking: isNew, byUnparking: isNew, byRedaction: takesAPlace, byRepeat: addsNoBackup,
	}},
	{"key holders", (*machine).checkKeyHolders, needsNothing, map[wayIn]string{
		byUnparking: "repair keeps a parked key, and the cell's fence covers the twin's", byRepeat: "its gateway asks the holders (R19)",
	}},
	{"lost chunks", (*machine).checkNoLoss, needsNothing, map[wayIn]string{
		byRedaction: "the twin asks about every chunk before it decides (R19)", byRepeat: "its gateway asks about every chunk (R19)",
	}},
	{"bucket", (*machine).checkBucket, hasFence, notForObjects},
	{"multipart upload", (*machine).checkWithin, hasUpload, notForObjects},
	{"name", (*machine).checkName, hasName, map[wayIn]string{byRedaction: takesAPlace, byRepeat: addsNoBackup}},
	{"quota", (*machine).checkQuota, hasAllowance, map[wayIn]string{
		byUnparking: judgedWhenParked, byRedaction: takesAPlace, byRepeat: addsNoBackup,
	}},
}

// admission returns the first refusal of any guard.
func (m *machine) admission(a *applicant) error {
	for _, g := range guards {
		if _, waived := g.waived[a.way]; waived {
			continue
		}
		if a.commit.isStrict() && !g.isSet(a.commit) { // another try helps if the level has risen since its gateway began
			return vault.Errorf(vault.Busy, "backup %s has not been held against the guard %q", a.upload.ID(), g.name)
		}
		if err := g.check(m, a); err != nil {
			return err
		}
	}
	return nil
}

// admitChange is admission for the changes to a backup that are a way in. It passes any other.
func (m *machine) admitChange(b *Backup, in *Intent) error {
	switch {
	case in.Copy != nil:
		return m.admission(&applicant{way: byRedaction, upload: m.copyOf(in), commit: &Commit{Backup: in.Copy}})
	case in.AtLeast:
		return m.admission(&applicant{way: byRepeat, upload: &Upload{Id: b.Id, Source: b.Source}, commit: &Commit{Backup: b}})
	}
	return nil
}

func (m *machine) checkKeyHolders(a *applicant) error {
	return CheckHolders(m, a.commit.Backup.Wraps...)
}

func (m *machine) checkNoLoss(a *applicant) error {
	switch {
	case packdir.ListedLosses(m) == 0 || !packdir.ReachesLoss(m, wholeRefs(m, a.parts)...):
		return nil
	case a.way == byUnparking:
		return vault.Errorf(vault.Damaged, "parked backup %s has lost some of its chunks", a.upload.ID())
	}
	return vault.Errorf(vault.Damaged, "upload %s relies on chunks that have been lost since it began; back up again", a.upload.ID())
}

func (m *machine) checkQuota(a *applicant) error {
	charge, source := a.commit.Backup.Charge, a.upload.Source
	if a.way != byParking || charge == nil {
		return charge.settle(m, m.at.Site, source)
	}
	if ParkedBytes(m, source)+charge.whileParked() > charge.Allowance.GetBytes() {
		return vault.Errorf(vault.Busy, "other backups of %q have been parked since this one was held against its quota", source)
	}
	charge.Allowance = nil
	return nil
}
