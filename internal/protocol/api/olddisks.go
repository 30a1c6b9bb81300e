package api

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// The calls about a cell that may be on old disks (R16).
var (
	// AskNode returns what one node knows of its cell, and of some backups. It needs no leader.
	AskNode = wire.NewMethod[BackupIDs, Hearsay]("hearsay.removed", vault.AnyUser, wire.AnyStage|wire.Recovery)
	// AskIssued returns the credentials that one node of cell 0 knows of. It needs no leader (level 4).
	AskIssued = wire.NewMethod[Empty, IssuedCredentials]("hearsay.credentials", vault.RoleAdmin, wire.AnyStage)
	// AcceptOld is the operator's word that a cell may serve although it has forgotten backups or erasures. It may be repeated.
	AcceptOld = wire.NewMethod[AcceptOldRequest, AcceptOldReply]("rebuild.accept", vault.RoleAdmin, wire.OnceJoined)
)
