package cell

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

const patience = 2 * time.Minute

var digestKey = []byte("c/digest")

// remember stores its command, and folds it into a digest of all commands in order.
func remember(store rsm.Writer, at *rsm.Entry, command []byte) ([]byte, error) {
	digest := binary.BigEndian.AppendUint32(nil, crc32.Update(crc32.ChecksumIEEE(store.Get(digestKey)), crc32.IEEETable, command))
	store.Set(digestKey, digest)
	store.Set(append([]byte("c"), command...), digest)
	at.Emit(command)
	return digest, nil
}

// cluster is one cell on an in-memory network that loses, repeats, delays and cuts calls.
type cluster struct {
	t       testing.TB
	hosts   []*host
	members atomic.Pointer[[]*site.Node]
	tune    func(*Config)
	noise   atomic.Int32 // percent of calls that go wrong
	calls   atomic.Int64
	acked   sync.Map // command -> result
	serial  atomic.Int64

	power    pace.Lock
	alone    atomic.Bool  // no life is confirmed, as when the twin is out of reach
	late     atomic.Int32 // percent of requests and replies that arrive seconds late, even from a node that has died since
	muzzled  atomic.Value // the *host whose proposals are lost
	restarts atomic.Int64 // of nodes whose life was over
}

type host struct {
	node    *site.Node
	fs      *disktest.Disk
	side    atomic.Int32 // hosts on different sides cannot talk
	process atomic.Pointer[process]
}

// process is one run of a node. It is a site.Peers and a wire.Registrar.
type process struct {
	site.Peers
	cluster *cluster
	host    *host
	cell    *Cell
	routes  map[string]wire.Route
	stop    context.CancelFunc
	ended   chan error
	open    sync.RWMutex // keeps Close from a reader, which would never return
}

func newCluster(t testing.TB, nodes int, tune func(*Config)) *cluster {
	c := &cluster{t: t, tune: tune}
	for i := range nodes {
		c.hosts = append(c.hosts, &host{node: &site.Node{Id: uint32(i + 1)}, fs: disktest.New()})
	}
	c.setMembers(c.hosts...)
	t.Cleanup(func() { c.crash(c.hosts...) })
	return c
}

func (c *cluster) setMembers(hosts ...*host) {
	var nodes []*site.Node
	for _, h := range hosts {
		nodes = append(nodes, h.node)
	}
	c.members.Store(&nodes)
}

func (c *cluster) start(hosts ...*host) {
	c.power.Lock()
	defer c.power.Unlock()
	for _, h := range hosts {
		if h.process.Load() == nil {
			c.run(h)
		}
	}
}

// run does as a node does: it confirms each life that it leads, and starts again when one is over.
func (c *cluster) run(h *host) {
	p := &process{cluster: c, host: h, routes: map[string]wire.Route{}, ended: make(chan error, 1)}
	config := Config{
		Peers: p, Server: p, FS: h.fs, Dir: "/data/cell", Machines: map[rsm.Machine]rsm.Apply{rsm.Catalog: remember},
		flushBytes: 8 << 10, tailBytes: 2 << 10,
	}
	if c.tune != nil {
		c.tune(&config)
	}
	var err error
	p.cell, err = Open(config)
	require.NoError(c.t, err)
	p.cell.Lead(func(ctx context.Context, _ uint64) {
		for (c.alone.Load() || p.cell.Confirm() != nil) && pace.Sleep(ctx, 100*time.Millisecond) {
		}
	})
	var ctx context.Context
	ctx, p.stop = context.WithCancel(context.Background())
	h.process.Store(p)
	go func() {
		err := p.cell.Run(ctx)
		if !errors.Is(err, ErrLifeOver) {
			p.ended <- err
		}
		if close(p.ended); errors.Is(err, ErrLifeOver) {
			c.restart(p)
		}
	}()
}

