package repair

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/stores/shard"
)

const (
	// recodeTick is how often a leader looks whether any pack should have another geometry.
	recodeTick = 30 * time.Second
	// recodeRetry follows a failure, which leaves shards behind.
	recodeRetry = 10 * time.Minute
	// maxRecoded bounds one round.
	maxRecoded = 64 << 10
	// maxAskedOfTwin does so while the twin must be asked about each pack.
	maxAskedOfTwin = 1 << 10
)

// keepRecoded is the leader's job. It widens narrowed packs once the cell can place their shards, so that they take less
// disk and can be pooled with the twin's. It narrows wide ones if the cell has too few nodes, which a removal that raced
// with the cell's first wide pack can cause. Either is a merge of one pack.
func (s *Service) keepRecoded(ctx context.Context, _ uint64) {
	for pause := recodeTick; pace.Sleep(ctx, pause) && s.life.Err() == nil; {
		start := time.Now()
		groups := s.planRecoding()
		pause = recodeTick + restFactor*time.Since(start)
		if err := s.recode(ctx, groups); err != nil {
			s.warn(ctx, "recoding packs failed", err)
			if vault.KindOf(err) != vault.Full || !s.refilling() { // widenForRoom leaves none when it finds no room
				pause += recodeRetry
			}
		}
	}
}

// planRecoding returns groups of one pack each. It reads only the totals unless there is work.
func (s *Service) planRecoding() (groups [][]*packdir.Pack) {
	state, release := s.config.Log.Snapshot()
	defer release()
	totals := packdir.Sum(state)
	widen := totals.NarrowedPacks > 0 && s.packs.CanPlace(pack.Wide) && (packdir.SiteWhole(state) || s.refilling())
	narrow := totals.WidePacks > 0 && !s.packs.HasNodesFor(pack.Wide) && packdir.SiteWhole(state)
	if !widen && !narrow {
		return nil
	}
	for p := range packdir.Stored(state) {
		if (widen && p.NarrowedFrom != 0 || narrow && p.Stripe.Geometry() != pack.Narrow) && isSettled(p) {
			groups = append(groups, []*packdir.Pack{p})
		}
		if len(groups) == maxRecoded {
			break
		}
	}
	return groups
}

// recode ends at the first failure, or when the cell has changed so that the packs would stay as they are.
func (s *Service) recode(ctx context.Context, groups [][]*packdir.Pack) error {
	if len(groups) > 0 && groups[0][0].NarrowedFrom != 0 && s.refilling() {
		return s.widenForRoom(ctx, groups)
	}
	for some := range slices.Chunk(groups, batchWorkers) {
		widening := some[0][0].NarrowedFrom != 0
		if widening != s.packs.CanPlace(pack.Wide) || !s.mayMerge() || ctx.Err() != nil {
			return nil
		}
		if err := s.mergeAll(ctx, some); err != nil {
			return err
		}
	}
	return nil
}

// refilling reports whether the cell has its twin's records, and has yet to copy some of its packs.
func (s *Service) refilling() bool {
	return (s.config.Compared == nil || s.config.Compared()) && !s.packs.Whole()
}

// widenForRoom is for a cell that is copying from its twin. Narrowed packs may have filled it, and then only widening
// them lets the copy finish. So it waits neither for that end nor for room to spare: it writes into the headroom, which
// copies leave alone meanwhile, and has the old shards dropped whenever that is used up.
func (s *Service) widenForRoom(ctx context.Context, groups [][]*packdir.Pack) error {
	atTwin, guarded := !s.mayMerge(), s.onTrusted
	if atTwin {
		guarded = func(write shard.Writer) shard.Writer { return write }
		// Other disks may yet take these ones' places, and lack the new shards. That loses nothing which the twin has.
		groups = slices.DeleteFunc(groups[:min(len(groups), maxAskedOfTwin)], func(group []*packdir.Pack) bool { return !s.twinKeepsMembers(ctx, group[0]) })
	}
	for compacted := false; len(groups) > 0 && ctx.Err() == nil && s.packs.CanPlace(pack.Wide) && (atTwin || s.mayMerge()); {
		// The nodes that hold a narrowed pack gain by its widening, and others lose. So those of the fullest go first.
		rooms := s.packs.Cell().Rooms(ctx)
		roomOf := func(group []*packdir.Pack) (sum int64) {
			for _, node := range group[0].Stripe.Nodes {
				sum += rooms[node]
			}
			return sum
		}
		slices.SortStableFunc(groups, func(a, b []*packdir.Pack) int { return cmp.Compare(roomOf(a), roomOf(b)) })
		widened, err := s.widenSome(ctx, groups[:min(len(groups), batchPacks)], guarded(s.packs.Cell().WriteCopyIfFits))
		if vault.KindOf(err) == vault.Full && widened == 0 && compacted && s.config.Peers.Map().Level() >= vault.GuardLevel {
			// The copies of 0.6.0 left no room. One pack at a time, so that the next relieves the nodes which this one fills.
			var failed error
			widened, failed = s.widenSome(ctx, groups[:1], guarded(s.packs.Cell().WriteWidened))
			err = cmp.Or(failed, err)
		}
		full := vault.KindOf(err) == vault.Full
		if full && (widened > 0 || !compacted) {
			err = s.Compact(ctx)
			pace.Sleep(ctx, reliefTick) // the nodes that gained nothing move shards to those that did
		}
		if err != nil {
			return err
		}
		groups, compacted = groups[widened:], full
	}
	return nil
}

// twinKeepsMembers asks by the members' IDs, since a narrowed pack's own is known only here.
func (s *Service) twinKeepsMembers(ctx context.Context, p *packdir.Pack) bool {
	state, release := s.config.Log.Snapshot()
	members := packdir.Members(state, p)
	release()
	return !slices.ContainsFunc(members, func(member *packdir.Pack) bool { return !s.packs.TwinKeeps(ctx, member) })
}

// widenSome ends at the first failure, and returns how many it has done.
func (s *Service) widenSome(ctx context.Context, groups [][]*packdir.Pack, write shard.Writer) (int, error) {
	for i, group := range groups {
		if err := s.merge(ctx, group, write); err != nil {
			return i, err
		}
	}
	return len(groups), nil
}
