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
)

// Limits of one Save.
const (
	MaxSaveChunks    = 1024
	MaxSaveBytes     = 2 << 20
	MaxSaveTreeBytes = 256 << 10
)

// Readers are the roles that may read a backup's contents; a source, only its own.
const Readers = vault.RoleSource | vault.RoleRestore

// The calls that make a small backup.
var (
	Hello = wire.NewMethod[BeginRequest, BeginReply]("upload.hello", vault.RoleSource)
	Save  = wire.NewMethod[SaveRequest, CommitReply]("upload.save", vault.RoleSource)
)

// The calls that make any other.
var (
	Begin  = wire.NewMethod[BeginRequest, BeginReply]("upload.begin", vault.RoleSource)
	Query  = wire.NewMethod[QueryRequest, QueryReply]("upload.query", vault.RoleSource)
	Put    = wire.NewMethod[PutRequest, PutReply]("upload.put", vault.RoleSource)
	Renew  = wire.NewMethod[RenewRequest, RenewReply]("upload.renew", vault.RoleSource)
	Commit = wire.NewMethod[CommitRequest, CommitReply]("upload.commit", vault.RoleSource)
	Abort  = wire.NewMethod[AbortRequest, Empty]("upload.abort", vault.RoleSource)
)

// The calls that read one.
var (
	Open  = wire.NewMethod[OpenRequest, OpenReply]("restore.open", Readers)
	Lease = wire.NewMethod[LeaseRequest, LeaseReply]("restore.lease", Readers)
	Read  = wire.NewMethod[ReadRequest, ReadReply]("restore.read", Readers)
)

// Restores reports whether a method is one of those that read a backup.
func Restores(method string) bool {
	return method == Read.Name || method == Open.Name || method == Lease.Name
}