func (c *cluster) restart(p *process) {
	if c.restarts.Load()%500 == 499 {
		c.t.Error("a node restarts without end")
		time.Sleep(time.Second) // or simulated time would stand still
	}
	c.power.Lock()
	defer c.power.Unlock()
	if p.host.process.Load() == p {
		c.restarts.Add(1)
		p.close()
		c.run(p.host)
	}
}

// crash cuts the hosts' power at one instant: writes that were not synced are lost.
func (c *cluster) crash(hosts ...*host) {
	c.power.Lock()
	defer c.power.Unlock()
	var dead []*process
	for _, h := range hosts {
		if p := h.process.Swap(nil); p != nil {
			dead, h.fs = append(dead, p), h.copyDisk()
		}
	}
	for _, p := range dead {
		p.close()
	}
}

func (p *process) close() {
	p.stop()
	require.NoError(p.cluster.t, <-p.ended)
	p.open.Lock()
	require.NoError(p.cluster.t, p.cell.Close())
}

func (p *process) whileOpen(read func()) {
	if p.open.TryRLock() {
		defer p.open.RUnlock()
		read()
	}
}

func (h *host) copyDisk() *disktest.Disk { return h.fs.CrashClone(vfs.CrashCloneCfg{}) }

func (h *host) cell() *Cell { return h.process.Load().cell }

func (h *host) report() *api.NodeReport {
	report := new(api.NodeReport)
	if p := h.process.Load(); p != nil {
		p.cell.Report(report)
	}
	return report
}

func (p *process) Register(route wire.Route) { p.routes[route.Name] = route }
func (p *process) Self() *site.Node          { return p.host.node }
func (p *process) Map() *site.Map            { return &site.Map{} }
func (p *process) Members() []*site.Node     { return *p.cluster.members.Load() }

func (p *process) Node(id vault.NodeID) wire.Caller { return route{p, p.cluster.hosts[id-1]} }

type route struct {
	from *process
	to   *host
}

func (r route) Call(ctx context.Context, method wire.Spec, request, reply wire.Message) error {
	c, target := r.from.cluster, r.to.process.Load()
	c.calls.Add(1)
	if target == nil {
		return vault.Errorf(vault.Unavailable, "connection refused")
	}
	noisy := func() bool { return rand.Int32N(100) < c.noise.Load() }
	lost := func() bool {
		return r.from.host.process.Load() != r.from || r.to.process.Load() != target || r.from.host.side.Load() != r.to.side.Load() || noisy()
	}
	serve := func() (wire.Message, error) {
		handler := target.routes[method.Name]
		received := handler.NewRequest()
		if err := received.UnmarshalVTUnsafe(marshal(request)); err != nil {
			return nil, err
		}
		if envelope, ok := received.(*Envelope); ok && c.muzzled.Load() == r.from.host {
			envelope.Proposals = nil
		}
		return handler.Serve(ctx, &vault.Identity{Node: r.from.host.node.NodeID()}, received)
	}
	late := func() bool { return rand.Int32N(100) < c.late.Load() && pace.Sleep(ctx, rand.N(3*time.Second)) }
	if !lost() {
		if rand.Int32N(100) < c.late.Load() {
			request := marshal(request)
			time.AfterFunc(rand.N(3*time.Second), func() { r.deliver(method, request) })
			pace.Await(ctx, nil, time.Second)
			return vault.Errorf(vault.Unknown, "no answer")
		}
		answer, err := serve()
		if noisy() {
			time.Sleep(rand.N(20 * time.Millisecond))
			_, _ = serve()
		}
		if err != nil {
			return err
		}
		if !lost() {
			if envelope, ok := answer.(*Envelope); ok && c.muzzled.Load() == r.to {
				envelope.Proposals = nil
			}
			late()
			return reply.UnmarshalVTUnsafe(marshal(answer))
		}
	}
	pace.Await(ctx, nil, time.Second)
	return vault.Errorf(vault.Unknown, "no answer")
}

