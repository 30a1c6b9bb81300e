package quota

import (
	"context"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/shard"
)

const (
	// The sites are asked again after spaceMaxAge, or once this node's own disk has changed by one part in spaceStep.
	spaceMaxAge = time.Minute
	spaceStep   = 64
	// A node or a cell that takes longer to answer is left out.
	nodePatience = 250 * time.Millisecond
	cellPatience = 2 * nodePatience
	// mostFree keeps sums from overflowing where a file system cannot tell its size.
	mostFree = 1 << 48
)

var (
	nodeSpaceCall = wire.NewMethod[api.Empty, Space]("quota.node_space", vault.RoleNode, wire.AnyStage)
	cellSpaceCall = wire.NewMethod[api.Empty, Space]("quota.cell_space", vault.RoleNode, wire.AnyStage)
)

func (s *Space) total() uint64 { return s.GetUsed() + s.GetFree() }

// spaceMeter tells how full the sites are.
type spaceMeter struct {
	peers site.Peers
	own   func() shard.Space

	asking  pace.Lock // guards the rest
	asked   time.Time
	ownUsed uint64 // as of then
	sites   [vault.Sites]*Space
}

func (m *spaceMeter) serve(server wire.Registrar) {
	nodeSpaceCall.Handle(server, func(context.Context, *vault.Identity, *api.Empty) (*Space, error) { return m.ownSpace(), nil })
	cellSpaceCall.Handle(server, func(ctx context.Context, _ *vault.Identity, _ *api.Empty) (*Space, error) {
		ctx, cancel := context.WithTimeout(ctx, nodePatience)
		defer cancel()
		members := m.peers.Members()
		return sumOf(len(members), func(i int) (*Space, error) {
			return nodeSpaceCall.Call(ctx, m.peers.Node(members[i].NodeID()), new(api.Empty))
		}), nil
	})
}

func (m *spaceMeter) ownSpace() *Space {
	own := m.own()
	return &Space{Used: uint64(own.Used), Free: uint64(min(max(own.Free, 0), mostFree))}
}

// read returns each site's space, as far as its nodes have lately told.
func (m *spaceMeter) read(ctx context.Context) [vault.Sites]*Space {
	m.asking.Lock()
	defer m.asking.Unlock()
	own := m.ownSpace()
	if time.Since(m.asked) < spaceMaxAge && max(own.Used, m.ownUsed)-min(own.Used, m.ownUsed) <= own.total()/spaceStep {
		return m.sites
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cellPatience)
	defer cancel()
	var asking sync.WaitGroup
	for at := range vault.Site(vault.Sites) {
		asking.Go(func() {
			m.sites[at] = sumOf(len(m.peers.Map().Cells), func(cell int) (*Space, error) {
				return cellSpaceCall.Call(ctx, m.peers.Cell(at, vault.CellID(cell)), new(api.Empty))
			})
		})
	}
	asking.Wait()
	m.asked, m.ownUsed = time.Now(), own.Used
	return m.sites
}

// sumOf asks so many at once, and adds up those that answer.
func sumOf(count int, ask func(i int) (*Space, error)) *Space {
	answers := make(chan *Space, count)
	for i := range count {
		go func() {
			answer, _ := ask(i)
			answers <- answer
		}()
	}
	sum := new(Space)
	for range count {
		answer := <-answers
		sum.Used, sum.Free = sum.Used+answer.GetUsed(), sum.Free+answer.GetFree()
	}
	return sum
}
