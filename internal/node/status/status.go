// Package status gathers and serves what the cluster reports of itself. It asks each cell
// through one of its nodes, and leaves out whoever does not answer in time.
package status

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/health"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A dead or paused node fails a call sooner; these bound one that is only slow.
const (
	nodePatience = 10 * time.Second
	cellPatience = 15 * time.Second
)

// A node should admit these, and api.Status, before it has caught up: they tell nothing of the data.
var (
	askNode = wire.NewMethod[api.StatusRequest, api.NodeReport]("status.node", vault.RoleNode, wire.AnyStage)
	askCell = wire.NewMethod[api.StatusRequest, api.CellStatus]("status.cell", vault.RoleNode, wire.AnyStage)
	ping    = wire.NewMethod[api.Empty, api.Empty]("status.ping", vault.RoleNode, wire.AnyStage)
)

// Config is what the service needs.
type Config struct {
	Peers  site.Peers
	Server wire.Registrar
	Clock  *clock.Wall
	FS     vfs.FS
	Dir    string // the node's whole data folder
	// Report lets the node's other services fill in their parts. On a leader it sets Cell.
	Report func(*api.NodeReport)
	// Stranded reports whether cellmates reach the twin, although this node does not.
	Stranded func() bool
}

// Service answers status calls.
type Service struct {
	config Config
	disk   diskMeter
	disks  sync.Map // cellmates' data folders, by node ID
}

// New registers the service's calls.
func New(config Config) (*Service, error) {
	s := &Service{config: config, disk: diskMeter{fs: config.FS, dir: config.Dir}}
	ping.Handle(config.Server, func(context.Context, *vault.Identity, *api.Empty) (*api.Empty, error) {
		return new(api.Empty), nil
	})
	swapDisks.Handle(config.Server, s.serveDisks)
	askNode.Handle(config.Server, func(ctx context.Context, _ *vault.Identity, r *api.StatusRequest) (*api.NodeReport, error) {
		return s.Node(ctx, r), nil
	})
	askCell.Handle(config.Server, func(ctx context.Context, _ *vault.Identity, r *api.StatusRequest) (*api.CellStatus, error) {
		return s.cell(ctx, r), nil
	})
	askReach.Handle(config.Server, s.serveReach)
	api.Status.Handle(config.Server, s.serveCluster)
	return s, nil
}

