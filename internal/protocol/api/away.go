package api

import (
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// onlyParkedWords end the error of OnlyParked.
const onlyParkedWords = ", and it is parked at one site: add --parked to read it"

// OnlyParked is the error for a stream's name that only a parked backup has. It must never pass for "no such backup".
func OnlyParked(backup []byte) error {
	id, _ := vault.ID16[vault.BackupID](backup) // it is only printed
	return vault.Errorf(vault.Unavailable, "only backup %s has that name%s", id, onlyParkedWords)
}

// IsOnlyParked reports whether an error is that of OnlyParked.
func IsOnlyParked(err error) bool { return strings.HasSuffix(err.Error(), onlyParkedWords) }

// The calls for a hold or a revocation while a site is away.
var (
	TwinAway  = wire.NewMethod[Empty, AwayReply]("cell.twin-away", vault.RoleCompliance|vault.RoleAdmin, wire.NeedsLeader)
	HoldAlone = wire.NewMethod[LoneHoldRequest, LoneHoldReply]("hold.alone", vault.RoleCompliance, wire.NeedsLeader)
)
