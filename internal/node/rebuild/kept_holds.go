package rebuild

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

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
	// vouchPatience is how long a node that is asked for its copies waits for its log.
	vouchPatience = 250 * time.Millisecond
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

// keptHolds returns this node's copies, oldest first.
func (s *Service) keptHolds() (*catalog.LoneHolds, error) {
	kept := new(catalog.LoneHolds)
	raw, err := s.Mark.Annex(holdsAnnex)
	if raw != nil {
		err = cmp.Or(rsm.CheckFormat("it", raw, holdsVersion), kept.UnmarshalVT(raw[1:]))
	}
	if err != nil {
		return nil, fmt.Errorf("read the copies of holds that were taken alone: %w", err)
	}
	kept.Blank, kept.Gathered = raw == nil, s.hasAllHolds.Load()
	return kept, nil
}

// serveKeptHolds fails if the file is damaged, so that the node does not pass for one that never had a copy.
// A node speaks for its cell only while its log works. Otherwise its life may be over, and the next one on old disks.
func (s *Service) serveKeptHolds(ctx context.Context, _ *vault.Identity, _ *Nothing) (*catalog.LoneHolds, error) {
	kept, err := s.keptHolds()
	if kept.GetGathered() {
		ctx, cancel := context.WithTimeout(ctx, vouchPatience)
		defer cancel()
		kept.Gathered = s.Log.Barrier(ctx) == nil
	}
	return kept, err
}

// keepHolds returns once this node's copies of some holds are on disk. The log's take the place of any that cannot be read.
func (s *Service) keepHolds(holds ...*catalog.LoneHold) error {
	s.keeping.Lock()
	defer s.keeping.Unlock()
	state, release := s.Log.Snapshot()
	defer release()
	kept, err := s.keptHolds()
	if err != nil {
		s.Logger.Warn("the copies of holds are made anew from the log", "error", err)
		kept = &catalog.LoneHolds{Holds: catalog.GetLoneHolds(state)}
	}
	next, ended := &catalog.LoneHolds{Holds: slices.Clone(holds)}, 0
	for _, other := range slices.Backward(kept.Holds) {
		same := func(h *catalog.LoneHold) bool {
			return slices.Equal(other.Backup, h.Backup) && other.Digest() == h.Digest()
		}
		if slices.ContainsFunc(holds, same) {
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
	_, err := s.gatherKeptHolds(ctx)
	return err
}

// gatherKeptHolds restores the copies of the nodes that answer, and reports whether those must include every acknowledged hold.
func (s *Service) gatherKeptHolds(ctx context.Context) (all bool, _ error) {
	answers := askEach(ctx, s, s.livingMembers(), keptHoldsCall, &Nothing{})
	for _, kept := range inOrder(answers) {
		if err := s.restoreHolds(ctx, kept.Holds); err != nil {
			return false, err
		}
	}
	// A node with no file may have lost the only copy in reach, unless it has founded the cell, or joins one that has all.
	blanksAreNew := view(s, levelOf).Committed == 0 || slices.ContainsFunc(inOrder(answers), (*catalog.LoneHolds).GetGathered)
	seated := s.Log.Seated()
	var nodes []testimony
	for _, member := range s.Peers.Members() {
		kept, answered := answers[member.NodeID()]
		nodes = append(nodes, testimony{answered: answered, marked: answered && (blanksAreNew || !kept.Blank), seated: slices.Contains(seated, member.NodeID())})
	}
	return conclusive(nodes), nil
}

// MayLackHolds reports whether a hold that the cell has lost with its disks may be kept only by nodes that have not answered.
// The twin's marks cannot rule that out, since it may never have heard of the hold. The cell then serves, and removes nothing.
func (s *Service) MayLackHolds() bool { return !s.hasAllHolds.Load() && s.keepsHolds() }

// GatherKeptHolds asks for the nodes' copies, once this node serves, until enough have answered.
// It may have been down when its cell asked for its own.
func (s *Service) GatherKeptHolds(ctx context.Context) {
	if !s.await(ctx, func(stage Stage) bool { return stage >= Stage_OPEN }) {
		return
	}
	for s.keepsHolds() {
		if all, _ := s.gatherKeptHolds(ctx); all { // it asks again after an error too
			break
		}
		if !pace.Sleep(ctx, markEvery) {
			return
		}
	}
	s.hasAllHolds.Store(true)
	if kept, err := s.keptHolds(); err != nil || kept.Blank {
		_ = s.keepHolds() // status tells of a state folder that cannot be written to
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
