package remote

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// recordList is an answer that is made from all the records of a kind that nodes keep.
type recordList[Reply any] interface {
	*Reply
	GetAlone() bool
	GetVector() *record.Vector
}

// ListRecords asks a cell 0 for such an answer. If a site that is alone lacks a write of which the other site's
// nodes know, it returns that site's answer instead, or fails as Unavailable (R16).
func ListRecords[Reply any, P recordList[Reply]](
	ctx context.Context, route Route, kind record.Kind, method wire.Method[api.Empty, Reply],
) (reply P, err error) {
	var answered vault.Site
	err = route.With(Query).Do(ctx, func(at vault.Site, node wire.Caller) (err error) {
		answered = at
		reply, err = method.Call(ctx, node, new(api.Empty))
		return err
	})
	if err != nil || !reply.GetAlone() {
		return reply, err
	}
	c, other := route.cluster, answered.Other()
	nodes := slices.Concat(c.Map().Members(other, 0), c.nodesBeside(other, 0))
	known := c.hear(ctx, nodes, new(api.BackupIDs)).records.Of(kind).With(reply.GetVector().GetDots()...)
	if reply.GetVector().Covers(known) {
		return reply, context.Cause(ctx)
	}
	reply, err = method.Call(ctx, route.At(other).With(BestEffort), new(api.Empty))
	if err != nil || !reply.GetVector().Covers(known) {
		return nil, c.errBehind(answered)
	}
	return reply, nil
}

// RevokedAlone reports whether nodes of a site know of a revocation or a suspension that the other site's cell 0 shows that it lacks.
func (c *Cluster) RevokedAlone(ctx context.Context, s vault.Site) bool {
	own := c.hear(ctx, slices.Concat(c.Map().Members(s, 0), c.nodesBeside(s, 0)), new(api.BackupIDs)).records
	revoked := own.Only(func(kind record.Kind) bool { return kind == record.Revocation || kind == record.Suspension })
	other := c.hear(ctx, c.Map().Members(s.Other(), 0), new(api.BackupIDs))
	return other.heard && !other.records.Covers(revoked)
}
