// Package nodetest runs whole clusters in one process, in simulated time, for the tests in internal/node/tests.
package nodetest

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime/debug"
	"slices"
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

// Patience is in simulated time.
const Patience = 3 * time.Minute

var (
	// SiteNames is in the order of the map.
	SiteNames = []string{"east", "west"}

	// Gains the nodes' side of a failure (not measured). Off, since the logs drown the results. Turn it on when tracing one test. It has no
	// journal entry.
	nodeLogs = flag.Bool("node-logs", false, "print the nodes' logs")
)

// Cluster is two sites of real nodes in one process, with disks that forget what was not synced.
type Cluster struct {
	T       *testing.T
	Secrets *config.Cluster
	Network testnet.Memory
	Shape
	Machines []*Machine
	Clients  []*client.Client
}

// Machine is a node's host: its config, its disk, and its process while it runs.
type Machine struct {
	skew    atomic.Int64
	Config  *config.Node
	Disk    *disktest.Disk
	Process *Process
	// KnownLevel is that of the program which its next start runs, or 0 for this one's.
	KnownLevel vault.Level
}

// Process is one run of a node, and its view of the network. Once it is dead it says nothing more.
type Process struct {
	wire.Network
	Dead   atomic.Bool
	muted  atomic.Pointer[chan struct{}] // closed when it may speak and hear again
	apart  sync.Map                      // the addresses that it cannot reach
	Ailing atomic.Pointer[Ailment]
	Stop   context.CancelFunc
	Ended  chan error
}

// Shape is how a cluster differs from the smallest.
type Shape struct {
	SpareNodes      int // at each site
	ClientBytes     int64
	ChunkSize       uint64
	UploadTimeout   time.Duration
	CleanupInterval time.Duration
	Deadline        time.Duration // of compaction
	Capacity        uint64        // of each node
	Mount           func(vfs.FS) vfs.FS
}

// NewCluster starts the smallest cluster.
func NewCluster(t *testing.T) *Cluster { return NewClusterOf(t, Shape{}) }

// NewClusterOf starts a cluster of one cell at each site.
func NewClusterOf(t *testing.T, shape Shape) *Cluster {
	if shape.Mount == nil {
		shape.Mount = func(disk vfs.FS) vfs.FS { return disk }
	}
	chosen := config.Settings{ChunkSize: cmp.Or(shape.ChunkSize, 4<<10), UploadTimeout: cmp.Or(shape.UploadTimeout, 10*time.Second), CleanupInterval: shape.CleanupInterval, CompactionDeadline: shape.Deadline}
	m := &site.Map{Version: 1, Cells: []*site.Cell{{}}, Settings: chosen.Over(site.DefaultSettings())}
	for s, name := range SiteNames {
		m.Sites = append(m.Sites, &site.SiteInfo{Name: name})
		for i := range config.MinCellNodes + shape.SpareNodes {
			host := fmt.Sprintf("%s-%d", name, i)
			m.Nodes = append(m.Nodes, &site.Node{Id: uint32(len(m.Nodes) + 1), Name: host, Site: uint32(s), Address: host + ":1"})
		}
	}
	secrets := foundCluster(t, m)
	c := &Cluster{T: t, Secrets: secrets, Shape: shape}
	for _, n := range m.Nodes {
		cfg, err := secrets.Node(n.NodeID(), "/data")
		require.NoError(t, err)
		cfg.StateDir, cfg.Capacity = StateDir, shape.Capacity
		c.Machines = append(c.Machines, &Machine{Config: cfg, Disk: disktest.New()})
	}
	c.Start(c.Machines)
	return c
}

// Site returns a site's machines.
func (c *Cluster) Site(s int) []*Machine {
	count := len(c.Machines) / vault.Sites
	return c.Machines[s*count:][:count]
}

// Client returns a client with every role. With no site's name it uses both.
func (c *Cluster) Client(siteName string) *client.Client { return c.ClientOn(siteName, &c.Network) }

// ClientOn is Client on a network of its own.
func (c *Cluster) ClientOn(siteName string, network wire.Network) *client.Client {
	return c.ClientWith(client.Options{Site: siteName, Cache: client.NoCache{}, Network: network})
}

// ClientWith is Client with any options.
func (c *Cluster) ClientWith(options client.Options) *client.Client {
	cfg, err := c.Secrets.Client(vault.Identity{Name: "tester", Roles: vault.AnyUser, Source: vault.AnySource})
	require.NoError(c.T, err)
	made, err := client.New(cfg, options)
	require.NoError(c.T, err)
	c.Clients = append(c.Clients, made)
	return made
}

// Start starts machines that are down.
func (c *Cluster) Start(machines []*Machine) {
	c.Prepare(machines)
	c.Run(machines)
}

// Prepare gives the machines processes that have yet to run.
func (c *Cluster) Prepare(machines []*Machine) {
	for _, m := range machines {
		m.Config.StateDir = cmp.Or(m.Config.StateDir, StateDir)
		m.Process = &Process{Network: &c.Network, Stop: func() {}, Ended: make(chan error, 1)}
	}
}

