package node_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/node"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

// patience is in simulated time.
const patience = 3 * time.Minute

var (
	siteNames = []string{"east", "west"}
	nodeLogs  = flag.Bool("node-logs", false, "print the nodes' logs")
)

// cluster is two sites of real nodes in one process, with disks that forget what was not synced.
type cluster struct {
	t       *testing.T
	secrets *config.Cluster
	network testnet.Memory
	shape
	machines []*machine
	clients  []*client.Client
}

type machine struct {
	config  *config.Node
	disk    *disktest.Disk
	process *process
}

// process is one run of a node, and its view of the network. Once it is dead it says nothing more.
type process struct {
	wire.Network
	dead   atomic.Bool
	muted  atomic.Pointer[chan struct{}] // closed when it may speak and hear again
	apart  sync.Map                      // the addresses that it cannot reach
	ailing atomic.Pointer[ailment]
	stop   context.CancelFunc
	ended  chan error
}

// shape is how a cluster differs from the smallest.
type shape struct {
	spareNodes      int // at each site
	clientBytes     int64
	uploadTimeout   time.Duration
	cleanupInterval time.Duration
	deadline        time.Duration // of compaction
	capacity        uint64        // of each node
	mount           func(vfs.FS) vfs.FS
}

func newCluster(t *testing.T) *cluster { return newClusterOf(t, shape{}) }

func newClusterOf(t *testing.T, shape shape) *cluster {
	if shape.mount == nil {
		shape.mount = func(disk vfs.FS) vfs.FS { return disk }
	}
	chosen := config.Settings{ChunkSize: 4 << 10, UploadTimeout: cmp.Or(shape.uploadTimeout, 10*time.Second), CleanupInterval: shape.cleanupInterval, CompactionDeadline: shape.deadline}
	m := &site.Map{Version: 1, Cells: []*site.Cell{{}}, Settings: chosen.Over(site.DefaultSettings())}
	for s, name := range siteNames {
		m.Sites = append(m.Sites, &site.SiteInfo{Name: name})
		for i := range config.MinCellNodes + shape.spareNodes {
			host := fmt.Sprintf("%s-%d", name, i)
			m.Nodes = append(m.Nodes, &site.Node{Id: uint32(len(m.Nodes) + 1), Name: host, Site: uint32(s), Address: host + ":1"})
		}
	}
	secrets, err := config.NewCluster(m)
	require.NoError(t, err)
	c := &cluster{t: t, secrets: secrets, shape: shape}
	for _, n := range m.Nodes {
		cfg, err := secrets.Node(n.NodeID(), "/data")
		require.NoError(t, err)
		cfg.StateDir, cfg.Capacity = stateDir, shape.capacity
		c.machines = append(c.machines, &machine{config: cfg, disk: disktest.New()})
	}
	c.start(c.machines)
	return c
}

func (c *cluster) site(s int) []*machine {
	count := len(c.machines) / vault.Sites
	return c.machines[s*count:][:count]
}

func (c *cluster) client(siteName string) *client.Client { return c.clientOn(siteName, &c.network) }

func (c *cluster) clientOn(siteName string, network wire.Network) *client.Client {
	return c.clientWith(client.Options{Site: siteName, Cache: client.NoCache{}, Network: network})
}

func (c *cluster) clientWith(options client.Options) *client.Client {
	cfg, err := c.secrets.Client(vault.Identity{Name: "tester", Roles: vault.AnyUser, Source: vault.AnySource})
	require.NoError(c.t, err)
	made, err := client.New(cfg, options)
	require.NoError(c.t, err)
	c.clients = append(c.clients, made)
	return made
}

func (c *cluster) start(machines []*machine) {
	c.prepare(machines)
	c.run(machines)
}

// prepare gives the machines processes that have yet to run.
func (c *cluster) prepare(machines []*machine) {
	for _, m := range machines {
		m.process = &process{Network: &c.network, stop: func() {}, ended: make(chan error, 1)}
	}
}

func (c *cluster) run(machines []*machine) {
	logger := slog.New(slog.DiscardHandler)
	if *nodeLogs {
		logger = slog.New(slog.NewTextHandler(c.t.Output(), nil))
	}
	for _, m := range machines {
		ctx, stop := context.WithCancel(context.Background())
		p := m.process
		p.stop = stop
		host := node.Host{FS: errorfs.Wrap(c.mount(m.disk), p.diskDelay()), Network: p, Logger: logger, ClientBytes: c.clientBytes}
		go func() { p.ended <- node.RunOn(ctx, m.config, host) }()
	}
}

// cutPower silences the machines at one instant. Each disk keeps a percentage of its unsynced blocks.
func (c *cluster) cutPower(machines []*machine, percent int, random *rand.Rand) {
	for _, m := range machines {
		m.process.dead.Store(true)
	}
	for _, m := range machines {
		m.disk = m.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(random.Uint64(), 0))})
		m.process.stop()
	}
	for _, m := range machines {
		assert.NoError(c.t, <-m.process.ended, m.config.Self().Name)
		m.process = nil
	}
}

func (c *cluster) close() {
	for _, made := range c.clients {
		made.Close()
	}
	for _, m := range c.machines {
		if m.process != nil {
			m.process.stop()
		}
	}
	time.Sleep(patience) // simulated time stops with the test, and the nodes' last timeouts must run out
}

func (p *process) Dial(ctx context.Context, address string) (net.Conn, error) {
	inner, err := p.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return conn{inner, p, address}, nil
}

func (p *process) Listen(address string) (net.Listener, error) {
	inner, err := p.Network.Listen(address)
	return listener{inner, p}, err
}

func (p *process) mortal(inner net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return conn{&ailingConn{Conn: inner, of: p}, p, ""}, nil
}

type listener struct {
	net.Listener
	of *process
}

func (l listener) Accept() (net.Conn, error) { return l.of.mortal(l.Listener.Accept()) }

type conn struct {
	net.Conn
	of *process
	to string // if it was dialled
}

// split loses all traffic between two groups from now on.
func split(some, others []*machine) {
	for _, a := range some {
		for _, b := range others {
			a.process.apart.Store(b.config.Self().Address, true)
			b.process.apart.Store(a.config.Self().Address, true)
		}
	}
}

// join undoes a split.
func join(some, others []*machine) {
	for _, a := range some {
		for _, b := range others {
			a.process.apart.Delete(b.config.Self().Address)
			b.process.apart.Delete(a.config.Self().Address)
		}
	}
}

// mute holds all of the process's traffic, as a pause does, until resume is called.
func (p *process) mute() (resume func()) {
	over := make(chan struct{})
	p.muted.Store(&over)
	return func() { close(over) }
}

func (p *process) waitWhileMuted() {
	if over := p.muted.Load(); over != nil {
		<-*over
	}
}

func (c conn) severed() bool {
	_, apart := c.of.apart.Load(c.to)
	return apart
}

func (c conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	for err == nil && c.severed() {
		n, err = c.Conn.Read(p)
	}
	c.of.waitWhileMuted()
	return n, err
}

func (c conn) Write(p []byte) (int, error) {
	c.of.waitWhileMuted()
	if c.of.dead.Load() {
		return 0, net.ErrClosed
	}
	if c.severed() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}
