package client

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// ConfirmReceipt asks the cluster about a receipt whose signatures are valid. A master secret that has been replaced
// can still sign one, so after a rotation only the cluster can vouch for it (R32).
// It fails as Failed if the cluster still has the backup. It returns false if the cluster has no such receipt.
func (c *Client) ConfirmReceipt(ctx context.Context, r *Receipt) (confirmed bool, failure error) {
	defer giveKind(&failure)
	own, err := c.Receipt(ctx, r.Backup)
	switch {
	case err == nil:
		return own.RequestedBy == r.RequestedBy && own.RequestedAt.Equal(r.RequestedAt), nil
	case vault.Transient(err):
		return false, err
	}
	if _, unlisted := c.Describe(ctx, r.Backup); unlisted == nil {
		return false, vault.Errorf(Failed, "the receipt is not true: the cluster still has backup %s", r.Backup)
	}
	if KindOf(err) == Denied {
		return false, err
	}
	return false, nil
}
