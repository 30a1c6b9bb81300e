package twin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

func TestR17_AnErasureMeetsThePolicysLockHoweverSoonItComes(t *testing.T) {
	simulate(t, func(r *rig) {
		r.propose("records", site.Year, site.Year)
		time.Sleep(2 * time.Hour)
		first, second := r.backup(west, laptop()), r.backup(east, laptop())
		require.Nil(r, r.stored(first).Lock)
		require.Zero(r, r.erase(west, second))
		require.Equal(r, vault.Locked, r.erase(east, first))
		require.NotNil(r, r.stored(first).Lock)
	})
}

func TestR17_ABackupsOwnRetentionDoesNotOutrunAPolicysLock(t *testing.T) {
	for name, wait := range map[string]time.Duration{"in force": 2 * time.Hour, "waiting": time.Minute} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(r *rig) {
				r.propose("records", site.Year, site.Year)
				time.Sleep(wait)
				brief := laptop()
				brief.Keep = span(time.Second)
				ids := []vault.BackupID{r.backup(east, brief), r.backup(east, brief)}
				time.Sleep(2 * time.Hour)
				require.Equal(r, []int{0}, r.surviving(ids))
				require.NotNil(r, r.stored(ids[0]).Lock)
			})
		})
	}
}
