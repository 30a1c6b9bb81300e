package rebuild

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A hold that one site takes alone is in one log only, so the twin cannot give it back. Each node therefore keeps a copy
// beside its mark, and a cell that starts takes up its nodes' copies before it serves or removes anything (R26).
//
// For example, east holds a source during a cut, and is then started on data folders from the day before. It copies what
// west has, finds the hold in its nodes' state folders and not in its log, and logs it again.

const (
	holdsAnnex = "lone-holds"
	// holdsVersion is the first byte of that file.
	holdsVersion = 1
	// keptEnded is how many copies a node keeps of holds that have ended. The marks may not yet cover the ordinary holds in their place.
	keptEnded = 256
)

var keptHoldsCall = wire.NewMethod[Nothing, catalog.LoneHolds]("rebuild.kept-holds", vault.RoleNode, wire.AnyStage)

func (s *Service) keepsHolds() bool { return s.Peers.Map().Level() >= vault.GuardLevel }

// MarkHold is MarkAlone for a hold, of which as many nodes must also have synced a copy.
func (s *Service) MarkHold(ctx context.Context, h *catalog.LoneHold) error {
	if s.keepsHolds() && !s.raiseAt(ctx, s.Peers.Members(), &Marks{KeepHold: h}) {
		return errTooFewMarks
	}
	return s.MarkAlone(ctx)
}

// keptHolds returns this node's copies, oldest first. A damaged file counts as none, since other nodes have them too.
func (s *Service) keptHolds() *catalog.LoneHolds {
	kept := new(catalog.LoneHolds)
	raw, err := s.Mark.Annex(holdsAnnex)
	if raw != nil {
		err = cmp.Or(rsm.CheckFormat("it", raw, holdsVersion), kept.UnmarshalVT(raw[1:]))
	}
	if err != nil {
		s.Logger.Warn("the copies of holds that were taken alone cannot be read", "error", err)
		kept.Reset()
	}
	return kept
}

func (s *Service) serveKeptHolds(context.Context, *vault.Identity, *Nothing) (*catalog.LoneHolds, error) {
	return s.keptHolds(), nil
}

// keepHold returns once this node's copy of a hold is on disk.
func (s *Service) keepHold(h *catalog.LoneHold) error {
	s.keeping.Lock()
	defer s.keeping.Unlock()
	state, release := s.Log.Snapshot()
	defer release()
	next, digest, ended := &catalog.LoneHolds{Holds: []*catalog.LoneHold{h}}, h.Digest(), 0
	for _, other := range slices.Backward(s.keptHolds().Holds) {
		if slices.Equal(other.Backup, h.Backup) && other.Digest() == digest {
			continue
		}
		if other.HasEnded(state) {
			if ended++; ended > keptEnded {
				continue
			}
		}
		next.Holds = append(next.Holds, other)
	}
	slices.Reverse(next.Holds)
	raw, _ := next.MarshalVT() // no field can fail
	return s.Mark.SetAnnex(holdsAnnex, append([]byte{holdsVersion}, raw...))
}

// takeUpKeptHolds logs those of the nodes' copies that the log has lost. It comes after the marks have been compared with the log,
// since it raises the stamp by which they show that parked backups were lost too.
func (s *Service) takeUpKeptHolds(ctx context.Context) error {
	if !s.keepsHolds() {
		return nil
	}
	answers := askEach(ctx, s, s.livingMembers(), keptHoldsCall, &Nothing{})
	if len(answers) <= vault.CellFailures {
		return vault.Errorf(vault.Unavailable, "only %d nodes of the cell have shown their copies of holds", len(answers))
	}
	for _, kept := range inOrder(answers) {
		if err := s.restoreHolds(ctx, kept.Holds); err != nil {
			return err
		}
	}
	return nil
}

// OfferKeptHolds restores this node's copies once it serves. It may have been down when its cell asked for them.
func (s *Service) OfferKeptHolds(ctx context.Context) {
	if !s.await(ctx, func(stage Stage) bool { return stage >= Stage_OPEN }) {
		return
	}
	for s.restoreHolds(ctx, s.keptHolds().Holds) != nil {
		if !pace.Sleep(ctx, markEvery) {
			return
		}
	}
}

func (s *Service) restoreHolds(ctx context.Context, kept []*catalog.LoneHold) error {
	if len(kept) == 0 {
		return nil
	}
	if err := s.Log.Barrier(ctx); err != nil {
		return err
	}
	state, release := s.Log.Snapshot()
	lost := slices.DeleteFunc(kept, func(h *catalog.LoneHold) bool { return !h.Lost(state) })
	release()
	if len(lost) == 0 {
		return nil
	}
	for some := range slices.Chunk(lost, catalog.HoldsPerCommand) {
		if err := s.adopt(ctx, []*catalog.Command{catalog.ToMergeHolds(some)}); err != nil {
			return err
		}
	}
	detail := fmt.Sprintf("cell %d had lost %s that it took without the other site, and has taken up its nodes' copies",
		s.Peers.Self().Cell, human.Count(len(lost), "hold"))
	s.Logger.Warn(detail)
	return s.Audit(ctx, &catalog.Event{Action: "holds-restored", By: "guard", Detail: detail})
}
