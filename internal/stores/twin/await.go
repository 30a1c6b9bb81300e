package twin

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// AwaitDecisions returns once the twin has decided those of the log's present intents that matter. Later ones do not hold it up.
func AwaitDecisions(ctx context.Context, log rsm.Log, matters func(*catalog.Backup, *catalog.Intent) bool) error {
	undecided := func() map[vault.BackupID]uint64 {
		state, release := log.Snapshot()
		defer release()
		return catalog.UndecidedAmong(state, matters)
	}
	earlier := undecided()
	return pace.Retry(ctx, site.ElectionPatience, func() error {
		for id, sequence := range undecided() {
			if earlier[id] == sequence {
				return vault.Errorf(vault.Busy, "backup %s is still being committed or changed", id)
			}
		}
		return nil
	})
}
