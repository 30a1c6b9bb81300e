package buckets

import (
	"context"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// These go from a bucket's cell to a cell 0.
var (
	currentCall  = wire.NewMethod[api.BucketsRequest, api.BucketsReply]("buckets.current", vault.RoleNode, wire.NeedsLeader)
	keepOpenCall = wire.NewMethod[api.Bucket, api.Empty]("buckets.keep-open", vault.RoleNode, wire.NeedsTwin)
)

var readLimits = batch.Limits{InFlight: 4, BatchWeight: 1024, QueueWeight: 1 << 16}

// Reader gives a node of any cell the settings of that cell's buckets. It needs vault.GuardLevel.
type Reader struct {
	peers site.Peers
	log   rsm.Log
	reads *batch.Batcher[string, *api.Bucket]
}

// NewReader returns a Reader.
func NewReader(peers site.Peers, log rsm.Log) *Reader {
	r := &Reader{peers: peers, log: log}
	r.reads = batch.New(readLimits, r.readAll)
	return r
}

// Read returns a source's bucket, or nil if this cell has none, and the fence up to which the log may go by that.
func (r *Reader) Read(ctx context.Context, source string) (_ *api.Bucket, fence uint64, _ error) {
	r.log.View(func(state rsm.Reader) { fence = catalog.BucketFence(state, source) })
	b, err := r.reads.Do(ctx, strings.Clone(strings.TrimPrefix(source, api.BucketPrefix)), 1)
	if err != nil {
		return nil, 0, vault.Errorf(vault.Unavailable, "neither site's cell 0 gives the bucket of source %q: %v", source, err.Error())
	}
	if vault.CellID(b.GetCell()) != r.peers.Self().CellID() { // it has been deleted, and made again in another
		return nil, fence, nil
	}
	return b, fence, nil
}

// ReadToCommit is Read for a new object. It fails with api.ErrBucketGone if there is no bucket. If the bucket is
// being deleted, it calls that off and fails as Busy, since the deletion may have come first.
func (r *Reader) ReadToCommit(ctx context.Context, source string) (*api.Bucket, uint64, error) {
	b, fence, err := r.Read(ctx, source)
	switch {
	case err != nil:
		return nil, 0, err
	case b == nil:
		return nil, 0, api.ErrBucketGone
	case b.Closing == 0:
		return b, fence, nil
	}
	_, err = keepOpenCall.Call(ctx, r.peers.Cell(records.Home, 0), b)
	switch {
	case err == nil:
		return nil, 0, vault.Errorf(vault.Busy, "bucket %q was about to be deleted", b.Name)
	case vault.Transient(err) || ctx.Err() != nil:
		return nil, 0, vault.Rekind(vault.Unavailable, err)
	}
	return nil, 0, vault.Errorf(vault.Failed, "cannot call off the deletion of bucket %q: %v", b.Name, err.Error())
}

// readAll asks this site first. Either has every change that was acknowledged.
func (r *Reader) readAll(names []string) ([]*api.Bucket, error) {
	request, here := &api.BucketsRequest{Buckets: slices.Compact(slices.Sorted(slices.Values(names)))}, r.peers.Self().SiteID()
	reply, err := r.ask(here, request)
	if err != nil {
		reply, err = r.ask(here.Other(), request)
	}
	found := make([]*api.Bucket, len(names))
	for i, name := range names {
		found[i] = reply.Named(name)
	}
	return found, err
}

func (r *Reader) ask(at vault.Site, request *api.BucketsRequest) (*api.BucketsReply, error) {
	ctx, cancel := context.WithTimeout(context.Background(), site.ElectionPatience)
	defer cancel()
	return currentCall.Call(ctx, r.peers.Cell(at, 0), request)
}

func (s *service) serveCurrent(ctx context.Context, _ *vault.Identity, request *api.BucketsRequest) (*api.BucketsReply, error) {
	if err := s.checkCompared(); err != nil {
		return nil, err
	}
	reply := new(api.BucketsReply)
	return reply, s.Store.Read(ctx, func(state rsm.Reader) error {
		for _, name := range request.Buckets {
			if b := bucketIn(records.Get(state, record.Bucket, []byte(name))); b != nil {
				reply.Buckets = append(reply.Buckets, b)
			}
		}
		return nil
	})
}

// keptOpenBy stands for the requester in the audit trail.
const keptOpenBy = "a write to the bucket"

// serveKeepOpen calls off the deletion that its caller has seen.
func (s *service) serveKeepOpen(ctx context.Context, _ *vault.Identity, seen *api.Bucket) (*api.Empty, error) {
	request := requests.Own(&catalog.Event{Action: "bucket", By: keptOpenBy, Source: seen.Source(), Detail: calledOff})
	err := s.Store.Change(ctx, request, func(tx *records.Tx) error {
		b := bucketIn(tx.Get(record.Bucket, []byte(seen.Name)))
		if b == nil || b.Closing != seen.Closing {
			return vault.Errorf(vault.NotFound, "that deletion is over")
		}
		b.Closing = 0
		value, err := b.MarshalVT()
		tx.Put(record.Bucket, []byte(seen.Name), value)
		return err
	})
	if vault.KindOf(err) == vault.NotFound {
		err = nil
	}
	return new(api.Empty), err
}
