//go:build unix

package stalls_test

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const (
	nextDoor = 200 * time.Microsecond
	farAway  = 20 * time.Millisecond
	// commands is so many that a choice at random would be seen.
	commands = 20
)

// traveller is a machine with a cache, which runs each command as a new process, and counts its connections.
type traveller struct {
	wire.Network
	s     *nodetest.Steered
	cache client.Cache

	mu    sync.Mutex
	trips [vault.Sites]time.Duration
	dials int
}

func newTraveller(s *nodetest.Steered) *traveller {
	return &traveller{Network: &s.Network, s: s, cache: cache.Folder{Path: s.T.TempDir(), Bytes: cache.DefaultBytes}}
}

func (m *traveller) Dial(ctx context.Context, address string) (net.Conn, error) {
	m.mu.Lock()
	trip := m.trips[0]
	if strings.HasPrefix(address, nodetest.SiteNames[1]) {
		trip = m.trips[1]
	}
	m.dials++
	m.mu.Unlock()
	if !pace.Sleep(ctx, trip) {
		return nil, ctx.Err()
	}
	return m.Network.Dial(ctx, address)
}

// moveTo sets the round trips, and returns the connections made since the last move.
func (m *traveller) moveTo(toEast, toWest time.Duration) (dials int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	dials, m.dials, m.trips = m.dials, 0, [vault.Sites]time.Duration{toEast, toWest}
	return dials
}

// backUp returns how many of a number of small backups each site was the home of.
func (m *traveller) backUp(count int) (homes [vault.Sites]int) {
	for range count {
		own := m.s.ClientWith(client.Options{Cache: m.cache, Network: m})
		saved, err := own.Backup(m.s.T.Context(), nodetest.Text("chart"), client.BackupOptions{Source: "laptop"})
		require.NoError(m.s.T, err)
		own.Close()
		homes[saved.ID.Home()]++
	}
	return homes
}

func TestAClientBacksUpAtTheNearerSiteWhereverItIsCarried(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		laptop := newTraveller(s)
		laptop.moveTo(nextDoor, farAway)
		require.Equal(t, [vault.Sites]int{commands, 0}, laptop.backUp(commands))
		require.LessOrEqual(t, laptop.moveTo(farAway, nextDoor), commands+2, "it measures once")
		require.Equal(t, [vault.Sites]int{0, commands}, laptop.backUp(commands))
		require.LessOrEqual(t, laptop.moveTo(farAway, 3*farAway), commands+2, "it measures once")
		require.Equal(t, [vault.Sites]int{commands, 0}, laptop.backUp(commands))
	})
}

func TestAClientThatIsAsFarFromBothSitesUsesBothWithOneConnectionEach(t *testing.T) {
	for trip, measurements := range map[time.Duration]int{nextDoor: 0, farAway: 1} {
		nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
			laptop := newTraveller(s)
			laptop.moveTo(trip, trip+trip/10)
			require.NotContains(t, laptop.backUp(2*commands), 0)
			require.Equal(t, 2*commands+measurements, laptop.moveTo(0, 0))
		})
	}
}

func TestAClientFailsOverFromTheNearerSiteAndGoesBackToIt(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		laptop := newTraveller(s)
		laptop.moveTo(nextDoor, farAway)
		laptop.backUp(commands)

		laptop.moveTo(time.Hour, farAway) // its own way to east is dark, and the sites' link is not
		began := time.Now()
		require.Equal(t, [vault.Sites]int{0, 1}, laptop.backUp(1))
		require.LessOrEqual(t, time.Since(began), nodetest.LongestStall)

		laptop.moveTo(nextDoor, farAway)
		require.Equal(t, [vault.Sites]int{commands, 0}, laptop.backUp(commands))
	})
}
