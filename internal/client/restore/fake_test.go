//go:build linux

package restore_test

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/formats/tree/treetest"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

const (
	east, west   = vault.Site(0), vault.Site(1)
	nodesPerSite = 3
	chunkBytes   = 4 << 10
)

// gateways are real servers with real certificates, in front of backups held in memory.
type gateways struct {
	late       atomic.Bool  // leases have run out when they arrive
	leaseFor   atomic.Int64 // if not 30 s
	incomplete atomic.Bool  // of every backup

	t       testing.TB
	store   *treetest.Store
	network *testnet.Memory
	config  *config.Client
	servers [vault.Sites][]*wire.Server

	backups  sync.Map                     // of vault.BackupID to its root
	manifest atomic.Pointer[api.Manifest] // of every backup, but for its root
	lost     [vault.Sites]sync.Map
	spoiled  [vault.Sites]sync.Map
	away     [vault.Sites]sync.Map // of vault.PackID: too few of its nodes answer
	reads    [vault.Sites]atomic.Int64
	calls    atomic.Int64
	served   atomic.Int64 // bytes
	// before runs ahead of each call, and may fail it.
	before atomic.Pointer[func(s vault.Site, method string) error]
}

func newGateways(t testing.TB) *gateways {
	m := &site.Map{Version: 1, Sites: []*site.SiteInfo{{Name: "east"}, {Name: "west"}}, Cells: []*site.Cell{{}}, Settings: site.DefaultSettings()}
	for i := range uint32(vault.Sites * nodesPerSite) {
		m.Nodes = append(m.Nodes, &site.Node{Id: i + 1, Name: fmt.Sprint("node-", i), Site: i / nodesPerSite, Address: fmt.Sprintf("node-%d:1", i)})
	}
	secrets, err := config.NewCluster(m)
	require.NoError(t, err)
	g := &gateways{t: t, network: &testnet.Memory{}}
	g.config, err = secrets.Client(vault.Identity{Name: "tester", Roles: vault.RoleRestore})
	require.NoError(t, err)
	g.store = treetest.NewStore(chunk.NewCodec(g.config.DedupSecret))
	for _, node := range m.Nodes {
		nodeConfig, err := secrets.Node(node.NodeID(), "unused")
		require.NoError(t, err)
		server := wire.NewServer(wire.ServerConfig{TLS: nodeConfig.ServerTLS(), Identify: pki.Identify})
		g.serve(server, node.SiteID())
		listener, err := g.network.Listen(node.Address)
		require.NoError(t, err)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Close)
		g.servers[node.Site] = append(g.servers[node.Site], server)
	}
	return g
}

func (g *gateways) find(s vault.Site, method string, id []byte) (vault.Pointer, error) {
	g.calls.Add(1)
	if before := g.before.Load(); before != nil {
		if err := (*before)(s, method); err != nil {
			return vault.Pointer{}, err
		}
	}
	root, ok := g.backups.Load(vault.BackupID(id))
	if !ok {
		return vault.Pointer{}, vault.Errorf(vault.NotFound, "no such backup")
	}
	return root.(vault.Pointer), nil
}

func (g *gateways) serve(server *wire.Server, s vault.Site) {
	leaseFor := func() int64 {
		if g.late.Load() {
			return 0
		}
		return cmp.Or(g.leaseFor.Load(), int64(30*time.Second))
	}
	api.Open.Handle(server, func(_ context.Context, _ *vault.Identity, r *api.OpenRequest) (*api.OpenReply, error) {
		root, err := g.find(s, api.Open.Name, r.Backup)
		manifest := &api.Manifest{Root: root.Append(nil), Paths: g.manifest.Load().GetPaths(), Coverage: g.manifest.Load().GetCoverage()}
		return &api.OpenReply{Backup: &api.Backup{Id: r.Backup, Incomplete: g.incomplete.Load()}, Manifest: manifest, Lease: 1, LeaseFor: leaseFor()}, err
	})
	api.Lease.Handle(server, func(_ context.Context, _ *vault.Identity, r *api.LeaseRequest) (*api.LeaseReply, error) {
		_, err := g.find(s, api.Lease.Name, r.Backup)
		return &api.LeaseReply{LeaseFor: leaseFor()}, err
	})
	api.Read.Handle(server, func(ctx context.Context, _ *vault.Identity, r *api.ReadRequest) (*api.ReadReply, error) {
		if _, err := g.find(s, api.Read.Name, r.Backup); err != nil {
			return nil, err
		}
		g.reads[s].Add(1)
		refs, err := vault.ParseRefs(r.Refs)
		for _, ref := range refs {
			if _, away := g.away[s].Load(ref.Pack); away {
				time.Sleep(time.Second)
				return nil, vault.Errorf(vault.Unavailable, "too few of its nodes answer")
			}
		}
		reply := new(api.ReadReply)
		// Replies stop early, as a real gateway's may.
		for _, ref := range refs[:min(len(refs), 300)] {
			sealed := g.sealed(ctx, s, ref)
			reply.Lengths, reply.Sealed = append(reply.Lengths, uint32(len(sealed))), append(reply.Sealed, sealed...)
		}
		g.served.Add(int64(len(reply.Sealed)))
		return reply, err
	})
}

func (g *gateways) sealed(ctx context.Context, s vault.Site, ref vault.Ref) []byte {
	plain, err := g.store.Fetch(ctx, []vault.Pointer{{Ref: ref}})
	if _, lost := g.lost[s].Load(ref); lost || err != nil {
		return nil
	}
	sealed := g.store.Codec.Seal(nil, new(g.store.Codec.Key(plain[0])), plain[0])
	if _, spoiled := g.spoiled[s].Load(ref); spoiled {
		sealed[len(sealed)/2]++
	}
	return sealed
}

func (g *gateways) onCall(before func(s vault.Site, method string) error) { g.before.Store(&before) }

func (g *gateways) kill(s vault.Site) {
	for _, server := range g.servers[s] {
		server.Close()
	}
}

func (g *gateways) client(siteName string) *client.Client {
	c, err := client.New(g.config, client.Options{Site: siteName, Cache: client.NoCache{}, Network: g.network})
	require.NoError(g.t, err)
	g.t.Cleanup(c.Close)
	return c
}

// save stores a backup whose home is east. It adds the top folder.
func (g *gateways) save(entries ...tree.Entry) vault.BackupID {
	return g.saveUnder(folder("", 0o751), entries...)
}

func (g *gateways) saveUnder(top tree.Entry, entries ...tree.Entry) vault.BackupID {
	root, err := g.store.Build(append(entries, top))
	require.NoError(g.t, err)
	id := vault.NewBackupID(0, east, 1, rand.Uint64())
	g.backups.Store(id, root)
	return id
}

func (g *gateways) file(path string, content []byte) tree.Entry {
	e, err := g.store.File(path, content, chunkBytes)
	require.NoError(g.t, err)
	return stamped(e)
}
