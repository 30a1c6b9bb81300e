package twin

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// propose asks for a policy that keeps every backup for a time and locks each day's first, or with no time for its removal.
func (r *rig) propose(name string, keepAll, lockDaily time.Duration) {
	change := r.policyChange(0, lockDaily)
	if change.Name, change.Rules.Within = name, int64(keepAll); keepAll == 0 {
		change.Rules = nil
	}
	require.Zero(r, r.changePolicy(change))
}

func (r *rig) stored(id vault.BackupID) *catalog.Backup {
	return view(r.at(east), func(state rsm.Reader) *catalog.Backup { return catalog.GetBackup(state, id) })
}

func TestR17_APolicyThatTakesEffectFirstExpiresNothingThatAWaitingOneKeeps(t *testing.T) {
	for name, c := range map[string]struct {
		keepAll, lock time.Duration
		want          []int
	}{
		"keeps": {site.Year, 0, []int{0, 1, 2}},
		"locks": {time.Second, site.Year, []int{0, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(r *rig) {
				ids := []vault.BackupID{r.backup(east, laptop()), r.backup(west, laptop()), r.backup(east, laptop())}
				r.propose("short", time.Second, 0)
				time.Sleep(30 * time.Minute)
				r.propose("long", c.keepAll, c.lock)
				time.Sleep(2 * time.Hour)
				require.Equal(r, c.want, r.surviving(ids))
			})
		})
	}
}

func TestR17_APolicyWhoseRemovalIsWaitingExpiresNothing(t *testing.T) {
	simulate(t, func(r *rig) {
		r.propose("short", time.Second, 0)
		time.Sleep(2 * time.Hour)
		r.propose("short", 0, 0)
		ids := []vault.BackupID{r.backup(east, laptop()), r.backup(east, laptop())}
		time.Sleep(2 * time.Hour)
		require.Equal(r, []int{0, 1}, r.surviving(ids))
	})
}

func TestR20_ACellThatCanExpireNothingStillLocksEverySourcesBackups(t *testing.T) {
	simulate(t, func(r *rig) {
		r.propose("records", time.Second, site.Year)
		r.mapAway.Store(true)
		var last vault.BackupID
		for i := range 520 { // more than a page of sources, the first of which has a backup to expire
			request := laptop()
			request.Source = fmt.Sprintf("db-%03d", max(i-2, 0))
			last = r.backup(east, request)
		}
		time.Sleep(time.Hour + 5*time.Minute)
		require.NotNil(r, r.stored(last).Lock)
	})
}

func TestR17_AChangeThatWaitedOnALostLogTakesEffectAfterAnotherDelay(t *testing.T) {
	simulate(t, func(r *rig) {
		id := r.backup(east, laptop())
		r.propose("records", site.Year, site.Year)
		m := r.siteMap.Load().CloneVT()
		pending := m.Policies.Policies[0].Pending
		pending.StartTicks, pending.StartRunTime, pending.NotBefore = 1_000_000, int64(site.Year), 0
		r.siteMap.Store(m)
		time.Sleep(59 * time.Minute)
		require.Nil(r, r.stored(id).Lock)
		require.Greater(r, r.siteMap.Load().Policies.Policies[0].Pending.NotBefore, time.Now().UnixMilli())
		time.Sleep(5 * time.Minute)
		require.NotNil(r, r.stored(id).Lock)
	})
}

func TestR13_MonthsAreCountedFromTheServersDate(t *testing.T) {
	simulate(t, func(r *rig) {
		for month := range 12 {
			r.skew(time.Duration(month)*31*day, r.services...)
			time.Sleep(time.Minute)
			request := laptop()
			request.Lock, request.Keep = human.Span{Months: 2}.API(), human.Span{Years: 1, Months: 13, Duration: time.Hour}.API()
			b := r.stored(r.backup(east, request))
			made := time.UnixMilli(b.Created).UTC()
			require.Equal(r, made.AddDate(0, 2, 0).UnixMilli(), b.Lock.Until)
			require.Equal(r, made.AddDate(0, 2, 0).Sub(made), time.Duration(b.Lock.Length))
			require.Equal(r, made.AddDate(2, 1, 0).Add(time.Hour).UnixMilli(), b.Keep.Until)
		}
	})
}

func TestR13_ClocksThatAreSlewedFastEndNoLockEarly(t *testing.T) {
	simulate(t, func(r *rig) {
		r.slewed.Store(true) // from now on, what package time calls 11 hours is 10
		request := laptop()
		request.Lock = span(10 * time.Hour)
		id := r.backup(east, request)
		time.Sleep(11*time.Hour - time.Second)
		require.Equal(r, vault.Locked, r.erase(east, id))
		time.Sleep(2 * time.Minute)
		require.Zero(r, r.erase(east, id))
	})
}

func TestR15_AnErasureOutlastsALeaseThoughTheClocksAreSlewedApart(t *testing.T) {
	simulate(t, func(r *rig) {
		id := r.backup(east, laptop())
		_, err := r.at(east).Open(r.Context(), officer, id)
		require.NoError(r, err)
		opened := time.Now()
		require.Zero(r, r.erase(east, id))
		require.Greater(r, time.Since(opened), LeaseFor*11/9)
	})
}

func TestR13_ALockThatIsShorterBySecondsIsRefused(t *testing.T) {
	simulate(t, func(r *rig) {
		for idle := time.Second; idle < restFor; idle += 7 * time.Second {
			locked := laptop()
			locked.Lock = span(2 * time.Minute)
			plain := r.backup(east, laptop())
			time.Sleep(idle)
			require.Zero(r, r.send(east, catalog.Action_LOCK, newRequest(plain, 2*time.Minute)))
			for _, id := range []vault.BackupID{plain, r.backup(west, locked)} {
				require.Equal(r, vault.Locked, r.send(east, catalog.Action_LOCK, newRequest(id, 119*time.Second)))
				require.Zero(r, r.send(east, catalog.Action_LOCK, newRequest(id, 2*time.Minute)))
			}
		}
	})
}

func TestR17_AChangeTakesEffectSoonAfterAShortDelay(t *testing.T) {
	simulate(t, func(r *rig) {
		r.configure(func(s *site.Settings) { s.PolicyDelay = int64(2 * time.Second) })
		time.Sleep(time.Minute)
		for range 5 {
			r.propose("records", site.Year, 0)
			time.Sleep(4 * time.Second)
			require.False(r, r.siteMap.Load().Policies.Waiting())
			time.Sleep(3 * time.Second)
		}
	})
}
