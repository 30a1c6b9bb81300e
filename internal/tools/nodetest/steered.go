package nodetest

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/base/mount"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/cell"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/stores/peers"
	"github.com/lockvault/lockvault/internal/stores/recordstore"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

// Steered is a cluster in which a test can hold up or lose the calls between nodes, and look into their states.
type Steered struct {
	*Cluster
	hook atomic.Pointer[func(*HeldCall) error]
	Rigs sync.Map // by machine
	// NeverDemotes stands in for a cell that can demote no further node.
	NeverDemotes bool
	// Mounts, if set, is every host's table of mounts.
	Mounts func(folder string) (mount.Place, error)

	beforeProposal atomic.Pointer[func(*Proposal)]
}

// Proposal is a command that a node is about to give its cell's log.
type Proposal struct {
	From    *Machine
	Machine rsm.Machine
	Command []byte
	// Lost, if a hook sets it, is the proposal's outcome, and nothing is logged.
	Lost error
}

// BeforeProposals has hook see, and perhaps replace, every command from now on. The command waits until hook returns.
func (s *Steered) BeforeProposals(hook func(*Proposal)) { s.beforeProposal.Store(&hook) }

// HeldCall is a call from one node, to another or to any of a cell.
type HeldCall struct {
	ctx     context.Context
	From    *Machine
	ToCell  bool
	Method  string
	Request wire.Message
	Send    func() error
	To      wire.Caller
	Node    vault.NodeID // of a call to one node
}

// FromSite reports whether a node of that site made the call.
func (h *HeldCall) FromSite(s vault.Site) bool { return h.From.Config.Self().SiteID() == s }

// Until sends the call once a channel is closed, unless its caller gives up first.
func (h *HeldCall) Until(open <-chan struct{}) error {
	select {
	case <-open:
		return h.Send()
	case <-h.ctx.Done():
		return vault.Errorf(vault.Unknown, "the call was held up")
	}
}

// Steer has hook carry every call from now on. With nil they all go their own way.
func (s *Steered) Steer(hook func(*HeldCall) error) {
	if hook == nil {
		hook = func(h *HeldCall) error { return h.Send() }
	}
	s.hook.Store(&hook)
}

// WithSteered runs a test in simulated time, on a healthy cluster.
func WithSteered(t *testing.T, cells int, test func(*testing.T, *Steered)) {
	WithSteeredMap(t, cells, func(*site.Map) {}, test)
}

// WithSteeredMap is WithSteered for a cluster whose first map has been edited.
func WithSteeredMap(t *testing.T, cells int, edit func(*site.Map), test func(*testing.T, *Steered)) {
	synctest.Test(t, func(t *testing.T) {
		chosen := config.Settings{ChunkSize: 4 << 10, UploadTimeout: 5 * time.Minute, MaxSkew: time.Second, PolicyDelay: time.Second}
		m := &site.Map{Version: 1, Settings: chosen.Over(site.DefaultSettings())}
		for range cells {
			m.Cells = append(m.Cells, &site.Cell{})
		}
		for at, name := range SiteNames {
			m.Sites = append(m.Sites, &site.SiteInfo{Name: name})
			for i := range cells * config.MinCellNodes {
				host := fmt.Sprintf("%s-%d", name, i)
				m.Nodes = append(m.Nodes, &site.Node{
					Id: uint32(len(m.Nodes) + 1), Name: host, Site: uint32(at), Cell: uint32(i / config.MinCellNodes), Address: host + ":1",
				})
			}
		}
		edit(m)
		secrets := foundCluster(t, m)
		s := &Steered{Cluster: &Cluster{T: t, Secrets: secrets, Shape: Shape{Mount: func(disk vfs.FS) vfs.FS { return disk }}}}
		defer s.Close()
		for _, n := range m.Nodes {
			cfg, err := secrets.Node(n.NodeID(), "/data")
			require.NoError(t, err)
			cfg.StateDir = StateDir
			s.Machines = append(s.Machines, &Machine{Config: cfg, Disk: disktest.New()})
		}
		s.Steer(nil)
		s.Boot(s.Machines)
		s.Healthy()
		test(t, s)
	})
}

// Healthy waits until the cluster is healthy.
func (s *Steered) Healthy() { require.NoError(s.T, s.Client("").WaitHealthy(s.T.Context(), Patience)) }

// Boot starts machines whose calls are steered.
func (s *Steered) Boot(machines []*Machine) {
	logger := slog.New(slog.DiscardHandler)
	if *nodeLogs {
		logger = slog.New(slog.NewTextHandler(s.T.Output(), nil))
	}
	s.Prepare(machines)
	for _, m := range machines {
		ctx, stop := context.WithCancel(context.Background())
		p, rig := m.Process, &SteeringRig{of: s, machine: m}
		p.Stop = stop
		s.Rigs.Store(m, rig)
		host := node.Host{FS: errorfs.Wrap(s.Mount(m.Disk), p.diskDelay()), Network: p, Logger: logger, Rig: rig, Mounts: s.Mounts, KnownLevel: m.KnownLevel}
		go func() { p.Ended <- node.RunOn(ctx, m.Config, host) }()
	}
}

// Halt cuts the machines' power, and their disks keep all that was written.
func (s *Steered) Halt(machines []*Machine) { s.CutPower(machines, 100, rand.New(rand.NewPCG(1, 1))) }

