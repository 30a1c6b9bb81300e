package client

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// LapsedSources returns the sources that an expiry has ever left without a backup, each with the date of the last such backup.
// It needs the right to list every source.
func (c *Client) LapsedSources(ctx context.Context) (_ map[string]time.Time, failure error) {
	defer giveKind(&failure)
	lapsed := map[string]time.Time{}
	for _, cell := range c.cluster.Map().OpenCells() {
		for request, more := (&api.ListRequest{Lapsed: true}), true; more; {
			reply, err := api.List.Call(ctx, c.anywhere(cell).With(remote.Query), request)
			if err != nil {
				return nil, err
			}
			for _, b := range reply.Backups {
				if request.After = []byte(b.Source); dateOf(b.Created).After(lapsed[b.Source]) {
					lapsed[b.Source] = dateOf(b.Created)
				}
			}
			more = reply.More
		}
	}
	return lapsed, nil
}
