package fetch

import (
	"context"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// mostKnownPacks is the size at which knownHolders starts afresh.
const mostKnownPacks = 4096

// knownHolders remembers which nodes have the shards of the packs that were read lately. It may be out of date.
type knownHolders struct {
	mu     sync.Mutex
	byPack map[packAt]*api.Holders
}

type packAt struct {
	site vault.Site
	pack vault.PackID
}

func (k *knownHolders) get(at packAt) *api.Holders {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.byPack[at]
}

// set forgets the pack if holders is nil.
func (k *knownHolders) set(at packAt, holders *api.Holders) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.byPack == nil || len(k.byPack) >= mostKnownPacks {
		k.byPack = map[packAt]*api.Holders{}
	}
	k.byPack[at] = holders
}

// geometryOf is zero for holders that are nil or malformed.
func geometryOf(h *api.Holders) pack.Geometry {
	return pack.GeometryOf(h.GetDataShards(), uint32(len(h.GetNodes()))-h.GetDataShards())
}

// findHolders chooses a site, and gives each of one cell's packs its holders there, if they can be learnt.
func (r *Reader) findHolders(ctx context.Context, route remote.Route, packs []*packRead) (site vault.Site, err error) {
	err = r.atOpenSite(ctx, route, func(s vault.Site, node wire.Caller) error {
		site = s
		request := &api.ReadRequest{Backup: r.ID[:], Part: api.ReadPart_HOLDERS_ONLY}
		var unknown []*packRead
		for _, p := range packs {
			p.holders = r.holders.get(p.at(s))
			if p.holders == nil {
				unknown, request.Refs = append(unknown, p), p.refs[0].Append(request.Refs)
			}
		}
		if len(unknown) == 0 {
			return nil
		}
		reply, err := api.Read.Call(ctx, route.Direct(s, unknown[0].refs[0].Pack.Cell(), node), request)
		for i, holders := range reply.GetHolders() {
			if i < len(unknown) && geometryOf(holders) != 0 {
				unknown[i].holders = holders
				r.holders.set(unknown[i].at(s), holders)
			}
		}
		return err
	})
	return site, err
}
