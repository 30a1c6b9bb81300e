package catalog

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// LeastRecordBytes is charged for each backup, for its records and key shards.
const LeastRecordBytes = 4 << 10

// RecordBytes returns what the backup is charged beside its chunks.
func (c *Charge) RecordBytes() uint64 { return max(c.GetRecord(), LeastRecordBytes) }

// settle allows for the source's backups that were committed since the charge was worked out, or has it worked out again.
func (c *Charge) settle(r rsm.Reader, source string) error {
	allowance := c.GetAllowance()
	if allowance == nil {
		return nil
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
