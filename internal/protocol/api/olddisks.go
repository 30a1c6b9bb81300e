package api

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// The calls about a cell that may be on old disks (R16).
var (
	// Removed returns those of the backups that one node knows to be erased or expired. It needs no leader.
	Removed = wire.NewMethod[BackupIDs, BackupIDs]("hearsay.removed", vault.AnyUser, wire.AnyStage|wire.Recovery)
	// AcceptOld is the operator's word that a cell may serve although it has forgotten backups or erasures. It may be repeated.
	AcceptOld = wire.NewMethod[AcceptOldRequest, AcceptOldReply]("rebuild.accept", vault.RoleAdmin, wire.OnceJoined)
)
