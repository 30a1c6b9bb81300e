package buckets

import (
	"context"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

// These are the steps by which a change comes into force in its bucket's cell. See catalog/bucket_fence.go.

var fenceCall = wire.NewMethod[api.Bucket, api.Empty]("buckets.fence", vault.RoleNode, wire.NeedsLeader)

// enforce returns once nothing can take effect that was judged by a bucket's earlier settings. Otherwise it fails as Unknown.
func (s *service) enforce(ctx context.Context, name string) error {
	b, err := s.bucket(ctx, name)
	if b != nil { // one that is deleted was fenced as it began to close
		err = s.fenceAtBothSites(ctx, b)
	}
	if err != nil {
		return vault.Errorf(vault.Unknown, "the change to bucket %q is recorded, but may not yet be in force: repeat it (%v)", name, err.Error())
	}
	return nil
}

func (s *service) fenceAtBothSites(ctx context.Context, b *api.Bucket) error {
	var both errgroup.Group
	for at := range vault.Site(vault.Sites) {
		both.Go(func() error {
			return pace.Retry(ctx, site.ElectionPatience, func() error {
				_, err := fenceCall.Call(ctx, s.Peers.Cell(at, vault.CellID(b.Cell)), b)
				return err
			})
		})
	}
	return both.Wait()
}

func (s *service) serveFence(ctx context.Context, _ *vault.Identity, b *api.Bucket) (*api.Empty, error) {
	if err := s.checkCompared(); err != nil {
		return nil, err
	}
	if _, err := s.Log.Propose(ctx, rsm.Catalog, catalog.ToMoveBucketFence(b.Source(), rand.Uint64()).Encode()); err != nil {
		return nil, err
	}
	return new(api.Empty), twin.AwaitDecisions(ctx, s.Log, func(backup *catalog.Backup, _ *catalog.Intent) bool {
		return backup.GetSource() == b.Source()
	})
}

// checkCompared keeps out a cell that may be on old disks (R16).
func (s *service) checkCompared() error {
	if !s.Compared() {
		return vault.Errorf(vault.Unavailable, "%s has yet to catch up with the other site", s.Peers.Self().Name)
	}
	return nil
}
