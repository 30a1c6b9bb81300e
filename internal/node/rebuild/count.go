package rebuild

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

func (s *Service) serveCount(ctx context.Context, _ *vault.Identity, _ *api.Empty) (*api.NodeCount, error) {
	found, err := s.counts.Do(ctx, struct{}{}, 1)
	return &api.NodeCount{Enough: found.enough, CutOff: found.cutOff}, err
}

type nodeCount struct{ enough, cutOff bool }

// count tells all who wait whether all but two nodes answer, in this cell and in its twin. Any such are enough to vote and to store.
// If this cell is full, another must be running too.
func (s *Service) count(waiting []struct{}) ([]nodeCount, error) {
	ctx, cancel := context.WithTimeout(context.Background(), site.ElectionPatience)
	defer cancel()
	cutOff := make(chan bool, 1)
	go func() { cutOff <- s.cutOff(ctx) }() // at the same time, or a link that is mended in between would count as neither
	found := nodeCount{enough: s.Running(ctx, s.Peers.Self().CellID()) && s.roomIsRunning(ctx)}
	found.cutOff = !found.enough && <-cutOff
	return slices.Repeat([]nodeCount{found}, len(waiting)), nil
}

// cutOff reports whether this cell is running, and no node of its twin answers.
func (s *Service) cutOff(ctx context.Context) bool {
	self, m := s.Peers.Self(), s.Peers.Map()
	var heard atomic.Bool
	var all sync.WaitGroup
	for _, node := range m.Members(self.SiteID().Other(), self.CellID()) {
		all.Go(func() {
			if _, err := appliedCall.Call(ctx, s.Peers.Node(node.NodeID()), &Nothing{}); err == nil {
				heard.Store(true)
			}
		})
	}
	running := s.awaitEnough(ctx, m.Members(self.SiteID(), self.CellID())) == nil
	all.Wait()
	return running && !heard.Load()
}

// roomIsRunning is false if this node's cell has lately been found full, and none of those that may have room is running.
func (s *Service) roomIsRunning(ctx context.Context) bool {
	health, cells := s.Peers.Health(), s.Peers.Map().Cells
	if !health.Has(s.Peers.Self().CellID(), site.Full) {
		return true
	}
	answers, asked := make(chan bool, len(cells)), 0
	for i, cell := range cells {
		if cell.TakesPacks() && !health.Has(vault.CellID(i), site.Full) {
			asked++
			go func() { answers <- s.Running(ctx, vault.CellID(i)) }()
		}
	}
	for range asked {
		if <-answers {
			return true
		}
	}
	return asked == 0 // the next try then ends as full
}

// Running reports whether all but two of a cell's nodes answer at each site.
func (s *Service) Running(ctx context.Context, cell vault.CellID) bool {
	sites, ctx := errgroup.WithContext(ctx)
	for at := range vault.Site(vault.Sites) {
		sites.Go(func() error { return s.awaitEnough(ctx, s.Peers.Map().Members(at, cell)) })
	}
	return sites.Wait() == nil
}

// awaitEnough needs all the nodes if none has a log, since a blank cell starts only then.
func (s *Service) awaitEnough(ctx context.Context, nodes []*site.Node) error {
	var hasLog atomic.Bool
	answers := make(chan error, len(nodes))
	for _, node := range nodes {
		go func() {
			answers <- pace.Retry(ctx, site.ElectionPatience, func() error {
				standing, err := appliedCall.Call(ctx, s.Peers.Node(node.NodeID()), &Nothing{})
				if err == nil && standing.Applied > 0 {
					hasLog.Store(true)
				}
				return err
			})
		}()
	}
	var failure error
	for there, silent := 0, 0; there+silent < len(nodes) && silent <= vault.CellFailures; {
		if err := <-answers; err != nil {
			silent, failure = silent+1, err
		} else if there++; there >= len(nodes)-vault.CellFailures && hasLog.Load() {
			return nil
		}
	}
	return failure
}
