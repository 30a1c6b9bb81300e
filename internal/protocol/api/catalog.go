package api

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// MaxListPage is the most backups in one ListReply.
const MaxListPage = 2000

// List shows a source only its own backups.
var List = wire.NewMethod[ListRequest, ListReply]("backup.list", vault.AnyUser, wire.Recovery|wire.NeedsLeader)

// The calls that change a backup, at both sites.
var (
	Lock      = wire.NewMethod[ChangeRequest, ChangeReply]("backup.lock", vault.RoleCompliance, wire.NeedsTwin)
	PlaceHold = wire.NewMethod[ChangeRequest, ChangeReply]("backup.hold", vault.RoleCompliance, wire.NeedsTwin)
	Release   = wire.NewMethod[ChangeRequest, ChangeReply]("backup.release", vault.RoleCompliance, wire.NeedsTwin)
	Erase     = wire.NewMethod[ChangeRequest, ChangeReply]("backup.erase", vault.RoleCompliance, wire.NeedsTwin)
)

// AdmitParked lets a parked backup that waits for an officer be committed.
var AdmitParked = wire.NewMethod[ChangeRequest, ChangeReply]("backup.admit", vault.RoleCompliance, wire.NeedsTwin)

// GetReceipt asks the backup's cell for the receipt of an earlier erasure.
var GetReceipt = wire.NewMethod[ReceiptRequest, Receipt]("backup.receipt", vault.RoleCompliance|vault.RoleAuditor, wire.Ordinary)

// ReadTrail reads the audit trail.
var ReadTrail = wire.NewMethod[TrailRequest, TrailReply]("audit.read", vault.RoleAuditor|vault.RoleCompliance, wire.Ordinary)