// Snapshot restarts machines, and returns what halts them and gives them the data folders that they had in between.
func (s *Steered) Snapshot(machines []*Machine) (rollBack func()) {
	old := &ErasedSince{Cluster: s.Cluster, Images: map[*Machine]*disktest.Disk{}}
	s.Halt(machines)
	for _, m := range machines {
		old.Images[m] = m.Disk.CrashClone(vfs.CrashCloneCfg{})
	}
	s.Boot(machines)
	s.Healthy()
	return func() {
		s.Halt(machines)
		old.PutBack(machines)
	}
}

func (s *Steered) logOf(m *Machine) node.Cell {
	rig, _ := s.Rigs.Load(m)
	return *rig.(*SteeringRig).Log.Load()
}

// View reads a running node's state, which may lack what a client has just been told.
func (s *Steered) View(m *Machine, read func(rsm.Reader)) { s.logOf(m).View(read) }

// ViewCurrent is View once the node has applied all that its cell has logged.
func (s *Steered) ViewCurrent(m *Machine, read func(rsm.Reader)) {
	require.NoError(s.T, s.logOf(m).Barrier(s.T.Context()))
	s.View(m, read)
}

// Save makes a small backup at one site.
func (s *Steered) Save(siteName, source string) client.BackupID {
	saved, err := s.Client(siteName).Backup(s.T.Context(), Noise(uint64(len(source)), 9<<10), client.BackupOptions{Source: source})
	require.NoError(s.T, err)
	return saved.ID
}

// HasLogged reports whether a running node's catalog has any backup, listed or not.
func (s *Steered) HasLogged(m *Machine) (some bool) {
	s.View(m, func(r rsm.Reader) {
		backups, _ := catalog.Totals(r)
		some = backups > 0
	})
	return some
}

// Await polls until something is so.
func (s *Steered) Await(what string, so func() bool) {
	for began := time.Now(); !so(); time.Sleep(10 * time.Millisecond) {
		require.Less(s.T, time.Since(began), Patience, "gave up waiting until "+what)
	}
}

// SteeringRig is a steered node's insides.
type SteeringRig struct {
	of      *Steered
	machine *Machine
	Log     atomic.Pointer[node.Cell]
	Keys    atomic.Pointer[keys.Service]
	peers   atomic.Pointer[peers.Peers]
	records atomic.Pointer[recordstore.Store]
	wall    atomic.Pointer[clock.Wall]
}

// NewPeers implements node.Rig.
func (r *SteeringRig) NewPeers(config peers.Config) node.Peers {
	if r.of.NeverDemotes {
		config.Slowness = nil
	}
	made := peers.New(config)
	r.peers.Store(made)
	return steeredPeers{made, r}
}

// Local makes calls to a running node in its own name.
func (s *Steered) Local(m *Machine) wire.Caller {
	rig, _ := s.Rigs.Load(m)
	return rig.(*SteeringRig).peers.Load().Node(m.Config.ID)
}

// OpenCell implements node.Rig.
func (r *SteeringRig) OpenCell(config cell.Config) (log node.Cell, err error) {
	if log, err = cell.Open(config); err != nil {
		return nil, err
	}
	r.Log.Store(&log)
	return steeredLog{log, r}, nil
}

type steeredLog struct {
	node.Cell
	rig *SteeringRig
}

func (l steeredLog) Propose(ctx context.Context, machine rsm.Machine, command []byte) ([]byte, error) {
	proposal := &Proposal{From: l.rig.machine, Machine: machine, Command: command}
	if hook := l.rig.of.beforeProposal.Load(); hook != nil {
		(*hook)(proposal)
	}
	if proposal.Lost != nil {
		return nil, proposal.Lost
	}
	return l.Cell.Propose(ctx, machine, proposal.Command)
}

// UseRecords implements node.RecordsRig.
func (r *SteeringRig) UseRecords(store *recordstore.Store) { r.records.Store(store) }

// Records returns a machine's part in keeping the records.
func (s *Steered) Records(m *Machine) *recordstore.Store {
	rig, _ := s.Rigs.Load(m)
	return rig.(*SteeringRig).records.Load()
}

// Assembled implements node.Rig.
func (r *SteeringRig) Assembled(wall *clock.Wall, service *keys.Service) {
	r.Keys.Store(service)
	r.wall.Store(wall)
	wall.SetOffset(time.Duration(r.machine.skew.Load()))
}

// Skew sets the machines' clocks wrong by so much, now and after they restart.
func (s *Steered) Skew(machines []*Machine, by time.Duration) {
	for _, m := range machines {
		m.skew.Store(int64(by))
		if rig, booted := s.Rigs.Load(m); booted {
			rig.(*SteeringRig).wall.Load().SetOffset(by)
		}
	}
}

type steeredPeers struct {
	*peers.Peers
	rig *SteeringRig
}

func (p steeredPeers) Node(id vault.NodeID) wire.Caller {
	return steeredCaller{p.Peers.Node(id), p.rig, false, id}
}

func (p steeredPeers) Cell(at vault.Site, id vault.CellID) wire.Caller {
	return steeredCaller{p.Peers.Cell(at, id), p.rig, true, 0}
}

type steeredCaller struct {
	to     wire.Caller
	rig    *SteeringRig
	toCell bool
	node   vault.NodeID
}

func (c steeredCaller) Down() bool { return wire.Down(c.to) }

func (c steeredCaller) Slow() bool { return wire.Slow(c.to) }

func (c steeredCaller) Call(ctx context.Context, method wire.Spec, request, reply wire.Message) error {
	send := func() error { return c.to.Call(ctx, method, request, reply) }
	err := (*c.rig.of.hook.Load())(&HeldCall{ctx, c.rig.machine, c.toCell, method.Name, request, send, c.to, c.node})
	if err != nil {
		reply.Reset()
	}
	return err
}
