package sim

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/bench/history"
)

func (w *world) connect() *client.Client {
	return must(client.New(w.admin, client.Options{Cache: client.NoCache{}, Network: w}))
}

// Dial gives a client a connection that may stall.
func (w *world) Dial(ctx context.Context, address string) (net.Conn, error) {
	return (&history.Jam{Network: &w.network, Copies: &w.background, Delay: func(int64) time.Duration {
		if !w.befalls(w.stalled) {
			return 0
		}
		w.count("clients: a request is late, and its reply lost")
		return 1 + w.lateness()
	}}).Dial(ctx, address)
}

// Listen completes client.Network.
func (w *world) Listen(address string) (net.Listener, error) { return w.network.Listen(address) }

// Cache implements history.Simulation.
func (w *world) Cache() client.Cache { return &w.cache }

type cache struct{ values sync.Map }

func (c *cache) Put(key [32]byte, value []byte) { c.values.Store(key, value) }

func (c *cache) Get(key [32]byte) []byte {
	found, _ := c.values.Load(key)
	value, _ := found.([]byte)
	return value
}
