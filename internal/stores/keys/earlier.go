package keys

import (
	"context"
	"slices"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// Most of a cell's disks may go back to before a repair while one node keeps the newer log. The log then names a secret
// that those disks never had, and they have one that it has replaced. So a wrap carries those that it replaced: all
// that may not be closed yet, and the last few in any case. They open nothing without four shards of their own, and go
// with the backup's record (R14).

// maxClosedWraps bounds what repairs add to a backup's record while no disk is in doubt, at about 85 bytes each.
const maxClosedWraps = 4

// carryEarlier gives each key's new wrap, whose shards are stored, the wraps that it is to carry.
func (s *Service) carryEarlier(ctx context.Context, keys []*rewriting) {
	if s.Peers.Map().Level() < vault.GuardLevel {
		return
	}
	trusted := sync.OnceValue(func() nodeSet { return s.trustedNodes(ctx) })
	for _, r := range keys {
		last := s.wrapIn(r.backup)
		if len(last.GetNodes()) == 0 {
			continue
		}
		all := append([]*catalog.Wrap{{Secret: last.Secret, Nodes: last.Nodes, Wrapped: last.Wrapped}}, last.Earlier...)
		if len(all) > maxClosedWraps && s.allLiveIn(trusted()) && trusted().holdEnough(r.wrap.Nodes) {
			all = all[:maxClosedWraps]
		}
		r.wrap.Earlier = all
	}
}

// allLiveIn reports whether a set has every live member. Where one node is in doubt, others may be on images of whole
// machines, which know of no other disk. A wrap is small, so none is dropped then.
func (s *Service) allLiveIn(set nodeSet) bool {
	return !slices.ContainsFunc(s.Peers.Members(), func(n *site.Node) bool { return !set[n.Id] && s.Peers.Alive(n.NodeID()) })
}

// earlierWrap returns the wrap of a secret that another has replaced, or nil if that does not carry it.
func earlierWrap(wrap *catalog.Wrap, secret uint64) *catalog.Wrap {
	for _, earlier := range wrap.GetEarlier() {
		if earlier.Secret == secret {
			return earlier
		}
	}
	return nil
}

// openEarlier gives a key whose current secret has too few shards. It returns errGone if no earlier one has enough
// either, and another error if a silent node may make the difference.
func (s *Service) openEarlier(ctx context.Context, b *catalog.Backup) (vault.BackupKey, error) {
	failure := errGone
	for _, wrap := range s.wrapIn(b).GetEarlier() {
		got, err := s.reads.Do(ctx, wrapOf{b.ID(), wrap}, 1)
		if err == nil && !got.isShort() {
			if key, err := s.unwrap(b.ID(), got.shards, wrap.Wrapped); err == nil {
				return key, nil
			}
		}
		// A secret of which nobody has given a shard is taken to be closed.
		if found := got.shards.count(); err != nil || got.isShort() && found > 0 && found+got.silent >= vault.KeyDataShards {
			failure = vault.Errorf(vault.Unavailable, "key of backup %s: holders of an earlier secret do not answer", b.ID())
		}
	}
	return vault.BackupKey{}, failure
}
