package cases

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/escrow"
)

// An imported backup is older than its source's closed cases, and none of them has searched it (R31). They are reopened
// before its commit, as for a backup that is reinstated. A closing does not wait for an upload that began after it,
// so after the commit the cases are told again: one may have searched, or closed, in between.

// longestClosing is how long after its announcement a closing is taken to be under way.
const longestClosing = 24 * time.Hour

// ReopenForImport tells the cases of a source of a backup that is being imported.
func ReopenForImport(ctx context.Context, peers site.Peers, request *ReopenRequest) error {
	request.Imported = true
	_, err := reopenCall.Call(ctx, peers.Cell(0, 0), request)
	return err
}

// openingForImport returns what a case must gain, or nil. An import may have millions of backups, so it adds as few as it can.
func openingForImport(c *api.Case, request *ReopenRequest, skew time.Duration) *api.Opening {
	committed := request.Removed
	hasClosed := c.Closed != 0 && c.Closed >= committed-skew.Milliseconds()
	isClosing := c.Closed == 0 && committed != 0 && c.Closing > committed-longestClosing.Milliseconds() && !needsPaths(c)
	if !policy.Matches(c.Sources, request.Source) || !hasClosed && !isClosing {
		return nil
	}
	return &api.Opening{Nonce: escrow.KeyOf(string(request.Backup), uint32(c.Closed)), Reinstated: request.Backup, Imported: true}
}
