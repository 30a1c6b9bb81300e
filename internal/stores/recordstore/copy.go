package recordstore

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// All that a node has applied was decided, so it answers at any stage.
var pullLogCall = wire.NewMethod[PullRequest, PullReply]("records.pull-log", vault.RoleNode, wire.AnyStage)

// source gives one page of a copy of the records.
type source func(*PullRequest) (*PullReply, error)

func pageOf(r rsm.Reader, wanted func(record.Kind) bool, request *PullRequest) *PullReply {
	reply := &PullReply{Vector: records.VectorOf(r).Only(wanted)}
	reply.Records, reply.Next = records.Changes(r, wanted, request.Since, request.After)
	return reply
}

// transfer is the one way in which a copy catches up with another. Only the last page raises the copy's vector,
// and only to where the source was at the first: a record may have been written after its page was read.
func transfer(since *record.Vector, from source, merge func(*records.Page) error) error {
	var first *record.Vector
	for request := (&PullRequest{Since: since}); ; {
		reply, err := from(request)
		if err != nil {
			return err
		}
		if request.After == nil {
			first = reply.Vector
		} else if !reply.Vector.Covers(first) {
			return vault.Errorf(vault.Unavailable, "the records went back while they were read")
		}
		page := &records.Page{Delta: &record.Delta{Records: reply.Records}}
		if len(reply.Next) == 0 {
			page.Delta.Since, page.Delta.UpTo, page.Owed = since, first, reply.Owed
			return merge(page)
		}
		if err := merge(page); err != nil {
			return err
		}
		request.After = reply.Next
	}
}

func (s *Store) servePull(ctx context.Context, _ *vault.Identity, request *PullRequest) (*PullReply, error) {
	if request.Barrier {
		if err := s.config.Log.Barrier(ctx); err != nil {
			return nil, vault.Rekind(vault.Unavailable, err)
		}
	}
	state, release := s.config.Log.Snapshot()
	defer release()
	reply := pageOf(state, record.AnyKind, request)
	reply.Owed, reply.Generation = records.OwedToHome(state), s.config.Replica.generationOfLog(state)
	return reply, nil
}

// Copy logs all that the other site's log has and this one lacks (R8, R16).
// Without barrier it reads only what one node has applied, which needs no leader there.
func (s *Store) Copy(ctx context.Context, from wire.Caller, barrier bool) error {
	return s.logFrom(ctx, func(request *PullRequest) (*PullReply, error) {
		request.Barrier = barrier
		return call(ctx, pullLogCall, from, request)
	})
}

// absorb logs what this node's replica has and the log lacks, as after the cell has gone back to old disks.
func (s *Store) absorb(ctx context.Context) error {
	kept := s.config.Replica.current.Load()
	if s.logged().Covers(kept.vector) {
		return nil
	}
	return s.logFrom(ctx, func(request *PullRequest) (*PullReply, error) {
		return kept.page(record.AnyKind, request), nil
	})
}

func (s *Store) logFrom(ctx context.Context, from source) error {
	return transfer(s.logged(), s.config.Replica.onlyCurrent(from), func(page *records.Page) error {
		var needed bool
		s.config.Log.View(func(r rsm.Reader) { needed = records.Needs(r, page) })
		if !needed {
			return nil
		}
		return s.propose(ctx, &records.Command{Op: &records.Command_Merge{Merge: page}})
	})
}

func (s *Store) logged() (vector *record.Vector) {
	s.config.Log.View(func(r rsm.Reader) { vector = records.VectorOf(r) })
	return vector
}
