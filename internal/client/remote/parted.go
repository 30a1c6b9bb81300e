package remote

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Counts tell which of two sites is behind only while one's history includes the other's. After both have gone back to images and
// served, the abandoned history may count more. So a restarted cell's listing is also checked by the IDs in its twin's (R16).

// hastyPatience is how long a twin that seems to have no leader is given for an answer that only checks another.
const hastyPatience = 250 * time.Millisecond

// fewestForQuorum is a majority of a cell's seven voters.
const fewestForQuorum = 4

// cellAt is a subject of site.Health.
type cellAt struct {
	site vault.Site
	cell vault.CellID
}

// seemsLeaderless reports whether too few of a cell's nodes serve for a quorum, or it has lately been waited for in vain.
func (r Route) seemsLeaderless(s vault.Site, h *hearsay) bool {
	return h.answering < fewestForQuorum || r.cluster.health.Has(cellAt{s, r.cell}, site.Failed)
}

// askTwin gets a site's answer as it is. Even a hasty call asks, so a twin that has a leader again counts at once.
func (r Route) askTwin(ctx context.Context, s vault.Site, hasty bool, method wire.Spec, request wire.Message, theirs *given) error {
	if hasty {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, hastyPatience)
		defer cancel()
	}
	err := r.At(s).With(Brief).Do(ctx, func(_ vault.Site, node wire.Caller) error {
		theirs.by = node
		return node.Call(ctx, method, request, theirs.reply)
	})
	if err == nil {
		r.cluster.health.Forget(cellAt{s, r.cell}, site.Failed)
	} else if ctx.Err() == nil && !hasty && vault.Transient(err) {
		r.cluster.health.Note(cellAt{s, r.cell}, site.Failed)
	}
	return err
}

// given is an answer, and the node that gave it.
type given struct {
	reply answer
	by    wire.Caller
}

// findsBackups reports whether the answer is a listing of backups that are kept, or the newest of a name.
func findsBackups(request wire.Message) bool {
	switch request := request.(type) {
	case *api.ListRequest:
		return !request.Erased && !request.Parked
	case *api.StreamRequest:
		return !request.Parked
	case *api.FindObjectRequest, *api.ListObjectsRequest:
		return true
	}
	return false
}

// misses reports whether a restarted cell's listing comes from a log that lacks a commit or a removal which its twin knows both to
// have logged. So no outage and no change under way makes it true. Nor does what an operator has given up, or a node that cannot say.
func (g given) misses(ctx context.Context, request wire.Message, twins given) bool {
	if !findsBackups(request) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	witnesses := twins.witnesses(ctx, request)
	twin, err := api.AskNode.Call(ctx, twins.by, g.confirmed())
	if err != nil {
		return false
	}
	// Asked last: while it has still not compared itself, nothing has been acknowledged since its answer.
	own, err := api.AskNode.Call(ctx, g.by, witnesses)
	return err == nil && !own.Compared && own.Era <= twin.Era && (own.LacksBackup || len(twin.Removed) > len(twin.InDoubt))
}

// confirmed returns the listed backups that both sites have committed, and that this one knows of no attempt to remove.
func (g given) confirmed() *api.BackupIDs {
	ids := new(api.BackupIDs)
	for _, b := range listedIn(g.reply) {
		if !b.Unconfirmed {
			ids.Ids = append(ids.Ids, b.Id)
		}
	}
	return ids
}

// witnesses is confirmed, but where a search for the newest found an unconfirmed backup, it returns the source's last confirmed ones.
func (g given) witnesses(ctx context.Context, request wire.Message) *api.BackupIDs {
	ids, rows := g.confirmed(), listedIn(g.reply)
	if list, lists := request.(*api.ListRequest); lists && !list.Newest || len(rows) == 0 || len(ids.Ids) > 0 {
		return ids
	}
	ctx, cancel := context.WithTimeout(ctx, Patience/2) // the rest is for the check itself
	defer cancel()
	for next := (&api.ListRequest{Source: rows[0].Source}); ; {
		page, err := api.List.Call(ctx, g.by, next)
		if err != nil {
			return ids
		}
		if later := (given{reply: page}).confirmed(); len(later.Ids) > 0 {
			ids = later
		}
		if !page.More || len(page.Positions) == 0 {
			return ids
		}
		next.After = page.Positions[len(page.Positions)-1]
	}
}
