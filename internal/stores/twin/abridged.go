package twin

import (
	"bytes"
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// An abridged listing goes source by source. A position in it is the source's name, a zero, a usual position, and one of these.
// No page ends within a source of which some are left out, so its listings and its totals are of one state.
const (
	listedWhole byte = iota
	listedInPart
)

func (s *Service) listAbridged(ctx context.Context, state rsm.Reader, from *vault.Identity, request *api.ListRequest, limit int) (*api.ListReply, error) {
	if !seesAllSources(from) {
		return nil, vault.Errorf(vault.Denied, "this credential may list only its own source")
	}
	reply, size := &api.ListReply{MapVersion: s.config.Peers.Map().Version}, 0
	lister, holds, last := s.Lister(state), catalog.GetHolds(state), catalog.PastOrder(request.Abridged.LastPosition())
	full := func() bool { return len(reply.Backups) >= limit || size > maxPageBytes }
	add := func(b *catalog.Backup, how byte) {
		if listing := lister(b); listing != nil && !b.GetObject().GetUnfinished() {
			position := slices.Concat([]byte(b.Source), []byte{0}, b.Position(), []byte{how})
			reply.Backups, reply.Positions, size = append(reply.Backups, listing), append(reply.Positions, position), size+listing.SizeVT()
		}
	}
	// addAll reports whether the page had room. It ends one between orders, as serveList does.
	addAll := func(source string, after []byte) bool {
		order := uint64(0)
		for id := range catalog.Shown(state, source, catalog.PastOrder(after)) {
			b := catalog.GetShown(state, id)
			if bytes.Compare(b.Position(), last) > 0 || ctx.Err() != nil {
				break
			}
			if full() && b.Order != order {
				return false
			}
			order = b.Order
			add(b, listedWhole)
		}
		return true
	}

	resumed, at, _ := bytes.Cut(request.After, []byte{0})
	if len(at) > 0 && at[len(at)-1] == listedWhole {
		reply.More = !addAll(string(resumed), at[:len(at)-1])
	}
	view, abridges := s.abridged.View(ctx, state, request.Abridged, s.config.Clock.Now().UnixMilli())
	for source := range catalog.ShownSources(state, string(resumed)) {
		if reply.More = reply.More || full(); reply.More {
			break
		}
		listed, leftOut := view.Of(source)
		if !abridges || leftOut == nil || holds.MayCover(source) {
			reply.More = !addAll(source, nil)
			continue
		}
		for _, id := range listed {
			add(catalog.GetShown(state, id), listedInPart)
		}
		if leftOut.Backups > 0 {
			reply.LeftOut = append(reply.LeftOut, leftOut)
		}
	}
	if ctx.Err() != nil {
		return nil, vault.Rekind(vault.Unavailable, context.Cause(ctx))
	}
	return reply, nil
}
