package rebuild

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// An erasure is acknowledged only after all but two of the cell's nodes have raised their high-water
// marks. So any three nodes can tell a cell that it has forgotten one, unless their marks went back too.

var errBehindMarks = errors.New("its cell is on old disks")

func removedIn(r rsm.Reader) uint64 {
	_, removed := catalog.Totals(r)
	return removed
}

// resetMark is the only thing that lowers a mark. It is for a node whose cell is known to be current.
func (s *Service) resetMark() error { return s.Mark.Reset(view(s, removedIn)) }

// forgotten returns the cell's highest mark, and how many removals the catalog lacks by it.
// It returns none that an operator has accepted.
func (s *Service) forgotten(ctx context.Context) (mark, count uint64, err error) {
	alive := slices.DeleteFunc(slices.Clone(s.Peers.Members()), func(n *site.Node) bool { return !s.Peers.Alive(n.NodeID()) })
	answers := 0
	for _, w := range askNodes(ctx, alive, s.known) {
		if w.answered {
			answers, mark = answers+1, max(mark, w.mark)
		}
	}
	if answers <= vault.ParityShards {
		return 0, 0, vault.Errorf(vault.Unavailable, "only %d nodes of the cell have shown their high-water marks", answers)
	}
	lacking := func(r rsm.Reader) uint64 {
		if mark <= acceptedMark(r) {
			return 0
		}
		return mark - min(removedIn(r), mark)
	}
	if view(s, lacking) == 0 {
		return mark, 0, nil
	}
	if err := s.Log.Barrier(ctx); err != nil {
		return 0, 0, vault.Rekind(vault.Unavailable, err)
	}
	return mark, view(s, lacking), nil
}

// checkMarks closes a cell that is behind its marks.
func (s *Service) checkMarks(ctx context.Context) error {
	_, count, err := s.forgotten(ctx)
	if count == 0 {
		return err
	}
	s.setStage(Stage_CLOSED)
	return fmt.Errorf("%w, which lack %d erasures or expiries", errBehindMarks, count)
}

func (s *Service) serveAcceptOld(ctx context.Context, from *vault.Identity, request *api.AcceptOldRequest) (*api.AcceptOldReply, error) {
	if request.Reason == "" || len(request.Reason) > catalog.MaxReasonBytes {
		return nil, vault.Errorf(vault.Invalid, "give a reason of 1 to %d bytes", catalog.MaxReasonBytes)
	}
	if s.Stage() >= Stage_OPEN {
		return &api.AcceptOldReply{}, nil
	}
	mark, count, err := s.forgotten(ctx)
	if count == 0 {
		return &api.AcceptOldReply{}, err
	}
	// The entry goes first, so that the word never holds without it.
	detail := fmt.Sprintf("cell %d lacks %d erasures or expiries: %s", s.Peers.Self().Cell, count, request.Reason)
	if err := s.Audit(ctx, &catalog.Event{Action: "accept-old", By: from.Name, Detail: detail}); err != nil {
		return nil, err
	}
	_, err = s.Log.Propose(ctx, rsm.Rebuild, binary.BigEndian.AppendUint64([]byte{acceptCommand}, mark))
	return &api.AcceptOldReply{Forgotten: count}, err
}

// serveRemoved answers a client that the other site, which may be on old disks, has answered alone.
func serveRemoved(_ context.Context, state rsm.Reader, request *api.BackupIDs) (*api.BackupIDs, error) {
	reply := new(api.BackupIDs)
	for _, raw := range request.Ids {
		id, err := vault.ID16[vault.BackupID](raw)
		if err != nil {
			return nil, err
		}
		if catalog.WasRemoved(state, id) {
			reply.Ids = append(reply.Ids, id[:])
		}
	}
	return reply, nil
}
