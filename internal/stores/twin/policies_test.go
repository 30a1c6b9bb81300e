package twin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

const day = 24 * time.Hour

func (r *rig) policyChange(daily uint32, lockDaily time.Duration) *api.PolicyChange {
	seen := r.siteMap.Load().Policies
	return &api.PolicyChange{Name: "all", Ticket: testnet.Ticket(), Revision: seen.GetRevision(), LastEdit: seen.GetLastEdit(), Rules: &policy.Rules{
		Sources: []string{"*"}, Zone: "UTC", Within: int64(time.Minute),
		Tiers: []*policy.Tier{{Keep: daily, LockNanos: int64(lockDaily)}, {}, {}, {}},
	}}
}

func (r *rig) changePolicy(change *api.PolicyChange) vault.Kind {
	_, err := r.retention.ChangePolicy(r.Context(), officer, change)
	return vault.KindOf(err)
}

func (r *rig) surviving(ids []vault.BackupID) (indexes []int) {
	for i, id := range ids {
		if states := r.states(id); states != absent {
			require.Equal(r, committed, states)
			indexes = append(indexes, i)
		}
	}
	return indexes
}

func TestR17_APolicyChangeWaitsForItsCountdownAndCanBeUndone(t *testing.T) {
	simulate(t, func(r *rig) {
		ids := []vault.BackupID{r.backup(east, laptop()), r.backup(west, laptop()), r.backup(east, laptop())}
		first := r.policyChange(0, 0)
		require.Zero(r, r.changePolicy(first))
		r.skew(30*day, r.services...)
		time.Sleep(59 * time.Minute)
		undo := r.policyChange(0, 0)
		undo.Undo = true
		require.Zero(r, r.changePolicy(undo))
		require.Zero(r, r.changePolicy(first), "a late repeat changes nothing")
		time.Sleep(3 * time.Hour)
		require.Equal(r, []int{0, 1, 2}, r.surviving(ids))

		require.Zero(r, r.changePolicy(r.policyChange(0, 0)))
		time.Sleep(time.Hour + 3*time.Minute)
		require.Equal(r, []int{2}, r.surviving(ids))
	})
}

func TestR17_APolicyKeepsLocksAndExpiresDayByDay(t *testing.T) {
	simulate(t, func(r *rig) {
		require.Zero(r, r.changePolicy(r.policyChange(1, 36*time.Hour)))
		time.Sleep(2 * time.Hour)
		var ids []vault.BackupID
		for i := range 6 { // at 02:00 and 14:00
			ids = append(ids, r.backup(vault.Site(i/2%2), laptop()))
			if i == 1 {
				require.Zero(r, r.send(east, catalog.Action_HOLD, newRequest(ids[1], 0)))
			}
			time.Sleep(10 * time.Hour)
			if i == 2 {
				require.Equal(r, []int{0, 1, 2}, r.surviving(ids), "the first day has lost its slot, but is locked")
			}
			time.Sleep(2 * time.Hour)
		}
		require.Equal(r, []int{1, 4, 5}, r.surviving(ids))
		require.Zero(r, r.release(east, ids[1]))
		r.expireDue()
		require.Equal(r, []int{4, 5}, r.surviving(ids))
	})
}

func TestR13_ClocksThatRaceThroughTheDaysPushNoDailyBackupOut(t *testing.T) {
	simulate(t, func(r *rig) {
		require.Zero(r, r.changePolicy(r.policyChange(3, 0)))
		time.Sleep(2 * time.Hour)
		var ids []vault.BackupID
		for i := range 5 {
			r.skew(time.Duration(i)*10*day, r.services...)
			time.Sleep(time.Minute)
			ids = append(ids, r.backup(east, laptop()))
		}
		r.skew(site.Year/2, r.services...)
		time.Sleep(23 * time.Hour)
		require.Equal(r, []int{0, 1, 2, 3, 4}, r.surviving(ids))
		time.Sleep(2 * time.Hour)
		require.Equal(r, []int{2, 3, 4}, r.surviving(ids))
	})
}

func TestR17_OnlyAnotherPersonsChangeClashesWithAChangeOfPolicy(t *testing.T) {
	simulate(t, func(r *rig) {
		require.Zero(r, r.changePolicy(r.policyChange(1, 0)))
		mine, rival := r.policyChange(2, 0), r.policyChange(3, 0)
		time.Sleep(time.Hour + 3*time.Minute)
		require.False(r, r.siteMap.Load().Policies.Waiting())
		require.Zero(r, r.changePolicy(mine), "the change that it saw has only taken effect")
		require.Equal(r, vault.Failed, r.changePolicy(rival))
		time.Sleep(time.Hour + 3*time.Minute)
		rival.Ticket = testnet.Ticket()
		require.Equal(r, vault.Failed, r.changePolicy(rival))
	})
}
