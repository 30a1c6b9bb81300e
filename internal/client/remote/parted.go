package remote

import (
	"context"

	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Counts tell which of two sites is behind only while one's history includes the other's. After both have gone back to images and
// served, the abandoned history may count more. So a restarted cell's listing is also checked by the IDs in its twin's (R16).

// given is an answer, and the node that gave it.
type given struct {
	reply answer
	by    wire.Caller
}

// findsBackups reports whether the answer is a listing of backups that are kept, or the newest of a name.
func findsBackups(request wire.Message) bool {
	list, lists := request.(*api.ListRequest)
	_, byName := request.(*api.StreamRequest)
	return lists && !list.Erased || byName
}

// misses reports whether a restarted cell's listing comes from a log that lacks a commit or a removal which its twin knows both to
// have logged. So no outage and no change under way makes it true. Nor does what an operator has given up, or a node that cannot say.
func (g given) misses(ctx context.Context, request wire.Message, twins given) bool {
	if !findsBackups(request) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	twin, err := api.AskNode.Call(ctx, twins.by, g.confirmed())
	if err != nil {
		return false
	}
	// Asked last: while it has still not compared itself, nothing has been acknowledged since its answer.
	own, err := api.AskNode.Call(ctx, g.by, twins.confirmed())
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
