package client

import (
	"context"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

// FinishUpgrade raises the cluster's format level to the highest that its nodes know, and returns that level.
// From then on no node can go back to a release that lacks it. Every node must answer, and know the same level,
// which must be this program's at least.
func (c *Client) FinishUpgrade(ctx context.Context) (_ int, failure error) {
	defer giveKind(&failure)
	status, err := c.QuickStatus(ctx)
	if err != nil {
		return 0, err
	}
	if err := status.CheckUpgradeBegun(); err != nil {
		return 0, err
	}
	request := new(api.FinishUpgradeRequest)
	reply, err := judged(ctx, c.anywhere(0), mapJudge, api.FinishUpgrade, request, &request.Ticket)
	if err != nil {
		return 0, err
	}
	return int(reply.GetLevel()), nil
}
