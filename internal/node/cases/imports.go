package cases

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/escrow"
)

// An imported backup is older than its source's closed cases, and none of them has searched it (R31). They are reopened
// before its commit, as for a backup that is reinstated. A closing does not wait for an upload that began after it,
// so one that is under way is told then too, and no longer counts. The cases are told again after the commit,
// but the importer may not live to do that.

// longestClosing is how long after its announcement a closing is taken to be under way.
const longestClosing = 24 * time.Hour

// ReopenForImport tells the cases of a source of a backup that is being imported.
func ReopenForImport(ctx context.Context, peers site.Peers, request *ReopenRequest) error {
	request.Imported = true
	_, err := reopenCall.Call(ctx, peers.Cell(0, 0), request)
	return err
}

// openingForImport returns what a case must gain, or nil. An import may have millions of backups, so it adds as few as it can.
func openingForImport(c *api.Case, request *ReopenRequest, today int64, skew time.Duration) *api.Opening {
	committed := request.Removed
	hasClosed := c.Closed != 0 && c.Closed >= committed-skew.Milliseconds()
	isClosing := c.Closed == 0 && c.Closing > cmp.Or(committed, today)-longestClosing.Milliseconds() && !needsPaths(c)
	if !policy.Matches(c.Sources, request.Source) || !hasClosed && !isClosing {
		return nil
	}
	return &api.Opening{Nonce: escrow.KeyOf(string(request.Backup), uint32(c.Closed)), Reinstated: request.Backup, Imported: true}
}

// missesImport reports whether a closing's case may have been told of an import since it began. It would not wait for that upload.
func (r *Review) missesImport(c *api.Case) bool {
	return r.Close && int(r.Rivals) != len(c.Rivals) && slices.ContainsFunc(c.Rivals, (*api.Opening).GetImported)
}