// deliver hands a request to whichever process runs now, and drops the reply.
func (r route) deliver(method wire.Spec, request []byte) {
	if target := r.to.process.Load(); target != nil {
		handler := target.routes[method.Name]
		if received := handler.NewRequest(); received.UnmarshalVTUnsafe(request) == nil {
			_, _ = handler.Serve(context.Background(), &vault.Identity{Node: r.from.host.node.NodeID()}, received)
		}
	}
}

func marshal(m wire.Message) []byte {
	raw := make([]byte, m.SizeVT())
	_, _ = m.MarshalToSizedBufferVT(raw)
	return raw
}

func (c *cluster) until(what string, done func() bool) {
	c.t.Helper()
	for began := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > patience {
			for _, h := range c.hosts {
				if h.process.Load() != nil {
					c.t.Log(h.node.Id, h.report(), h.cell().ownStanding())
				}
			}
			c.t.Fatal("timed out waiting until ", what)
		}
	}
}

func (c *cluster) where(keep func(*api.NodeReport) bool) (hosts []*host) {
	for _, h := range c.hosts {
		if h.process.Load() != nil && keep(h.report()) {
			hosts = append(hosts, h)
		}
	}
	return hosts
}

func (c *cluster) up() []*host     { return c.where(func(*api.NodeReport) bool { return true }) }
func (c *cluster) voters() []*host { return c.where((*api.NodeReport).GetVoter) }

func (c *cluster) leader() *host {
	c.t.Helper()
	var leaders []*host
	c.until("there is one leader", func() bool { leaders = c.where((*api.NodeReport).GetLeader); return len(leaders) == 1 })
	return leaders[0]
}

// settle waits until every running node is caught up and has no problem.
func (c *cluster) settle() {
	c.t.Helper()
	c.until("the cell is healthy", func() bool {
		leaders := c.where((*api.NodeReport).GetLeader)
		return len(leaders) == 1 && int(leaders[0].report().GetCell().GetLiveVoters()) == len(c.voters()) &&
			len(c.voters()) <= vault.Voters &&
			len(c.where(func(r *api.NodeReport) bool { return !r.CaughtUp || len(r.Problems) > 0 && len(c.up()) >= vault.Voters })) == 0
	})
}

// try proposes a new command, and remembers it if it is acknowledged.
func (c *cluster) try(through *Cell) error {
	command := fmt.Sprintf("%08d", c.serial.Add(1))
	result, err := through.Propose(context.Background(), rsm.Catalog, []byte(command))
	if err == nil {
		c.acked.Store(command, result)
	}
	return err
}

func (c *cluster) write(commands int) {
	c.t.Helper()
	hosts := c.up()
	for i := range commands {
		require.NoError(c.t, c.try(hosts[i%len(hosts)].cell()))
	}
}

func (c *cluster) ackedSoFar() (commands []string) {
	for command := range c.acked.Range {
		commands = append(commands, command.(string))
	}
	return commands
}

func (c *cluster) requireHolds(cell *Cell, commands []string) {
	cell.View(func(r rsm.Reader) {
		for _, command := range commands {
			if r.Get([]byte("c"+command)) == nil {
				c.t.Errorf("node %d lacks the acknowledged command %s", cell.self.Id, command)
				return
			}
		}
	})
}

// verify checks that the running nodes agree, and hold every acknowledged command.
func (c *cluster) verify() {
	c.t.Helper()
	c.settle()
	c.write(1)
	var first map[string]string
	for _, h := range c.up() {
		require.NoError(c.t, h.cell().Barrier(context.Background()))
		c.requireHolds(h.cell(), c.ackedSoFar())
		all := map[string]string{}
		state, release := h.cell().Snapshot()
		for key, value := range state.Scan(nil, nil) {
			all[string(key)] = string(value)
		}
		release()
		if first == nil {
			first = all
		}
		require.Equal(c.t, first, all, "node %d differs", h.node.Id)
	}
}
