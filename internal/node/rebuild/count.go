package rebuild

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

func (s *Service) serveCount(ctx context.Context, _ *vault.Identity, _ *api.Empty) (*api.NodeCount, error) {
	enough, err := s.counts.Do(ctx, struct{}{}, 1)
	return &api.NodeCount{Enough: enough}, err
}

// count tells all who wait whether all but two nodes answer, in this cell and in its twin. Any such are enough to vote and to store.
func (s *Service) count(waiting []struct{}) ([]bool, error) {
	ctx, cancel := context.WithTimeout(context.Background(), site.ElectionPatience)
	defer cancel()
	sites, ctx := errgroup.WithContext(ctx)
	for at := range vault.Site(vault.Sites) {
		sites.Go(func() error { return s.awaitEnough(ctx, s.Peers.Map().Members(at, s.Peers.Self().CellID())) })
	}
	return slices.Repeat([]bool{sites.Wait() == nil}, len(waiting)), nil
}

func (s *Service) awaitEnough(ctx context.Context, nodes []*site.Node) error {
	answers := make(chan error, len(nodes))
	for _, node := range nodes {
		go func() {
			answers <- pace.Retry(ctx, site.ElectionPatience, func() error {
				_, err := appliedCall.Call(ctx, s.Peers.Node(node.NodeID()), &Nothing{})
				return err
			})
		}()
	}
	for there, spare := 0, vault.ParityShards; there < len(nodes)-vault.ParityShards; {
		if err := <-answers; err == nil {
			there++
		} else if spare--; spare < 0 {
			return err
		}
	}
	return nil
}
