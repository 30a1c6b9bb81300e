package objects

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// discardsAtOnce bounds what a sweep asks of the cell.
const discardsAtOnce = 64

// sweep discards what a gateway or an endpoint should have, and has not by the second look.
// Each site sees to the objects whose home it is.
func (x *index) sweep(ctx context.Context) {
	x.mu.Lock()
	due := x.untidy || len(x.suspects) > 0
	x.untidy = false
	x.mu.Unlock()
	if !due {
		return
	}
	if err := x.discardLeftovers(ctx); err != nil {
		x.Logger.Debug("some objects that no longer show are not yet removed", "source", x.source, "error", err)
		x.mu.Lock()
		x.untidy = true
		x.mu.Unlock()
	}
}

func (x *index) discardLeftovers(ctx context.Context) error {
	v, err := x.current(ctx)
	if err != nil {
		return err
	}
	settled, _ := x.Twin.AwaitHome(ctx, v.commits, v.removals)
	if !settled {
		return vault.Errorf(vault.Unavailable, "the other site has yet to settle some changes")
	}
	var overdue []vault.BackupID
	suspects := map[vault.BackupID]bool{}
	for _, id := range v.leftovers() {
		if id.Home() != x.Peers.Self().SiteID() {
			continue
		}
		suspects[id] = true
		if x.suspects[id] {
			overdue = append(overdue, id)
		}
	}
	x.suspects = suspects
	return x.discardAll(ctx, overdue)
}

func (s *Service) discardAll(ctx context.Context, ids []vault.BackupID) error {
	for some := range slices.Chunk(ids, discardsAtOnce) {
		if err := rsm.InParallel(ctx, site.CallTimeout, some, s.discard); err != nil {
			return err
		}
	}
	return nil
}

// leftovers returns the objects that are overwritten, the uploads that are complete, and the parts of uploads that have ended.
func (v *view) leftovers() (ids []vault.BackupID) {
	open := map[vault.BackupID]bool{}
	for id := range v.nameless { // it may be an upload, whose key comes back
		open[id] = true
	}
	v.names(string((&api.Object{Kind: api.Object_UPLOAD}).Name()), "", func(uploads []*entry) bool {
		for _, upload := range uploads {
			open[upload.id] = !v.completes(upload)
		}
		return true
	})
	v.names("", "", func(versions []*entry) bool {
		overwritten := overwrittenIn(versions)
		for _, e := range versions {
			ended := e.kind() == api.Object_UPLOAD && !open[e.id] || e.kind() == api.Object_PART && !open[vault.BackupID(e.object().Upload)]
			if ended || overwritten(e) {
				ids = append(ids, e.id)
			}
		}
		return true
	})
	return ids
}

// completes reports whether an upload has become a version of its key.
func (v *view) completes(upload *entry) (found bool) {
	name := string((&api.Object{Key: upload.object().Key}).Name())
	v.names(name, "", func(versions []*entry) bool {
		found = slices.ContainsFunc(versions, func(e *entry) bool { return string(e.object().Upload) == string(upload.id[:]) })
		return false
	})
	return found
}
