// Package client backs up to, restores from and manages a Lockvault cluster.
//
// A method that returns nil has done all that it says. Any other error has a Kind,
// which says whether anything may have changed: test it with errors.Is or KindOf.
// Failures of single nodes, and of a site where the other can answer, are not errors.
package client

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/browse"
	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/keyring"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Options adjust a Client. The zero value is right for most.
type Options struct {
	// Site names the only site to talk to. If it is empty, the client picks one and fails over.
	Site string
	// Cache replaces the folder under XDG_CACHE_HOME.
	Cache Cache
	// Network replaces TCP, and the proxy that HTTPS_PROXY and NO_PROXY may name for it.
	Network Network
}

// Client acts with one credential. It is safe for concurrent use, and cheap to
// make: it connects only when it is first used.
type Client struct {
	config  *Config
	pool    *wire.Pool
	cluster *remote.Cluster
	codec   *chunk.Codec
	cache   Cache
	browsed *browse.Cache // shared by all that OpenFS returns
	// only, if set, keeps a copy of the client to one site.
	only *vault.Site
	// life ends with Close.
	life context.Context
	end  context.CancelCauseFunc
}

// Open makes a client from a config file.
func Open(configPath string, options Options) (_ *Client, failure error) {
	defer giveKind(&failure)
	loaded, err := config.LoadClient(configPath)
	if err != nil {
		return nil, err
	}
	return New(loaded, options)
}

// New makes a client from a config, which many clients may share and none may change.
func New(cfg *Config, options Options) (_ *Client, failure error) {
	defer giveKind(&failure)
	c := &Client{config: cfg, codec: chunk.NewCodec(cfg.DedupSecret), cache: options.Cache, browsed: new(browse.Cache)}
	c.life, c.end = context.WithCancelCause(context.Background())
	if c.cache == nil {
		c.cache = cache.ForUser()
	}
	sessions := cfg.Trust.NewSessions(cfg.Credential, cfg.Map.GetCredentials().GetDate(), c.cache, c.siteOf)
	sessions.Departures = func() uint32 { return c.cluster.Map().Departures() }
	network := &remote.TimedNetwork{Network: options.Network}
	behindProxy := false
	if options.Network == nil {
		network.Network, behindProxy = systemNetwork(cfg.Map)
	}
	dialling := wire.PoolConfig{Network: network, Sessions: sessions, Identify: keyring.IdentifyNode(func() *site.Map { return c.cluster.Map() })}
	dialling.Sparing = func() bool { return behindProxy || c.cluster.IsNarrow() }
	if behindProxy {
		dialling.Patience = wire.ProxyPatience
	}
	c.pool = wire.NewPool(dialling)
	var err error
	if c.cluster, err = remote.New(c.pool, cfg.Map, c.cache, options.Site); err != nil {
		return nil, err
	}
	c.cluster.Self = cfg.Identity
	c.cluster.Watch(network)
	return c, nil
}

func systemNetwork(m *site.Map) (_ wire.Network, behindProxy bool) {
	proxied := wire.ProxyFromEnvironment(wire.TCP{})
	if proxied == nil {
		return wire.TCP{}, false
	}
	return proxied, slices.ContainsFunc(m.GetNodes(), func(n *site.Node) bool { return proxied.Carries(n.Address) })
}

func (c *Client) siteOf(id vault.NodeID) (vault.Site, bool) {
	node := c.cluster.Map().Node(id)
	return vault.Site(node.GetSite()), node != nil
}

// anywhere reaches a cell at any site that the client may talk to, and waits out an election there.
func (c *Client) anywhere(cell vault.CellID) remote.Route {
	if c.only != nil {
		return c.cluster.Cell(*c.only, cell).With(remote.Change)
	}
	return c.cluster.Anywhere(cell).With(remote.Change)
}

// FollowNodes learns of the cluster's new nodes until ctx ends. A program that keeps one client for long should run it
// in the background, or it cannot fail over to a site that has been replaced meanwhile.
func (c *Client) FollowNodes(ctx context.Context) { c.anywhere(0).FollowNodes(ctx) }

// Close ends the client's connections, and fails any call that is still running.
func (c *Client) Close() {
	c.end(vault.Errorf(Unavailable, "the client is closed"))
	c.cluster.Close()
	c.pool.Close()
}

// untilClosed is for a call that may wait for something other than the cluster.
func (c *Client) untilClosed(ctx context.Context) (_ context.Context, done func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(c.life, func() { cancel(context.Cause(c.life)) })
	return ctx, func() { stop(); cancel(nil) }
}
