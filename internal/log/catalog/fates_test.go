package catalog

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	proto "google.golang.org/protobuf/proto"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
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
	second := w.backup(east, &Upload{Source: "db"}, refsOf(3))
	for _, id := range []vault.BackupID{first, second} {
		w.do(east, ToIdentify(id, &Identity{Identified: true, Series: 1}))
	}
	orders, _ := Orders(w.at(east), planner, "db")
	require.Len(t, orders, 1)
	require.Nil(t, orders[0].Lock, "the first's lock is over")

	_, in := w.swap(first, refsOf(1))
	w.intend(first, in)
	orders, unsettled := Orders(w.at(east), planner, "db")
	require.Empty(t, orders)
	require.True(t, unsettled)
}

// plainPlanner keeps every backup for a second, and has these tiers.
func plainPlanner(t *testing.T, daily *policy.Tier) *policy.Planner {
	planner, err := policy.NewPlanner([]*policy.Rules{{Sources: []string{"*"}, Zone: "UTC", Within: int64(time.Second), Tiers: []*policy.Tier{daily, {}, {}, {}}}})
	require.NoError(t, err)
	return planner
}

// stored commits a record as it is given, a minute after the last.
func (w *world) stored(record *Backup) vault.BackupID {
	w.pass(time.Minute)
	u := w.begin(east, &Upload{Source: cmp.Or(record.Source, "db")})
	commit := w.commitCommands(u, 1, refsOf(1))[0]
	proto.Merge(commit.GetCommit().Backup, record)
	commit.GetCommit().Waived = uint32(AnyName | NoQuota)
	w.do(east, commit)
	w.carry(u.ID())
	return u.ID()
}

// keptFor returns the age up to which a policy that keeps next to nothing keeps a backup.
func (w *world) keptFor(t *testing.T, id vault.BackupID) time.Duration {
	orders, _ := Orders(w.at(east), plainPlanner(t, new(policy.Tier)), "db")
	for _, o := range orders {
		if o.Backup.ID() == id {
			return time.Duration(o.Age.Length)
		}
	}
	return policy.Forever
}

func TestR17_NoPolicyLocksAnObjectBesideAPlainBackup(t *testing.T) {
	w := newWorld(t)
	w.stored(&Backup{Source: "s3:scans", Independent: true, Object: new(ObjectState), NameHash: []byte("ab")})
	plain := w.stored(&Backup{Source: "s3:scans"})
	orders, _ := Orders(w.at(east), plainPlanner(t, &policy.Tier{LockYears: 7}), "s3:scans")
	require.Len(t, orders, 1)
	require.Equal(t, plain, orders[0].Backup.ID())
}

func TestR17_ABackupWithoutASeriesIsNotTheBaselineOfOne(t *testing.T) {
	w := newWorld(t)
	w.stored(&Backup{LogicalBytes: 1_000_000})
	var whole vault.BackupID
	for _, dump := range []struct{ size, from uint64 }{{1000, 1_000_000}, {1001, 0}, {1002, 0}, {2, 1002}, {2, 1002}} {
		b := &Backup{Series: 1, Created: w.date, Files: 1, LogicalBytes: dump.size, Churn: new(api.Churn)}
		require.NoError(t, PrecedentIn(w.at(east), OfSeries("db", 1)).Judge(b, true, false))
		require.Equal(t, dump.from, b.ShrunkFrom.GetLogicalBytes())
		if id := w.stored(b); dump.from == 0 {
			whole = id
		}
	}
	require.Equal(t, policy.Forever, w.keptFor(t, whole))
}

func TestR17_ASeriesIsFoundHoweverManyBackupsLieBetween(t *testing.T) {
	for _, tracked := range [][2]bool{{false, false}, {false, true}, {true, true}} {
		w := newWorld(t)
		files := w.stored(&Backup{Series: 1, Tracked: tracked[0]})
		for i := range uint32(1100) {
			w.stored(&Backup{Series: 2 + i, Independent: true, Tracked: tracked[1]})
		}
		require.Equal(t, files[:], LastIn(w.at(west), OfSeries("db", 1)).GetId(), tracked)
		require.Zero(t, w.erase(files))
		require.Nil(t, LastIn(w.at(west), OfSeries("db", 1)))
	}
}

func TestR17_WhatAnEarlierReleaseLeftUnmarkedDisplacesNoGoodBackup(t *testing.T) {
	quiet, ofFiles, healed := new(api.Churn), &Baseline{Id: make([]byte, idSize), LogicalBytes: 1 << 30}, dawn+time.Hour.Milliseconds()
	for name, records := range map[string][]*Backup{ // the second is the good one
		"both were parked":      {{}, {Churn: quiet, Unparked: healed}, {Churn: quiet, Unparked: healed}},
		"it was not compared":   {{}, {Churn: quiet}, {}},
		"all count as shrunk":   {{}, {Churn: quiet, LogicalBytes: 900, ShrunkFrom: ofFiles}, {Churn: quiet, LogicalBytes: 2, ShrunkFrom: ofFiles}},
		"it is filed too early": {{}, {Churn: quiet, Created: healed, Unparked: 1}, {Churn: quiet}},
	} {
		w := newWorld(t)
		var ids []vault.BackupID
		for _, record := range records {
			record.Series = 1
			ids = append(ids, w.stored(record))
		}
		assert.GreaterOrEqual(t, w.keptFor(t, ids[1]), policy.AlarmWindow, name)
	}
}

func TestR17_BesideALockThatFastClocksDatedTheLongestTierWins(t *testing.T) {
	b := &Backup{Lock: &Period{Until: (20 * year).Milliseconds(), Length: int64(time.Minute)}}
	lock := b.lacks([]*policy.Tier{{LockNanos: int64(time.Hour)}, {LockYears: 7}}, 0)
	require.Greater(t, time.Duration(lock.GetLength()), 6*year)
}
