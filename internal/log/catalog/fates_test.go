package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
)

func TestR13_FastClocksLeaveNoShrunkBackupUnmarked(t *testing.T) {
	w := newWorld(t)
	w.judged(1000)
	for range 2 {
		w.date += (31 * 24 * time.Hour).Milliseconds()
		_, from := w.judged(10)
		require.EqualValues(t, 1000, from)
	}
}

func TestR17_APlanThatIsOutOfDateExpiresNoSourcesNewestSoundBackup(t *testing.T) {
	w := newWorld(t)
	first, _ := w.judged(1000)
	second, _ := w.judged(1000)
	w.judged(10)
	w.pass(time.Minute)
	expire := func(id vault.BackupID) vault.Kind {
		in := w.intent(Action_EXPIRE)
		in.Strict, in.Age = true, &Period{}
		return w.change(id, in)
	}
	require.Zero(t, w.erase(second))
	require.Equal(t, vault.Locked, expire(first))
	w.judged(1000)
	require.Zero(t, expire(first))
}

func TestAMomentOfAnotherLogHasNotPassed(t *testing.T) {
	w := newWorld(t)
	w.pass(time.Second, east)
	start := Now(w.at(east))
	require.True(t, Passed(w.at(east), start))
	require.False(t, Passed(w.at(west), start))
	w.pass(time.Hour)
	require.True(t, Passed(w.at(east), start))
	require.False(t, Passed(w.at(west), start), "it has as many ticks now, but others")
}

func TestR17_APeriodsBackupKeepsItsPlaceWhileItIsBeingRedacted(t *testing.T) {
	w := newWorld(t)
	planner, err := policy.NewPlanner([]*policy.Rules{{Sources: []string{"db"}, Zone: "UTC", Within: int64(time.Minute), Tiers: []*policy.Tier{{}, {}, {}, {LockNanos: int64(time.Hour)}}}})
	require.NoError(t, err)
	first := w.backup(east, &Upload{Source: "db"}, refsOf(1, 2))
	w.pass(2 * time.Hour)
	w.backup(east, &Upload{Source: "db"}, refsOf(3))
	orders, _ := Orders(w.at(east), planner, "db")
	require.Len(t, orders, 1)
	require.Nil(t, orders[0].Lock, "the first's lock is over")

	_, in := w.swap(first, refsOf(1))
	w.intend(first, in)
	orders, unsettled := Orders(w.at(east), planner, "db")
	require.Empty(t, orders)
	require.True(t, unsettled)
}
