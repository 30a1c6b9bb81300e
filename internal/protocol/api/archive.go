package api

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/lockvault/lockvault/internal/base/lazyregexp"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	// MaxArchiveHolds bounds the backups of one ArchiveHolds.
	MaxArchiveHolds = 128
	// ArchiveIDBytes is the length of an archive's ID.
	ArchiveIDBytes = 16
	// archiveHoldPrefix starts the names of archives' holds. Nobody else may place a hold of such a name.
	archiveHoldPrefix = "archive:"
)

// Custodians are the roles of the people who may bring backups in, and end an archive's holds. No machine has one.
const Custodians = vault.RoleAdmin | vault.RoleCompliance

// The calls about archives (R31). Cell 0 answers those that take an ArchiveChange.
var (
	WriteArchive  = wire.NewMethod[ArchiveChange, ArchiveReply]("archive.write", vault.RoleRestore|Custodians, wire.Ordinary)
	ImportArchive = wire.NewMethod[ArchiveChange, ArchiveReply]("archive.import", Custodians, wire.Ordinary)
	RetireArchive = wire.NewMethod[ArchiveChange, ArchiveReply]("archive.retire", Custodians, wire.Ordinary)
	ListArchives  = wire.NewMethod[Empty, ArchiveList]("archive.list", vault.RoleRestore|staff, wire.Ordinary)

	// These may be repeated, and carry no ticket: the archive's record says whether they may act.
	HoldForArchive = wire.NewMethod[ArchiveHolds, ArchiveHoldsReply]("archive.hold", vault.RoleRestore|Custodians, wire.Ordinary)
	ReleaseArchive = wire.NewMethod[ArchiveHolds, Empty]("archive.release", Custodians, wire.Ordinary)
	Adopt          = wire.NewMethod[AdoptRequest, Backup]("archive.adopt", Custodians, wire.Ordinary)
	// AskToDate asks for the approval of a backup from another tool, before anything is sent.
	AskToDate = wire.NewMethod[Past, Empty]("backup.date", Custodians, wire.Ordinary)
)

var archiveName = lazyregexp.New(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// CheckArchiveName refuses what cannot be an archive's name.
func CheckArchiveName(name string) error {
	if !archiveName().MatchString(name) {
		return vault.Errorf(vault.Invalid, "%.80q cannot name an archive: use up to 64 letters, digits, dots, hyphens and underscores", name)
	}
	return nil
}

// CheckNotReserved refuses a hold's name that only archives may have.
func CheckNotReserved(hold string) error {
	if strings.HasPrefix(hold, archiveHoldPrefix) {
		return vault.Errorf(vault.Invalid, "names that start with %q are for archives' holds: choose another", archiveHoldPrefix)
	}
	return nil
}

// ArchiveHold returns the hold of one round of an archive's name, without its date.
func ArchiveHold(name string, round uint32, by string) *Hold {
	hold := &Hold{Name: archiveHoldPrefix + name, Reason: "a copy exists outside the cluster", PlacedBy: by, Archive: name, Round: round}
	if round > 1 {
		hold.Name += fmt.Sprintf("#%d", round)
	}
	return hold
}

// IsLive reports whether the archive's copy may exist. a may be nil.
func (a *Archive) IsLive() bool { return a != nil && a.State < Archive_RETIRING }

// Sealed returns the fields of the record that an ArchiveSeal has.
func (a *Archive) Sealed() *Archive {
	return &Archive{
		Name: a.GetName(), Id: a.GetId(), Sources: a.GetSources(), All: a.GetAll(), Recipient: a.GetRecipient(),
		Created: a.GetCreated(), By: a.GetBy(), Digest: a.GetDigest(), Backups: a.GetBackups(),
	}
}

// Fingerprint names a public key, or a cluster's authorities, for people to compare.
func Fingerprint(text []byte) string {
	sum := sha256.Sum256(text)
	return fmt.Sprintf("%x", sum[:16])
}
