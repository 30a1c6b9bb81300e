package client

import (
	"context"
	"errors"
	"slices"

	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/receipt"
)

// CaseExport is both sites' signed word on a case, with its receipts and without its paths. Keep it as JSON.
type CaseExport = receipt.Export

// ExportCase returns a case as it is now, with the receipts of those of its backups that have been erased. It needs both sites.
func (c *Client) ExportCase(ctx context.Context, of *Case) (_ *CaseExport, failure error) {
	defer giveKind(&failure)
	var receipts []*Receipt
	for _, id := range of.Backups {
		if r, err := c.Receipt(ctx, id); err == nil {
			receipts = append(receipts, r)
		} else if !errors.Is(err, NotFound) {
			return nil, err
		}
	}
	slices.SortFunc(receipts, func(a, b *Receipt) int { return a.RequestedAt.Compare(b.RequestedAt) })
	request := &api.ExportRequest{Reference: of.Reference}
	for _, r := range receipts {
		request.Erased = append(request.Erased, r.Backup[:])
	}
	sent, err := api.ExportCase.Call(ctx, c.anywhere(0).With(remote.Query), request)
	if err != nil {
		return nil, err
	}
	return receipt.ExportFrom(sent, receipts), nil
}
