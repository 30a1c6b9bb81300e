package client

import (
	"context"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Reinstate gives both sites back a backup that one has removed, and that the other has held back
// because it knows of a lock or a hold. It fails as NotFound for any other backup. It first reopens the cases of the
// backup's source that have closed since the removal: see Case.Reinstated.
func (c *Client) Reinstate(ctx context.Context, id BackupID, reason string) (failure error) {
	defer giveKind(&failure)
	_, err := api.Reinstate.Call(ctx, c.routeTo(id).With(twoSiteChange), &api.ReinstateRequest{Backup: id[:], Reason: reason})
	if err == nil {
		c.cluster.NoteErased(id, false)
	}
	return err
}
