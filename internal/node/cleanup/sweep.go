package cleanup

import (
	"context"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/kv"
	"github.com/lockvault/lockvault/internal/log/packdir"
)

// sweep applies a cycle to this cell's packs. Any leader may do so again, in whole or in part (R11).
func (s *Service) sweep(ctx context.Context, t *tenure, request *SweepRequest) (*Empty, error) {
	select {
	case t.sweeping <- struct{}{}:
		defer func() { <-t.sweeping }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	cycle := vault.Cycle(request.Cycle)
	var applied vault.Cycle
	s.Log.View(func(r kv.Reader) { applied = packdir.Cycle(r) })
	if applied >= cycle {
		return &Empty{}, nil
	}
	marks, err := s.gatherMarks(ctx, request)
	if err != nil {
		return nil, err
	}
	// Taken after this cell logged the epoch, so it has every pack from before the cycle.
	state, release := s.Log.Snapshot()
	defer release()
	for command := range packdir.Sweeps(state, cycle, marks, s.Clock.Now().UnixMilli()) {
		if _, err := command.Propose(ctx, s.Log); err != nil {
			return nil, err
		}
	}
	return &Empty{}, nil
}

// gatherMarks returns the marks on this cell's packs, from every cell of the cycle or not at all (R9).
func (s *Service) gatherMarks(ctx context.Context, cycle *SweepRequest) (refset.Set, error) {
	var mu sync.Mutex
	marks, self := refset.Set{}, s.Peers.Self()
	merge := func(reply *MarksReply) error {
		mu.Lock()
		defer mu.Unlock()
		for _, encoded := range reply.Marks {
			if err := marks.MergeEncoded(encoded); err != nil {
				return err
			}
		}
		return nil
	}
	return marks, s.eachCell(ctx, self.SiteID(), int(cycle.Cells), func(ctx context.Context, id vault.CellID) error {
		for request := (&MarksRequest{Cycle: cycle.Cycle, Cell: self.Cell}); ; {
			reply, err := marksMethod.Call(ctx, s.cell(id), request)
			if err == nil {
				err = merge(reply)
			}
			if err != nil || reply.Next == 0 {
				return err
			}
			request.Marking, request.Next = reply.Marking, reply.Next
		}
	})
}
