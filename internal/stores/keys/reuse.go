package keys

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A cell that is made again from its twin may still have the shards of its keys, since those can lie apart from the
// data folders. It takes them up instead of drawing new ones, so that the log which named them stays good: its
// disks may only not have been mounted.

var foundCall = wire.NewMethod[Blob, Blob]("keys.found", vault.RoleNode, wire.Ordinary)

// serveFound returns the slots of some backups that this node found on its disk, and keeps in doubt.
func (s *Service) serveFound(_ context.Context, _ *vault.Identity, request *Blob) (*Blob, error) {
	ids, err := parseItems(request, idSize, vault.ID16[vault.BackupID])
	reply := new(Blob)
	for _, id := range ids {
		for _, name := range s.foundOf(id) {
			reply.Items, _, _ = s.slots.read(reply.Items, name)
		}
	}
	return reply, err
}

func (s *Service) foundOf(id vault.BackupID) (names []secretName) {
	secrets := s.slots.secrets(id)
	s.doubts.mu.Lock()
	defer s.doubts.mu.Unlock()
	for _, secret := range secrets {
		if name := (secretName{id, secret}); s.doubts.onDisk[name] {
			names = append(names, name)
		}
	}
	return names
}

// foundWrap returns a wrap of the key under such a secret, or nil. While the log's own secret opens the key it
// returns none, since the others are being destroyed.
func (s *Service) foundWrap(ctx context.Context, b *catalog.Backup, key *vault.BackupKey) (*catalog.Wrap, error) {
	if !b.Keyless(s.Peers.Self().SiteID()) && (len(s.foundOf(b.ID())) == 0 || s.StartRead(b).OpensHere(ctx)) {
		return nil, nil //nolint:nilnil // it needs a fresh secret
	}
	wrap, err := s.searches.Do(ctx, namedKey{id: b.ID(), key: *key}, 1)
	// The log still has that secret's wrap, perhaps under an old master secret, which would go on opening it (R32).
	if earlierWrap(s.wrapIn(b), wrap.GetSecret()) != nil {
		return nil, err
	}
	return wrap, err
}

// searchFound wraps each key for which the cell's nodes have found all six shards of one secret.
// For a while it fails rather than do without nodes that may have the rest, since a cell's nodes do not start at once.
func (s *Service) searchFound(ctx context.Context, keys []namedKey) ([]*catalog.Wrap, error) {
	type secret struct {
		shards  Shards
		holders [vault.KeyShards]uint32
	}
	request, places := new(Blob), map[vault.BackupID]int{}
	for i, k := range keys {
		request.Items, places[k.id] = append(request.Items, k.id[:]...), i
	}
	var mu sync.Mutex
	var all sync.WaitGroup
	found := map[secretName]*secret{}
	members := slices.DeleteFunc(slices.Clone(s.Peers.Members()), (*site.Node).GetLeaving)
	silent := len(members)
	for _, node := range members {
		if !s.Peers.Alive(node.NodeID()) {
			continue
		}
		all.Go(func() {
			reply, err := foundCall.Call(ctx, s.Peers.Node(node.NodeID()), request)
			if err != nil {
				return
			}
			slots, _ := parseItems(reply, SlotSize, ParseSlot)
			mu.Lock()
			defer mu.Unlock()
			silent--
			for _, slot := range slots {
				name := secretName{slot.Backup, slot.Secret}
				if found[name] == nil {
					found[name] = new(secret)
				}
				if one := found[name]; int(slot.Position) < vault.KeyShards && !slices.Contains(one.holders[:], node.Id) {
					one.shards[slot.Position], one.holders[slot.Position] = slot.Shard[:], node.Id
				}
			}
		})
	}
	all.Wait()
	wraps := make([]*catalog.Wrap, len(keys))
	for name, one := range found {
		if i, asked := places[name.backup]; asked && one.shards.count() == vault.KeyShards {
			wrapped := s.wrap(&keys[i], &one.shards)
			wraps[i] = &catalog.Wrap{Secret: name.secret, Nodes: one.holders[:], Wrapped: wrapped}
		}
	}
	s.firstSearch.CompareAndSwap(nil, new(time.Now()))
	mayHaveMore := silent >= vault.KeyShards || silent > 0 && len(found) > 0
	if mayHaveMore && slices.Contains(wraps, nil) && time.Since(*s.firstSearch.Load()) < deadGrace {
		return nil, vault.Errorf(vault.Unavailable, "%d nodes that may still have shards of the keys do not answer", silent)
	}
	return wraps, nil
}
