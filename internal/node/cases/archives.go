package cases

import (
	"slices"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

// isHeld reports whether a backup with these holds counts as held for a case, and so keeps it from being retained.
// An archive's hold does not while the backup is locked, since destroying that archive would free nothing (R31).
func (s *service) isHeld(holds []*api.Hold, lockedUntil int64) bool {
	isLocked := lockedUntil > s.Twin.OwnDate()
	return slices.ContainsFunc(holds, func(hold *api.Hold) bool { return hold.Archive == "" || !isLocked })
}
