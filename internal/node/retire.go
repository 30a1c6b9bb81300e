package node

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/node/rebuild"
	"github.com/lockvault/lockvault/internal/protocol/keyring"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const (
	// mapCheck is how often a node that is out of touch asks whether the cluster has changed shape.
	mapCheck   = 2 * time.Second
	mapTimeout = 5 * time.Second
)

// roll says which nodes a map has shut out for good (R8).
type roll struct {
	siteMap     *site.Map
	listed      map[vault.NodeID]*site.Node
	next        vault.NodeID // this ID and later ones are from newer maps
	retiresSelf bool

	ring *keyring.Ring
	// ownRefusal is why the map's generation of the master secret shuts this node out.
	ownRefusal error
	signed     sync.Map // the identities whose proofs have been checked
}

// checkKey refuses a node whose config is from a master secret that has been replaced (R32).
func (r *roll) checkKey(id *vault.Identity) error {
	if r.ring.Generation == nil || !id.Has(vault.RoleNode) || id.Key == "" {
		return nil
	}
	if listed := r.ring.Generation.Admission(id.Node); listed != nil && string(listed.Key) == id.Key {
		return nil
	}
	if _, known := r.signed.Load(*id); known {
		return nil
	}
	err := keyring.CheckNode(r.ring.Generation, id)
	if err == nil {
		r.signed.Store(*id, true)
	}
	return err
}

func (n *node) ring() *keyring.Ring { return n.roll.Load().ring }

func (r *roll) retires(id *vault.Identity) bool {
	return id.Has(vault.RoleNode) && (id.Incarnation < r.siteMap.Sites[id.Site].Incarnation || r.hasDropped(id.Node))
}

func (r *roll) hasDropped(id vault.NodeID) bool { return id < r.next && r.listed[id] == nil }

// isNamesake reports whether a caller is a node of a second cluster, which has given its ID to a node at the other site.
func (r *roll) isNamesake(id *vault.Identity) bool {
	listed := r.listed[id.Node]
	return id.Has(vault.RoleNode) && listed != nil && listed.SiteID() != id.Site
}

func (r *roll) isUnheardOf(id *vault.Identity) bool {
	return id.Has(vault.RoleNode) && id.Node >= r.next
}

func (n *node) takeRoll(m *site.Map) {
	r := &roll{siteMap: m, listed: make(map[vault.NodeID]*site.Node, len(m.Nodes)), next: m.NextNode()}
	for _, listed := range m.Nodes {
		r.listed[listed.NodeID()] = listed
	}
	r.retiresSelf, r.ring = r.retires(n.identity), n.config.Ring(m)
	r.ownRefusal = r.checkKey(n.identity)
	if r.ownRefusal == nil && !r.ring.Whole() && !n.config.Lend { // a lender opens nothing
		r.ownRefusal = vault.Errorf(vault.Unavailable, "%s lacks the cluster's master secret: make its config again with lockvault node config", n.identity.Name)
	}
	if n.roll.Store(r); r.retiresSelf {
		n.retiring.Do(func() { close(n.retired) })
	}
}

func (n *node) errRetired() error {
	return vault.Errorf(vault.Failed, "%s has been replaced or removed, and will never serve again: wipe its disk", n.config.Self().Name)
}

// watchMap ends the node once it is retired. A node in a working cell is told of
// new maps; any other may be left over from an old one, and must ask.
func (n *node) watchMap(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-n.retired:
			if err := n.rebuild.CatchUpOnErasures(ctx); err != nil {
				n.logger.Warn("this node may keep key shards of erased backups", "error", err)
			}
			return n.errRetired()
		case <-time.After(pace.ToBeat(mapCheck)):
		}
		if leader, _ := n.cell.Leader(); leader == 0 || n.rebuild.Stage() < rebuild.Stage_SETTLED {
			n.askForMap(ctx)
		}
	}
}

// askForMap is repeated if it fails, as it does whenever the others are down.
func (n *node) askForMap(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, mapTimeout)
	defer cancel()
	if self := n.peers.Self(); !n.peers.Map().Cells[self.Cell].TakesPacks() {
		_ = n.settings.Refresh(ctx, n.peers.Cell(self.SiteID(), 0)) // neither half of a new cell may have a leader, who would be told
	}
	if n.settings.Refresh(ctx, site.Twin(n.peers)) != nil {
		members := n.peers.Members()
		if len(members) > 0 {
			_ = n.settings.Refresh(ctx, n.peers.Node(members[rand.N(len(members))].NodeID()))
		}
	}
}
