package enrol

import (
	"bytes"
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A site may park backups for a credential whose revocation it has not heard of, or has forgotten with its disks. Neither a clock
// nor that site's own log can show which came first. So a revocation lists the parked backups that the revoking sites had (R24).

// maxSpared keeps a revocation small. The backups beyond it await an officer.
const maxSpared = 1024

// spareParked lists in the revocations of a name or a serial what it has parked at some sites.
func (s *Service) spareParked(ctx context.Context, sites []vault.Site, request *api.RevokeRequest, asked *revoking) {
	if !s.guardLevel() {
		return
	}
	parked := s.config.ParkedBy(ctx, sites, request.Match)
	slices.SortFunc(parked, bytes.Compare)
	for _, revocation := range asked.revocations {
		revocation.Spares, revocation.Command = parked[:min(len(parked), maxSpared)], request.Command
	}
}

// Doubts reports whether a credential may have parked a backup after it was revoked or suspended.
func (r Revocations) Doubts(by *vault.Identity, backup vault.BackupID) bool {
	all := covering(r.of, by.Name, by.Serial, by.Made).With(covering(r.suspensionOf, by.Name, by.Serial, by.Made))
	return all != nil && !all.SparesBackup(backup[:])
}
