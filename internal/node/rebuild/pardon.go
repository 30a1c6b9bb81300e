package rebuild

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/highwater"
)

// pardonCheck is how often a leader looks whether a pardon has done its work.
const pardonCheck = time.Second

func (s *Service) serveAcceptOld(ctx context.Context, from *vault.Identity, request *api.AcceptOldRequest) (*api.AcceptOldReply, error) {
	reply, err := s.acceptOld(ctx, from, request)
	if m := s.Peers.Map(); err == nil && request.Look && m.Version > request.MapVersion {
		reply.Map = m
	}
	return reply, err
}

// acceptOld logs an operator's word that the cell may serve, although it is behind the marks. A cell that is behind
// none logs a word that covers no mark, since those may have gone back too, and clients may remember later backups.
func (s *Service) acceptOld(ctx context.Context, from *vault.Identity, request *api.AcceptOldRequest) (*api.AcceptOldReply, error) {
	if request.Reason == "" || len(request.Reason) > catalog.MaxReasonBytes {
		return nil, vault.Errorf(vault.Invalid, "give a reason of 1 to %d bytes", catalog.MaxReasonBytes)
	}
	if s.Compared() {
		return &api.AcceptOldReply{}, nil
	}
	theirs, twinErr := call(ctx, marksCall, s.twin(), &Nothing{})
	if twinErr == nil && theirs.Current {
		return &api.AcceptOldReply{}, nil // it catches up by itself
	}
	var twin *Outline
	if twinErr == nil {
		twin, twinErr = call(ctx, leaderlessCalls.outline, s.twin(), &Nothing{})
	}
	marks, lack, sure, err := s.shortfall(ctx, theirs, twin.GetEstablished())
	action, finding := acceptOldAction, describeLack(lack)
	forgotten := cmp.Or(lack.Removed+lack.Committed, lack.Packs, 1)
	switch {
	case err != nil:
		return &api.AcceptOldReply{}, err
	case lack == highwater.Level{} && (request.Afresh || sure && view(s, hasPardon)):
		return &api.AcceptOldReply{}, nil
	case lack == highwater.Level{}:
		marks, finding, forgotten = highwater.Level{}, "is without its twin, and knows of no loss", 0
		if !sure {
			finding = "knows of no loss, but has too few high-water marks to be sure"
		}
	case lack.Founded && twinErr != nil:
		return nil, vault.Errorf(vault.Unavailable, "it is empty, and its twin, which may have everything, does not answer: %v", twinErr.Error())
	case lack.Founded && !request.Afresh:
		return nil, vault.Errorf(vault.Failed, "it %s: mount them, or give up all that it held with --afresh", describeLack(lack))
	case lack.Founded:
		action = startAfreshAction
	case request.Afresh:
		return &api.AcceptOldReply{}, nil
	}
	marks.Founded = lack.Founded
	if request.Look {
		return &api.AcceptOldReply{Marks: marks.Append(nil)}, nil
	}
	if err := checkSeen(marks, request.Marks); err != nil {
		return nil, err
	}
	// The entry goes first, so that the word never holds without it.
	detail := fmt.Sprintf("cell %d %s: %s", s.Peers.Self().Cell, finding, request.Reason)
	if err := s.Audit(ctx, &catalog.Event{Action: action, By: from.Name, Detail: detail}); err != nil {
		return nil, err
	}
	if lack == (highwater.Level{}) {
		marks = view(s, pardoned) // which may be why nothing is lacking
	}
	if _, err = s.Log.Propose(ctx, rsm.Rebuild, marks.Append([]byte{pardonCommand})); err == nil {
		s.gotPardon.Store(true)
	}
	return &api.AcceptOldReply{Taken: true, Forgotten: forgotten, Afresh: lack.Founded}, err
}

// checkSeen keeps a late copy of the word from covering a loss that has shown since (R18).
func checkSeen(marks highwater.Level, raw []byte) error {
	seen, err := highwater.ParseLevel(raw)
	if err != nil {
		return vault.Errorf(vault.Invalid, "the marks are malformed: %v", err)
	}
	if marks.Beyond(seen) != (highwater.Level{}) {
		return vault.Errorf(vault.Stale, "it has learnt of a further loss since the word was given")
	}
	return nil
}

// endPardon, on the leader, keeps a pardon until both sites have lowered their marks, so that a restart meanwhile needs no second one.
func (s *Service) endPardon(ctx context.Context, _ uint64) {
	for view(s, hasPardon) {
		self := s.Peers.Self()
		found, err := s.cellsMarks(ctx)
		own, members := found.level, found.members
		twins := askMarks(ctx, s, s.Peers.Map().Members(self.SiteID().Other(), self.CellID()), markCall, &Nothing{})
		theirs := twins.highest()
		theirs.Packs, theirs.Alone = 0, 0
		if marks := own.Max(theirs); err == nil && len(twins) > vault.CellFailures && marks.Beyond(s.levelNowAmong(marks, members)) == (highwater.Level{}) {
			if _, err := s.Log.Propose(ctx, rsm.Rebuild, []byte{endPardonCommand}); err == nil {
				return
			}
		}
		if !pace.Tick(ctx, pardonCheck) {
			return
		}
	}
}
