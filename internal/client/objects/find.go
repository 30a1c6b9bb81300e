package objects

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// changesAtOnce bounds the erasures that one request has under way.
const changesAtOnce = 64

func (b *Bucket) route(ctx context.Context) (remote.Route, error) {
	cluster, cell := b.session.config.Cluster, vault.CellID(b.Cell)
	return cluster.Anywhere(cell).With(remote.Query), cluster.KnowCell(ctx, vault.NewBackupID(cell, 0, 0, 0))
}

func (b *Bucket) search(ctx context.Context, request *api.FindObjectRequest) (*api.ObjectsReply, error) {
	route, err := b.route(ctx)
	if err != nil {
		return nil, err
	}
	request.Source = b.Source()
	return api.FindObject.Call(ctx, route, request)
}

// Find returns a version of a name, or nil. The version is a backup's ID, api.NullVersion, or empty for the newest.
func (b *Bucket) Find(ctx context.Context, name, version []byte) (*api.StoredObject, error) {
	request := &api.FindObjectRequest{Name: name, Version: version}
	if string(version) == api.NullVersion {
		request.Version, request.Unversioned = nil, true
	}
	reply, err := b.search(ctx, request)
	if len(reply.GetObjects()) == 0 {
		return nil, err
	}
	return reply.Objects[0], nil
}

// List returns one page. It fills in the request's source.
func (b *Bucket) List(ctx context.Context, request *api.ListObjectsRequest) (*api.ObjectsReply, error) {
	route, err := b.route(ctx)
	if err != nil {
		return nil, err
	}
	request.Source = b.Source()
	return api.ListObjects.Call(ctx, route, request)
}

// all returns every upload, or every part, whose name has a prefix.
func (b *Bucket) all(ctx context.Context, prefix []byte) (found []*api.StoredObject, _ error) {
	for request := (&api.ListObjectsRequest{Prefix: prefix, Versions: true, Limit: api.MaxObjectPage}); ; {
		page, err := b.List(ctx, request)
		found = append(found, page.GetObjects()...)
		if !page.GetMore() {
			return found, err
		}
		last := found[len(found)-1]
		request.After, request.AfterVersion = last.Object.Name(), nil
		if last.Object.Versioned {
			request.AfterVersion = last.Backup.Id
		}
	}
}

// Parts returns those of a multipart upload, in order.
func (b *Bucket) Parts(ctx context.Context, upload []byte) ([]*api.StoredObject, error) {
	return b.all(ctx, api.PartsOf(upload))
}

// forEach does all the objects, whatever becomes of the others, and returns the first error.
func forEach(objects []*api.StoredObject, do func(*api.StoredObject) error) error {
	var all errgroup.Group
	all.SetLimit(changesAtOnce)
	for _, o := range objects {
		all.Go(func() error { return do(o) })
	}
	return all.Wait()
}
