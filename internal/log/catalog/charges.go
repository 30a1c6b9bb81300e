package catalog

import (
	"crypto/sha256"
	"math"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// LeastRecordBytes is charged for each backup, for its records and key shards.
const LeastRecordBytes = 4 << 10

// RecordBytes returns what the backup is charged beside its chunks.
func (c *Charge) RecordBytes() uint64 { return max(c.GetRecord(), LeastRecordBytes) }

// Each site may fill half of a source's quota without a word to the other. An upload that goes further first reserves
// the source at its twin, whose own commits of that source then wait until it has ended there. If both sites
// reserve at once the first goes ahead, and the second's commit is refused in its own log.

const reservationTable table = 'Q'

// The key holds no name, since it outlasts the source's backups.
func reservationKey(source string) key {
	digest := sha256.Sum256([]byte(source))
	return append(reservationTable.key(), digest[:idSize]...)
}

// ToReserve returns the command with which an upload or a group reserves a source at its twin.
func ToReserve(upload vault.BackupID, source string) *Command {
	return &Command{Id: upload[:], Op: &Command_Reserve{Reserve: source}}
}

// reservers returns the open uploads that have reserved a source.
func reservers(r rsm.Reader, source string) (open []byte) {
	for id := range idsIn(r.Get(reservationKey(source))) {
		if storedUpload(r, id) != nil {
			open = append(open, id[:]...)
		}
	}
	return open
}

// Reserved reports whether an upload of the other site has reserved a source.
func Reserved(r rsm.Reader, source string) bool { return len(reservers(r, source)) > 0 }

func (m *machine) reserve(upload []byte, source string) error {
	if len(upload) != idSize {
		return malformed("reservation")
	}
	if open := reservers(m, source); !slices.Contains(slices.Collect(idsIn(open)), vault.BackupID(upload)) {
		m.Set(reservationKey(source), append(open, upload...))
	}
	return nil
}

// Committing reports whether this site has logged a commit of the source that it has yet to hear its twin decide.
func Committing(r rsm.Reader, source string) bool {
	for _, o := range Intents(r, math.MaxInt) {
		if o.Intent.Action == Action_COMMIT && liveBackup(r, o.ID).GetSource() == source {
			return true
		}
	}
	return false
}

// settle allows for the source's backups that were committed since the charge was worked out, or has it worked out again.
func (c *Charge) settle(r rsm.Reader, here vault.Site, source string) error {
	allowance := c.GetAllowance()
	if allowance == nil {
		return nil
	}
	if (here != 0 || !allowance.Reserved) && Reserved(r, source) {
		return vault.Errorf(vault.Busy, "a backup of %q at the other site is being held against its quota", source)
	}
	var taken, wholes uint64
	for id := range Listed(r, source, allowance.After) {
		other := GetBackup(r, id).GetCharge()
		if taken, wholes = taken+other.RecordBytes()+other.GetAdded(), wholes+other.RecordBytes()+other.GetWhole(); taken > allowance.Bytes {
			return vault.Errorf(vault.Busy, "other backups of %q have been committed since this one was held against its quota", source)
		}
	}
	c.AllWholes, c.Allowance = c.AllWholes+wholes, nil
	return nil
}
