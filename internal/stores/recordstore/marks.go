package recordstore

import (
	"cmp"
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A change may be made and then fail to raise the marks. Whoever repeats it finds it done, and relies on that as on an acknowledgement.
// So "done already" waits for the marks just as "done now" does (R16).

var markCall = wire.NewMethod[api.Empty, api.Empty]("records.mark", vault.RoleNode, wire.NeedsLeader)

// AwaitMarks returns once both sites' marks cover all that this node has read of the records. It fails as Unavailable.
func (s *Store) AwaitMarks(ctx context.Context) (err error) {
	if s.config.Peers.Self().SiteID() == records.Home {
		_, err = s.serveMark(ctx, nil, nil)
	} else if s.config.Peers.Map().Level() >= vault.GuardLevel {
		_, err = call(ctx, markCall, s.config.Peers.Cell(records.Home, 0), new(api.Empty))
	}
	if err != nil {
		return vault.Errorf(vault.Unavailable, "an earlier change, on which the answer rests, is not finished: %v", err.Error())
	}
	return nil
}

func (s *Store) serveMark(ctx context.Context, _ *vault.Identity, _ *api.Empty) (*api.Empty, error) {
	if err := s.config.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	if s.marked.Load().Covers(s.logged().Only(record.Kind.Marked)) {
		return new(api.Empty), nil
	}
	return new(api.Empty), s.mark(ctx)
}

func (s *Store) mark(ctx context.Context) error {
	logged := s.logged()
	if err := s.config.Mark(ctx); err != nil {
		return err
	}
	s.marked.Store(logged)
	return nil
}

// onceMarked holds back an edit's refusal if that says what exists.
func (s *Store) onceMarked(ctx context.Context, refusal error) error {
	if kind := vault.KindOf(refusal); kind != vault.NotFound && kind != vault.Failed {
		return refusal
	}
	return cmp.Or(s.AwaitMarks(ctx), refusal)
}
