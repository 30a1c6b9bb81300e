// Package api defines the calls that clients make to nodes, and who may make them.
package api

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Limits of one Query, Put or Read.
const (
	MaxBatchChunks = vault.MaxSlots
	MaxBatchBytes  = 8 << 20
	// MaxDraftBytes bounds a Put's drafts together.
	MaxDraftBytes = 1 << 20
)

// MaxSaveTreeBytes bounds each plain node of a Save or a Put.
const MaxSaveTreeBytes = 256 << 10

// SaveLimits are those of one Save.
type SaveLimits struct {
	// Chunks counts the new ones, and Bytes their sealed size.
	Chunks, Bytes int
	// Nodes counts the new ones below the root, and NodeBytes their plain size. The replaced ones have the same limits again.
	Nodes, NodeBytes int
}

// SaveLimitsAt returns the limits of a cluster at a format level.
func SaveLimitsAt(level vault.Level) SaveLimits {
	if level < vault.LineLevel {
		return SaveLimits{Chunks: 1024, Bytes: 2 << 20}
	}
	return SaveLimits{Chunks: 2048, Bytes: 4 << 20, Nodes: 1024, NodeBytes: 2 << 20}
}

// Readers are the roles that may read a backup's contents; a source, only its own.
const Readers = vault.RoleSource | vault.RoleRestore

// The calls that make a backup with few changes, whatever the size of its tree.
var (
	Hello = wire.NewMethod[BeginRequest, BeginReply]("upload.hello", vault.RoleSource, wire.Upload|wire.NeedsLeader|wire.NeedsTwin)
	Peek  = wire.NewMethod[PeekRequest, PeekReply]("upload.peek", vault.RoleSource, wire.Upload|wire.NeedsTwin)
	Save  = wire.NewMethod[SaveRequest, CommitReply]("upload.save", vault.RoleSource, wire.Upload|wire.NeedsTwin)
)

// The calls that make any other.
var (
	Begin  = wire.NewMethod[BeginRequest, BeginReply]("upload.begin", vault.RoleSource, wire.Upload|wire.NeedsLeader|wire.NeedsTwin)
	Query  = wire.NewMethod[QueryRequest, QueryReply]("upload.query", vault.RoleSource, wire.Upload)
	Put    = wire.NewMethod[PutRequest, PutReply]("upload.put", vault.RoleSource, wire.Upload|wire.AnyCell)
	Renew  = wire.NewMethod[RenewRequest, RenewReply]("upload.renew", vault.RoleSource, wire.Upload)
	Commit = wire.NewMethod[CommitRequest, CommitReply]("upload.commit", vault.RoleSource, wire.Upload)
	Abort  = wire.NewMethod[AbortRequest, Empty]("upload.abort", vault.RoleSource, wire.Upload)
)

// The calls that read one.
var (
	Open  = wire.NewMethod[OpenRequest, OpenReply]("restore.open", Readers, wire.Restore|wire.Recovery|wire.NeedsLeader)
	Lease = wire.NewMethod[LeaseRequest, LeaseReply]("restore.lease", Readers, wire.Restore|wire.Recovery|wire.NeedsLeader|wire.Leased)
	Read  = wire.NewMethod[ReadRequest, ReadReply]("restore.read", Readers, wire.Restore|wire.Recovery|wire.NeedsLeader|wire.Leased|wire.AnyCell)
)
