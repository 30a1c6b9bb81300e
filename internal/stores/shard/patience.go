package shard

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	// LongestWrite is how long a patient writer waits for a shard of a node that does not say why it is late.
	LongestWrite = 2 * time.Minute
	// LongestQueue is how long anybody waits for a disk that advances.
	LongestQueue = 30 * time.Minute
	// longestStall is how long it waits for one that has been seen to advance, and then stalls.
	longestStall = time.Minute
)

var advanceMethod = wire.NewMethod[AdvanceRequest, AdvanceReply]("shard.advance", vault.RoleNode, wire.AnyStage)

type patientKey struct{}

// Patiently returns a context under which a Write may take LongestWrite.
func Patiently(ctx context.Context) context.Context {
	return context.WithValue(ctx, patientKey{}, true)
}

func writeTimeout(ctx context.Context) time.Duration {
	if ctx.Value(patientKey{}) != nil {
		return LongestWrite
	}
	return site.CallTimeout
}

// whileAdvancing returns the context of a call that waits for a node's disk. The repeat of a call that is given up
// joins the same queue. So once the patience is over, the call goes on for as long as the disk advances.
func (c *Cell) whileAdvancing(
	ctx context.Context, node vault.NodeID, patience time.Duration, question *AdvanceRequest,
) (_ context.Context, done func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	late := time.AfterFunc(patience, func() {
		defer cancel(context.DeadlineExceeded)
		var advanced time.Time
		for began := time.Now(); time.Since(began) < LongestQueue; {
			if c.advances(ctx, node, question) {
				advanced = time.Now()
			}
			if time.Since(advanced) >= longestStall || !pace.Sleep(ctx, site.CallTimeout) {
				return
			}
		}
	})
	return ctx, func() {
		late.Stop()
		cancel(nil)
	}
}

func (c *Cell) advances(ctx context.Context, node vault.NodeID, question *AdvanceRequest) bool {
	if c.peers.Map().Level() < vault.ProofLevel {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, site.ElectionPatience)
	defer cancel()
	reply, err := advanceMethod.Call(ctx, c.peers.Node(node), question)
	return err == nil && reply.Advances
}

func (s *Store) serveAdvance(_ context.Context, _ *vault.Identity, request *AdvanceRequest) (*AdvanceReply, error) {
	work := &s.diskReads
	if request.Writes {
		work = &s.diskWrites
	}
	return &AdvanceReply{Advances: work.Advances(site.CallTimeout)}, nil
}