// serveCluster has a node that is cut off from its cell ask the twin too, and one that is cut off from the twin its cellmates.
// Those ask nobody in turn.
func (s *Service) serveCluster(ctx context.Context, from *vault.Identity, request *api.StatusRequest) (*api.StatusReply, error) {
	reply, peers := s.Cluster(ctx, request), s.config.Peers
	var others []wire.Caller
	switch self, cells := peers.Self(), reply.Sites[peers.Self().Site].Cells; {
	case from.Has(vault.RoleNode):
	case int(self.Cell) < len(cells) && cells[self.Cell].Split():
		others = append(others, site.Twin(peers))
	case s.config.Stranded():
		for _, member := range peers.Members() {
			others = append(others, peers.Node(member.NodeID()))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, cellPatience)
	defer cancel()
	return health.Widen(ctx, request, reply, others...), nil
}

// Node returns this node's own report.
func (s *Service) Node(ctx context.Context, request *api.StatusRequest) *api.NodeReport {
	report := &api.NodeReport{Node: s.config.Peers.Self().Id, MapVersion: s.config.Peers.Map().Version}
	if usage, err := s.config.FS.GetDiskUsage(s.config.Dir); err == nil {
		report.FreeBytes = usage.AvailBytes
	}
	s.config.Report(report)
	if !request.Quick {
		s.disk.measure(ctx)
	}
	report.DiskBytes = s.disk.bytes.Load()
	report.CpuNanos, report.MemoryBytes = int64(ProcessorTime()), memoryBytes()
	report.Clock = s.config.Clock.Now().UnixMilli()
	return report
}

func (s *Service) cell(ctx context.Context, request *api.StatusRequest) *api.CellStatus {
	ctx, cancel := context.WithTimeout(ctx, nodePatience)
	defer cancel()
	peers := s.config.Peers
	members := peers.Members()
	cell, began := unanswered(members), time.Now()
	var asking sync.WaitGroup
	for i, member := range members {
		asking.Go(func() {
			if report, err := askNode.Call(ctx, peers.Node(member.NodeID()), request); err == nil {
				report.Clock -= time.Since(began).Milliseconds()
				cell.Nodes[i].Report = report
			}
		})
	}
	cell.TwinAnswers = s.TwinAnswers(ctx)
	asking.Wait()
	for i, member := range members {
		if cell.Nodes[i].Report != nil {
			cell.Nodes[i].Address, cell.Nodes[i].Rack = "", ""
		} else if disk, known := s.disks.Load(member.Id); known {
			cell.Nodes[i].Disk = disk.(string)
		}
		cell.Nodes[i].Slow = slices.ContainsFunc(cell.Nodes, func(n *api.NodeStatus) bool { return slices.Contains(n.Report.GetSlowNodes(), member.Id) })
	}
	cell.Age(began)
	return cell
}

// TwinAnswers reports whether this cell's twin answers this node, or its cellmates.
func (s *Service) TwinAnswers(ctx context.Context) bool {
	_, err := ping.Call(ctx, site.Twin(s.config.Peers), new(api.Empty))
	return err == nil || s.config.Stranded()
}

// Cell returns the reports of those of a cell's nodes that answer.
func (s *Service) Cell(ctx context.Context, at vault.Site, id vault.CellID, request *api.StatusRequest) (*api.CellStatus, error) {
	return askCell.Call(ctx, s.config.Peers.Cell(at, id), request)
}

// Cluster returns the reports of all the nodes that answer, at both sites.
func (s *Service) Cluster(ctx context.Context, request *api.StatusRequest) *api.StatusReply {
	ctx, cancel := context.WithTimeout(ctx, cellPatience)
	defer cancel()
	m := s.config.Peers.Map()
	reply := &api.StatusReply{MaxSkew: m.Settings.MaxSkew, FormatLevel: uint32(m.Level())}
	reply.NoTiebreaker = m.Level() >= vault.LineLevel && m.Settings.Tiebreaker == nil
	reply.DefaultTiebreaker, reply.Tiebreaker = m.Settings.Tiebreaker.GetByDefault(), m.Settings.Tiebreaker.GetFolder()
	if g := m.Generation(); g != nil {
		reply.SecretGeneration, reply.SecretInForce, reply.SecretComplete = g.Number, !g.Changing(), g.Complete
	}
	arrived := make([]time.Time, len(m.Sites)*len(m.Cells))
	var asking sync.WaitGroup
	for at, info := range m.Sites {
		cells := make([]*api.CellStatus, len(m.Cells))
		reply.Sites = append(reply.Sites, &api.SiteStatus{Name: info.Name, Cells: cells})
		for id := range cells {
			asking.Go(func() {
				cell, err := s.Cell(ctx, vault.Site(at), vault.CellID(id), request)
				if err != nil {
					cell = unanswered(m.Members(vault.Site(at), vault.CellID(id)))
				} else if cell.Split() {
					cell = s.otherSide(ctx, cell, m.Members(vault.Site(at), vault.CellID(id)), request)
				}
				cell.Unused = !m.Cells[id].TakesPacks()
				cells[id], arrived[at*len(cells)+id] = cell, time.Now()
			})
		}
	}
	asking.Wait()
	s.addUnreached(ctx, reply)
	for i, when := range arrived {
		reply.Sites[i/len(m.Cells)].Cells[i%len(m.Cells)].Age(when)
	}
	return reply
}

// otherSide returns the view of a member that is silent in a first one, if that member sees a leader.
func (s *Service) otherSide(ctx context.Context, first *api.CellStatus, members []*site.Node, request *api.StatusRequest) *api.CellStatus {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began, views, asked := time.Now(), make(chan *api.CellStatus, len(members)), 0
	for _, member := range members {
		to := s.config.Peers.Node(member.NodeID())
		if !wire.Down(to) && !slices.ContainsFunc(first.Nodes, func(n *api.NodeStatus) bool { return n.Report.GetNode() == member.Id }) {
			asked++
			go func() {
				view, _ := askCell.Call(ctx, to, request) // one that is down gives nil
				views <- view
			}()
		}
	}
	for range asked {
		if view := <-views; view.HasLeader() {
			return view
		}
	}
	first.Age(began)
	return first
}

func unanswered(members []*site.Node) *api.CellStatus {
	cell := new(api.CellStatus)
	for _, member := range members {
		host := slices.IndexFunc(members, func(n *site.Node) bool { return n.Host() == member.Host() })
		cell.Nodes = append(cell.Nodes, &api.NodeStatus{Name: member.Name, Address: member.Address, Rack: member.Rack, Host: uint32(host)})
	}
	return cell
}
