package repair

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// waivers names the slots that this node's shards may lack: nobody can read them, and the twin does not
// keep them. A commit needs both sites, so no backup has them and no claim gets them. They are dead,
// and this site's cleanup has yet to find that out. After a restart the twin is asked again.
type waivers struct {
	mu    sync.Mutex
	packs map[vault.PackID]waiver
}

type waiver struct {
	slots refset.Slots
	// These are set if the twin lacks the whole pack, which may be on its way there.
	since, review time.Time
}

func (w waiver) due() bool { return !w.review.IsZero() && !time.Now().Before(w.review) }

func (w *waivers) grant(id vault.PackID, slots refset.Slots, final bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if slots.Empty() {
		delete(w.packs, id)
		return
	}
	granted := waiver{slots: slots}
	if now := time.Now(); !final {
		if granted.since = w.packs[id].since; granted.since.IsZero() {
			granted.since = now
		}
		granted.review = now.Add(min(max(now.Sub(granted.since), auditTick), auditIdle))
	}
	w.packs[id] = granted
}

// needed returns the slots that a shard of the pack must have, and whether to ask the twin about the others again.
func (w *waivers) needed(p *packdir.Pack) (slots refset.Slots, due bool) {
	if p.Lost {
		return p.KeptSlots(), false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	found := w.packs[p.PackID()]
	return p.KeptSlots().AndNot(found.slots), found.due()
}

func (w *waivers) anyDue() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, one := range w.packs {
		if one.due() {
			return true
		}
	}
	return false
}

// prune forgets those that have ended, and those that are due for a shard which is not this node's.
func (w *waivers) prune(state rsm.Reader, self uint32) {
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(w.packs, func(id vault.PackID, one waiver) bool {
		p := packdir.Get(state, id)
		return p == nil || p.Lost || p.KeptSlots().And(one.slots).Empty() || one.due() && !slices.Contains(p.GetStripe().GetNodes(), self)
	})
}

// judge reports whether slots that neither site gave make the pack lost, and waives them if not.
// A mark that is there stays, since it may be the one that noteUncopied made.
func (s *Service) judge(ctx context.Context, p *packdir.Pack, missing refset.Slots) (lost bool, err error) {
	if p.Lost {
		return true, nil
	}
	kept, hasAll := refset.Set{}, true
	for id, slots := range refset.Of(s.packs.RefsOf(p.PackID(), missing)...) {
		theirs, has, err := s.packs.TwinKeeps(ctx, id)
		if err != nil {
			return false, err
		}
		if hasAll = hasAll && has; !theirs.And(slots).Empty() {
			kept[id] = theirs
		}
	}
	if len(kept) == 0 {
		s.waived.grant(p.PackID(), missing, hasAll)
		return false, nil
	}
	// The pack may have got there after the read.
	arrived, err := s.packs.TwinReads(ctx, kept)
	if arrived {
		err = vault.Errorf(vault.Unavailable, "repairing pack %s: it has only just reached the other site", p.PackID())
	}
	return true, err
}
