//go:build unix

package released_test

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/node"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

// runStore starts a store's nodes, and calls check with a client of each site.
func runStore(t *testing.T, dir string, check func(*client.Client)) {
	s := startStore(t, dir)
	defer s.stop()
	for _, site := range nodetest.SiteNames {
		check(s.tester(site))
	}
}

// runningStore is an unpacked archive whose nodes run.
type runningStore struct {
	t       *testing.T
	dir     string
	network testnet.Memory
	nodes   sync.WaitGroup
	cancel  context.CancelFunc
	clients []*client.Client
}

func startStore(t *testing.T, dir string) *runningStore {
	configs, err := filepath.Glob(filepath.Join(dir, "nodes", "*", "node.json"))
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	s := &runningStore{t: t, dir: dir, cancel: cancel}
	for _, path := range configs {
		cfg, err := config.LoadNode(path)
		require.NoError(t, err)
		cfg.Dev = false
		s.nodes.Go(func() {
			assert.NoError(t, node.RunOn(ctx, cfg, node.Host{FS: vfs.Default, Network: &s.network, Logger: slog.New(slog.DiscardHandler)}))
		})
	}
	return s
}

func (s *runningStore) stop() {
	for _, c := range s.clients {
		c.Close()
	}
	s.cancel()
	s.nodes.Wait()
}

// tester returns a client with every role, once the cluster is healthy.
func (s *runningStore) tester(site string) *client.Client {
	secrets, err := config.LoadCluster(filepath.Join(s.dir, "dev-cluster.json"))
	require.NoError(s.t, err)
	credential, err := secrets.Client(vault.Identity{Name: "tester", Roles: vault.AnyUser, Source: vault.AnySource})
	require.NoError(s.t, err)
	c := s.connect(credential, site)
	require.NoError(s.t, c.WaitHealthy(s.t.Context(), 3*time.Minute))
	return c
}

func (s *runningStore) connect(credential *config.Client, site string) *client.Client {
	c, err := client.New(credential, client.Options{Site: site, Cache: client.NoCache{}, Network: &s.network})
	require.NoError(s.t, err)
	s.clients = append(s.clients, c)
	return c
}
