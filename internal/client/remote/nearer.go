package remote

import (
	"context"
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A backup that is sent to the far site crosses the link between the sites twice. So a client starts at the nearer site,
// or at random if neither is clearly nearer. Opening a connection takes one round trip, which measures a site for free.
// The other site is measured, by a connection that carries nothing, only if the cache cannot answer for it.
//
// For example, a new machine at east starts at west and finds it 20 ms away. It measures east at 0.2 ms, notes both, and
// goes there. Later commands start at east, and make one connection. Carried to west, it finds east far, and measures again.

const (
	distancesPurpose = "round trips v1 "
	// nearEnough is a round trip that no site can clearly beat.
	nearEnough = time.Millisecond
	// A note of the round trips lasts distancesLife, or only unansweredLife if the other site did not answer.
	distancesLife  = 30 * 24 * time.Hour
	unansweredLife = time.Hour
)

// clearlyLonger allows for the noise of a single measurement.
func clearlyLonger(trip, than time.Duration) bool { return trip > than+than/2+nearEnough }

// TimedNetwork is a wire.Network that notes the round trip of its first connection to each address, and how the last dial went.
type TimedNetwork struct {
	wire.Network
	trips sync.Map // of time.Duration, by address
	dials dials
}

// Dial implements wire.Network.
func (n *TimedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	end := n.dials.begin(ctx, address)
	conn, trip, err := n.dialTimed(ctx, address)
	end(err)
	if err == nil {
		n.trips.LoadOrStore(address, trip)
	}
	return conn, err
}

func (n *TimedNetwork) dialTimed(ctx context.Context, address string) (net.Conn, time.Duration, error) {
	began := time.Now()
	conn, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, 0, err
	}
	return conn, roundTrip(conn, time.Since(began)), nil
}

// distances is the cache's note of the round trip to each site.
type distances struct {
	Trips [vault.Sites]time.Duration
	Until int64 // Unix seconds
}

// nearest reports false if neither site is clearly nearer.
func (d *distances) nearest() (vault.Site, bool) {
	for s := range vault.Site(vault.Sites) {
		if d != nil && clearlyLonger(d.Trips[s.Other()], d.Trips[s]) {
			return s, true
		}
	}
	return 0, false
}

// holds reports whether the note can still be gone by, now that a site has been found so far away.
func (d *distances) holds(s vault.Site, trip time.Duration) bool {
	if d == nil {
		return false
	}
	left := time.Until(time.Unix(d.Until, 0))
	unmoved := !clearlyLonger(trip, d.Trips[s]) || clearlyLonger(d.Trips[s.Other()], trip)
	return unmoved && left > 0 && left <= distancesLife
}

// nearness is what a Cluster knows of how far the sites are.
type nearness struct {
	network *TimedNetwork // if nil, it knows nothing
	noted   atomic.Pointer[distances]
	checked pace.Once
}

// Watch has routes start at the nearer site, and at nodes within reach. The network must be the pool's. Call it before any other method.
func (c *Cluster) Watch(network *TimedNetwork) {
	c.reach.network = network
	if len(c.sites) < vault.Sites {
		return
	}
	c.near.network = network
	kept, noted := c.getNote(c.cacheKey(distancesPurpose, "")), new(distances)
	if _, err := binary.Decode(kept, binary.BigEndian, noted); err == nil {
		c.near.noted.Store(noted)
	}
}

// nearerFirst leaves the order as it is unless a site is clearly nearer.
func (c *Cluster) nearerFirst(sites []vault.Site) []vault.Site {
	if s, known := c.near.noted.Load().nearest(); known && len(sites) == vault.Sites {
		return []vault.Site{s, s.Other()}
	}
	return sites
}

// checkDistances follows a connection to a node. The first time, it measures the other site if need be.
func (c *Cluster) checkDistances(ctx context.Context, connected *site.Node, line []*site.Node) {
	if c.near.network == nil {
		return
	}
	c.near.checked.Do(func() {
		timed, _ := c.near.network.trips.Load(connected.Address)
		trip, _ := timed.(time.Duration)
		here := connected.SiteID()
		other := slices.IndexFunc(line, func(n *site.Node) bool { return n.Site != connected.Site })
		if trip <= nearEnough || other < 0 || c.health.Has(here.Other(), site.Failed) || c.near.noted.Load().holds(here, trip) {
			return
		}
		fresh, life := &distances{Trips: [vault.Sites]time.Duration{trip, trip}}, unansweredLife
		ctx, cancel := context.WithTimeout(ctx, hedgeAfter)
		defer cancel()
		if conn, otherTrip, err := c.near.network.dialTimed(ctx, line[other].Address); err == nil {
			_ = conn.Close()
			fresh.Trips[here.Other()], life = otherTrip, distancesLife
		}
		fresh.Until = time.Now().Add(life).Unix()
		c.near.noted.Store(fresh)
		note, _ := binary.Append(nil, binary.BigEndian, fresh) // its size is fixed
		c.putNote(c.cacheKey(distancesPurpose, ""), note)
	})
}
