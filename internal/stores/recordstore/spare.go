package recordstore

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// The marks stop a cell 0 that has lost a change to the kinds which it alone keeps. An operator may let it go on all the same, and
// that must not bring back a revoked S3 key or take a bucket's lock away. So its nodes keep a spare copy outside their data folders (R16).

var pullSpareCall = wire.NewMethod[PullRequest, PullReply]("records.pull-spare", vault.RoleNode, wire.AnyStage)

// OpenSpare opens that copy. It follows the node's own log, and takes nothing below level 3.
func OpenSpare(config ReplicaConfig, level func() vault.Level) (*Replica, error) {
	kinds := func(kind record.Kind) bool {
		protectsNothing := kind == record.JobRun || kind == record.RunRequest || kind == record.RetiredJob // and those are many
		return level() >= vault.GuardLevel && !kind.OnNodes() && !protectsNothing
	}
	return open(config, scope{kinds, "spare-records", pullSpareCall})
}

// CopySpare logs all that a node's spare copy has and the log lacks.
func (s *Store) CopySpare(ctx context.Context, from wire.Caller) error {
	return s.logFrom(ctx, func(request *PullRequest) (*PullReply, error) { return call(ctx, pullSpareCall, from, request) })
}
