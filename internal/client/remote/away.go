package remote

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// CheckSite follows an answer that a cell has given without its twin. It fails with ErrReplaced if the twin knows of a successor:
// a replaced site that still runs would take what nobody will ever fetch (R8).
func (c *Cluster) CheckSite(ctx context.Context, s vault.Site, cell vault.CellID) error {
	known := c.Map().Members(s, cell)
	if h := c.hear(ctx, c.Map().Members(s.Other(), cell), new(api.BackupIDs)); h.mapVersion > c.Map().Version {
		_ = c.getMap(ctx, h.newestMap) // the twin is then as good as out of reach
	}
	for _, member := range c.Map().Members(s, cell) {
		if slices.ContainsFunc(known, func(n *site.Node) bool { return n.Id == member.Id }) {
			return nil
		}
	}
	return ErrReplaced
}

// tryAt makes one try. The answer to a query, even a refusal, does not count if it comes from a node that has been replaced.
func (r Route) tryAt(ctx context.Context, node *site.Node, try func(vault.Site, wire.Caller) error) error {
	c, at := r.cluster, node.SiteID()
	to, twin, began := c.pool.At(node.Address, node.NodeID()), cellAt{at.Other(), r.cell}, time.Now()
	apart := to.AnswersApart()
	err := try(at, to)
	if !r.Retry.isQuery() || to.AnswersApart() == apart || vault.Transient(err) {
		return err
	}
	if asked, _ := c.askedOfTwin.Load(twin); asked != nil && !asked.(time.Time).Before(began) {
		return cmp.Or(c.checkListed(at, to, r.cell), err)
	}
	_, replaced := c.hearOfTwin(ctx, at, to, r.cell, nil)
	return cmp.Or(replaced, err)
}

// Refuses reports whether every node of the route's cell at a site refuses connections. Then no link is to blame.
func (r Route) Refuses(ctx context.Context, s vault.Site) bool {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	return !slices.ContainsFunc(r.cluster.Map().Members(s, r.cell), func(n *site.Node) bool {
		return !errors.Is(r.cluster.pool.Connect(ctx, n.Address, n.NodeID()), syscall.ECONNREFUSED)
	})
}