// Run runs the processes that Prepare made.
func (c *Cluster) Run(machines []*Machine) {
	logger := slog.New(slog.DiscardHandler)
	if *nodeLogs {
		logger = slog.New(slog.NewTextHandler(c.T.Output(), nil))
	}
	for _, m := range machines {
		ctx, stop := context.WithCancel(context.Background())
		p := m.Process
		p.Stop = stop
		host := node.Host{FS: errorfs.Wrap(c.Mount(m.Disk), p.diskDelay()), Network: p, Logger: logger, ClientBytes: c.ClientBytes, KnownLevel: m.KnownLevel}
		go func() { p.Ended <- node.RunOn(ctx, m.Config, host) }()
	}
}

// CutPower silences the machines at one instant. Each disk keeps a percentage of its unsynced blocks.
func (c *Cluster) CutPower(machines []*Machine, percent int, random *rand.Rand) {
	for _, m := range machines {
		m.Process.Dead.Store(true)
	}
	for _, m := range machines {
		m.Disk = m.Disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(random.Uint64(), 0))})
		m.Process.Stop()
	}
	for _, m := range machines {
		assert.NoError(c.T, <-m.Process.Ended, m.Config.Self().Name)
		m.Process = nil
	}
}

// Close stops all clients and nodes.
func (c *Cluster) Close() {
	for _, made := range c.Clients {
		made.Close()
	}
	for _, m := range c.Machines {
		if m.Process != nil {
			m.Process.Stop()
		}
	}
	time.Sleep(Patience) // simulated time stops with the test, and the nodes' last timeouts must run out
}

// Dial implements wire.Network.
func (p *Process) Dial(ctx context.Context, address string) (net.Conn, error) {
	inner, err := p.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return conn{inner, p, address}, nil
}

// Listen implements wire.Network.
func (p *Process) Listen(address string) (net.Listener, error) {
	inner, err := p.Network.Listen(address)
	return listener{inner, p}, err
}

func (p *Process) mortal(inner net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return conn{&ailingConn{Conn: inner, of: p}, p, ""}, nil
}

type listener struct {
	net.Listener
	of *Process
}

func (l listener) Accept() (net.Conn, error) { return l.of.mortal(l.Listener.Accept()) }

type conn struct {
	net.Conn
	of *Process
	to string // if it was dialled
}

// Split loses all traffic between two groups from now on.
func Split(some, others []*Machine) {
	for _, a := range some {
		for _, b := range others {
			Block(a, b)
			Block(b, a)
		}
	}
}

// Block loses all traffic of the connections that one machine makes to another, as a firewall's rule would.
func Block(from, to *Machine) { from.Process.apart.Store(to.Config.Self().Address, true) }

// Join undoes a split.
func Join(some, others []*Machine) {
	for _, a := range some {
		for _, b := range others {
			a.Process.apart.Delete(b.Config.Self().Address)
			b.Process.apart.Delete(a.Config.Self().Address)
		}
	}
}

// Mute holds all of the process's traffic, as a pause does, until resume is called.
func (p *Process) Mute() (resume func()) {
	over := make(chan struct{})
	p.muted.Store(&over)
	return func() { close(over) }
}

// WaitWhileMuted returns once the process may speak again.
func (p *Process) WaitWhileMuted() {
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
	c.of.WaitWhileMuted()
	return n, err
}

func (c conn) Write(p []byte) (int, error) {
	c.of.WaitWhileMuted()
	if c.of.Dead.Load() {
		return 0, net.ErrClosed
	}
	if c.severed() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

// ReplaceEast gives east new nodes throughout.
func (c *Cluster) ReplaceEast(change *client.Reshaping) {
	ctx, admin, old, random := c.T.Context(), c.Client(""), slices.Clone(c.Site(0)), rand.New(rand.NewPCG(1, 1))
	for i, m := range old {
		name := fmt.Sprint("new-", i)
		change.Add = append(change.Add, &site.Node{Id: uint32(len(c.Machines) + 1 + i), Name: name, Address: name + ":1"})
		if !change.Lost {
			change.Drain = append(change.Drain, uint32(m.Config.ID))
		}
	}
	if change.Lost {
		c.CutPower(old, 0, random)
	}
	var err error
	c.Secrets.Map, err = admin.Reshape(ctx, change)
	require.NoError(c.T, err)
	for i, n := range change.Add {
		cfg, err := c.Secrets.Node(n.NodeID(), "/data")
		require.NoError(c.T, err)
		c.Machines[i] = &Machine{Config: cfg, Disk: disktest.New()}
	}
	c.StartAndSettle(c.Site(0))
	require.NoError(c.T, admin.WaitHealthy(ctx, Patience))
	if !change.Lost {
		c.CutPower(old, 0, random)
	}
}

// Main runs a package's tests.
func Main(m *testing.M) {
	debug.SetGCPercent(300)       // sixteen nodes in one heap keep little and allocate much
	debug.SetMemoryLimit(8 << 30) // but tests of full disks keep gigabytes
	m.Run()
}
