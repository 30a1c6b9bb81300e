package compare

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A manifest has room for only so many unread paths, and one that it does not list looks like a deleted one. If an
// earlier backup may have such a path, the new one gets a blind gap: a tag of its own that stands for no path, so that it
// stands in for no earlier backup (R17). Later backups carry that tag on, until one lists all that it could not read.

// blindGaps bounds their tags, by which they are known from the tags of paths.
const blindGaps = 1 << 20

func isBlind(tag uint32) bool { return tag < blindGaps }

// mayHide reports whether the backup may have unread paths that it does not list. Clients up to 0.6.0 do not say.
func (n Newcomer) mayHide() bool {
	c := n.Manifest.Coverage
	return n.Manifest.MoreUnread || n.Incomplete && c != nil && c.Switches == nil
}

// isVague is mayHide without the old clients' backups that have no gap, and so have lost nothing under what they list.
func (n Newcomer) isVague(gaps policy.Omissions) bool {
	return n.Manifest.MoreUnread || len(gaps) > 0 && n.mayHide()
}

// carriedOn returns the blind gap that the backup may take over from the last, if any.
func (n Newcomer) carriedOn(last *catalog.Backup) policy.Omissions {
	if !n.mayHide() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(last.Gaps), func(tag uint32) bool { return !isBlind(tag) })
}

// withBlindGap adds it to the backup's gaps, if it needs one. replaced are the last backups that it could stand in for.
func (s *Service) withBlindGap(
	ctx context.Context, p pairing, unread unreadPaths, gaps policy.Omissions, replaced []*openBackup,
) (policy.Omissions, error) {
	if !p.isVague(gaps) {
		return gaps, nil
	}
	for _, b := range replaced {
		switch hides, err := s.mayHideFrom(ctx, p.Newcomer, unread, gaps, b); {
		case err != nil:
			return nil, err
		case hides:
			return append(gaps, s.Keys.Gap(p.Source, api.PathDigest("\x00"+p.last.ID().String()))%blindGaps), nil
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(gaps, p.carriedOn(p.last))))), nil
}

// mayHideFrom reports whether an unlisted path may be one that an earlier backup has, or one whose loss its record notes.
func (s *Service) mayHideFrom(ctx context.Context, n Newcomer, unread unreadPaths, gaps policy.Omissions, b *openBackup) (hides bool, _ error) {
	known := slices.Concat(unread.tags(), gaps)
	forgotten := slices.DeleteFunc(slices.Concat(b.Gaps, b.Lacks), func(tag uint32) bool { return isBlind(tag) || slices.Contains(known, tag) })
	vouched := n.Manifest.UnlistedAbsentFrom == b.ID().String()
	if vouched && len(forgotten) == 0 {
		return false, nil
	}
	whole := map[uint64]bool{}
	err := n.Unshared(ctx, b.tree.Refs.Has, func(e *tree.Entry) error {
		if e.Kind == tree.Dir || e.Torn {
			return nil
		}
		digest := api.PathDigest(e.Path)
		if whole[digest] = true; len(forgotten) > 0 {
			mended := s.Keys.Gap(n.Source, digest)
			forgotten = slices.DeleteFunc(forgotten, func(tag uint32) bool { return tag == mended })
		}
		return nil
	})
	if err != nil || vouched || len(forgotten) > 0 {
		return len(forgotten) > 0, err
	}
	err = b.tree.Unshared(ctx, n.Refs.Has, func(e *tree.Entry) error { // its client does not say, so a deletion counts too
		digest := api.PathDigest(e.Path)
		_, listed := unread[digest]
		hides = hides || e.Kind != tree.Dir && !e.Torn && !listed && !whole[digest]
		return nil
	})
	return hides, err
}
