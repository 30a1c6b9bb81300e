package catalog

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/log/tally"
)

// mount gives a site other disks, lets it catch up, and returns the ones that it had.
func (w *world) mount(s vault.Site, disks *rsm.Mem) (had *rsm.Mem) {
	had, w.state[s] = w.state[s].Clone(), *disks.Clone()
	w.catchUp(s)
	return had
}

// quiesce does what the leaders would, and restarts each site once.
func (w *world) quiesce() {
	for _, s := range []vault.Site{east, west, east} {
		for _, o := range Intents(w.at(s), 100) {
			if in := GetIntent(w.at(s), o.ID); in != nil && !in.Decided && len(in.Group) == 0 {
				w.do(s, w.askTwin(o.ID, true))
			}
			w.do(s, &Command{Id: o.ID[:], Op: &Command_Finish{Finish: &Finish{}}})
		}
		w.catchUp(s.Other())
	}
	var totals [vault.Sites][2]uint64
	for s := range totals {
		totals[s][0], totals[s][1] = Totals(w.at(vault.Site(s)))
	}
	require.Equal(w, totals[east], totals[west])
	require.Equal(w, w.backupRoots(east), w.backupRoots(west))
}

func (w *world) requireHolds(id vault.BackupID, names ...string) {
	w.Helper()
	require.Equal(w, atBoth, w.exists(id))
	for s := range vault.Site(vault.Sites) {
		var held []string
		for _, hold := range GetBackup(w.at(s), id).Holds {
			held = append(held, hold.Name)
		}
		require.ElementsMatch(w, names, held)
	}
}

// byNumber logs commands as releases up to 0.4.0 made them.
func (w *world) byNumber(s vault.Site, commands ...*Command) (result []byte) {
	for _, c := range commands {
		if decide := c.GetDecide(); decide != nil {
			decide.Name, decide.Standing = 0, nil
		} else if adopt := c.GetAdopt(); adopt != nil {
			adopt.ByName, adopt.Pending = false, nil
		}
		result = w.do(s, c)
	}
	return result
}

// decideAs has the twin decide an intent as this release does, or an earlier one, and returns what the home should log.
func (w *world) decideAs(named bool, id vault.BackupID, cancel bool) *Command {
	if named {
		return w.askTwin(id, cancel)
	}
	asked := ToDecide(w.at(east), id, GetIntent(w.at(east), id).Sequence, cancel)
	outcome, err := Settle(asked[len(asked)-1], w.byNumber(west, asked...))
	require.NoError(w, err)
	return outcome
}

func forEachRelease(t *testing.T, test func(w *world, id vault.BackupID, named bool)) {
	for _, named := range []bool{true, false} {
		t.Run(fmt.Sprint("named ", named), func(t *testing.T) {
			w := newWorld(t)
			test(w, w.backup(east, &Upload{Source: "s"}, refsOf(1)), named)
		})
	}
}

func TestR5_AnErasureIsNotSettledByAnotherChangeOfItsNumber(t *testing.T) {
	forEachRelease(t, func(w *world, id vault.BackupID, named bool) {
		w.intend(id, w.intent(Action_ERASE))
		real := w.mount(east, new(rsm.Mem))
		w.intend(id, w.lockFor(7*year))
		w.do(east, w.decideAs(named, id, false))
		w.mount(east, real)
		w.quiesce()
		require.Equal(w, atBoth, w.exists(id))
		require.Equal(w, vault.Locked, w.erase(id))
		require.NotNil(w, GetBackup(w.at(east), id).Lock)
	})
}

func TestR5_ACancelledErasureStaysCancelledThoughTheTwinIsRebuilt(t *testing.T) {
	forEachRelease(t, func(w *world, id vault.BackupID, named bool) {
		w.intend(id, w.intent(Action_ERASE))
		old := w.state[east].Clone()
		w.do(east, w.decideAs(named, id, true))
		if w.state[west] = (rsm.Mem{}); named {
			w.catchUp(west)
		} else {
			w.byNumber(west, ToAdopt(w.at(east), id)...)
		}
		w.mount(east, old)
		w.quiesce()
		require.Equal(w, atBoth, w.exists(id))
	})
}

func TestR5_AChangeThatTheTwinHasMadeIsCompletedAndAudited(t *testing.T) {
	for _, compares := range []bool{true, false} {
		forEachRelease(t, func(w *world, id vault.BackupID, named bool) {
			lock := w.lockFor(time.Minute)
			lock.Request = nil // a policy's
			for i, in := range []*Intent{lock, w.intent(Action_ERASE)} {
				in.Passed = []int64{w.date + 1, w.date + 1}
				w.intend(id, in)
				w.decideAs(named, id, false) // and the answer is lost
				if compares {
					w.catchUp(east)
				} else {
					w.carry(id)
				}
				events, _ := TrailEnd(w.at(east), east)
				require.EqualValues(w, i+1, events)
				w.pass(2 * time.Minute)
			}
			require.Equal(w, atNeither, w.exists(id))
			require.True(w, GetIntent(w.at(east), id).Decided)
		})
	}
}

// A receipt is valid only if both sites sign the same dates.
func TestR15_BothSitesKeepOneTryOfAnErasureThoughDisksReturnWithAnother(t *testing.T) {
	for _, back := range []vault.Site{east, west} {
		for _, finished := range []bool{false, true} {
			w := newWorld(t)
			id := w.backup(east, &Upload{Source: "s"}, refsOf(1))
			in := w.intent(Action_ERASE)
			if w.intend(id, in); back == west {
				w.askTwin(id, false) // and the answer is lost
			}
			real := w.mount(back, new(rsm.Mem))
			if back == west {
				w.do(east, w.askTwin(id, true))
			}
			in.Date++
			require.Zero(t, w.change(id, in))
			if finished {
				w.do(west, &Command{Id: id[:], Op: &Command_Shredded{Shredded: &Shredded{}}})
			}
			w.mount(back, real)
			w.quiesce()
			for s := range vault.Site(vault.Sites) {
				require.Equal(t, in.Date, GetTombstone(w.at(s), id).Erasure.Date, "site %d, after site %d went back; finished: %v", s, back, finished)
			}
		}
	}
}

func TestR5_ACopyThatTheHomeCancelledDoesNotReturnBesideALaterOne(t *testing.T) {
	w := newWorld(t)
	id := w.backup(east, &Upload{Source: "s"}, refsOf(1))
	cancelled, in := w.swap(id, refsOf(1))
	w.intend(id, in)
	w.askTwin(id, false) // and the answer is lost
	real := w.mount(west, new(rsm.Mem))
	w.do(east, w.askTwin(id, true))
	later, in := w.swap(id, refsOf(1))
	require.Zero(t, w.change(id, in))
	w.mount(west, real)
	w.quiesce()
	require.Equal(t, atNeither, w.exists(cancelled))
	require.Equal(t, atBoth, w.exists(later))
}

func TestR5_NumbersThatTheHomeUsedUpHideNoChange(t *testing.T) {
	w := newWorld(t)
	id := w.backup(east, &Upload{Source: "s"}, refsOf(1))
	for range 3 {
		require.Equal(t, vault.NotFound, w.change(id, w.hold(Action_RELEASE, "none")))
	}
	real := w.mount(east, new(rsm.Mem))
	require.Zero(t, w.change(id, w.hold(Action_HOLD, "court")))
	w.mount(east, real)
	w.quiesce()
	w.requireHolds(id, "court")
}

func TestR5_AChangeThatTheHomeCancelledIsUndoneWhenTheTwinsDisksReturn(t *testing.T) {
	for _, action := range []Action{Action_ERASE, Action_HOLD} {
		for _, later := range []int{0, 1, keptNames + 1} {
			w := newWorld(t)
			id := w.backup(east, &Upload{Source: "s"}, refsOf(1))
			in := w.hold(action, "never confirmed")
			w.intend(id, in)
			w.askTwin(id, false) // and the answer is lost
			real := w.mount(west, new(rsm.Mem))
			w.do(east, w.askTwin(id, true))
			var holds []string
			for i := range later {
				holds = append(holds, fmt.Sprint("court ", i))
				require.Zero(t, w.change(id, w.hold(Action_HOLD, holds[i])))
			}
			w.state[west] = *real
			for summary := range slices.Chunk(Summaries(w.at(west), tally.Span{}, 10), SummarySize) {
				require.False(t, Behind(w.at(east), east, summary), "the home may be starting too")
			}
			w.catchUp(west)
			w.quiesce()
			w.requireHolds(id, holds...)
		}
	}
}

func TestR13_ALockThatReturnsWithTheTwinsDisksReachesTheHome(t *testing.T) {
	w := newWorld(t)
	id := w.backup(east, &Upload{Source: "s"}, refsOf(1))
	w.intend(id, w.lockFor(year))
	w.askTwin(id, false) // and the answer is lost
	real := w.mount(west, new(rsm.Mem))
	w.do(east, w.askTwin(id, true))
	w.mount(west, real)
	require.Equal(t, vault.Locked, w.erase(id))
	require.Equal(t, GetBackup(w.at(west), id).Lock.Until, GetBackup(w.at(east), id).GetLock().GetUntil())
}

func TestR16_HoldsOfTwoHistoriesAreBothKept(t *testing.T) {
	for returns := range vault.Site(vault.Sites) {
		for extra := range 3 {
			w := newWorld(t)
			id := w.backup(east, &Upload{Source: "s"}, refsOf(1))
			old := [...]*rsm.Mem{w.state[east].Clone(), w.state[west].Clone()}
			require.Zero(t, w.change(id, w.hold(Action_HOLD, "first")))
			for range extra {
				require.Zero(t, w.change(id, w.lockFor(time.Hour)))
				w.pass(time.Minute)
			}
			real := w.state[returns].Clone()
			w.state[east], w.state[west] = *old[east], *old[west]
			require.Zero(t, w.change(id, w.hold(Action_HOLD, "second")))
			require.Zero(t, w.change(id, w.hold(Action_HOLD, "third")))
			w.mount(returns, real)
			require.Zero(t, w.change(id, w.hold(Action_RELEASE, "third")))
			w.requireHolds(id, "first", "second")
		}
	}
}

// distinctHold places a hold as level 3 does.
func (w *world) distinctHold(name string) *Intent {
	in := w.hold(Action_HOLD, name)
	in.Hold.Distinct = true
	return in
}

func (w *world) changeOften(id vault.BackupID, times int) {
	for range times {
		require.Zero(w, w.change(id, w.lockFor(time.Second)))
		w.pass(time.Minute)
	}
}

func TestR16_AHoldOutlivesAnyNumberOfChangesInAnotherHistory(t *testing.T) {
	for returns := range vault.Site(vault.Sites) {
		for changes := keptNames - 2; changes < keptNames+3; changes++ {
			for _, catchesUp := range []bool{true, false} {
				w := newWorld(t)
				id := w.backup(east, &Upload{Source: "s"}, refsOf(1))
				old := [...]*rsm.Mem{w.state[east].Clone(), w.state[west].Clone()}
				require.Zero(t, w.change(id, w.distinctHold("court")))
				real := w.state[returns].Clone()
				w.state[east], w.state[west] = *old[east], *old[west]
				w.changeOften(id, changes)
				if w.state[returns] = *real; catchesUp {
					w.catchUp(returns)
				}
				require.Equal(t, vault.Locked, w.erase(id))
				w.quiesce()
				w.requireHolds(id, "court")
			}
		}
	}
}

func TestR16_DisksFarBehindBringBackNoHoldThatWasReleasedOrCancelled(t *testing.T) {
	for _, cancelled := range []bool{true, false} {
		w := newWorld(t)
		id := w.backup(east, &Upload{Source: "s"}, refsOf(1))
		w.intend(id, w.distinctHold("court"))
		w.askTwin(id, false) // and the answer is lost
		real := w.mount(west, new(rsm.Mem))
		if w.do(east, w.askTwin(id, cancelled)); !cancelled {
			require.Zero(t, w.change(id, w.hold(Action_RELEASE, "court")))
		}
		w.changeOften(id, keptNames+1)
		w.mount(west, real)
		w.quiesce()
		w.requireHolds(id)
	}
}

func TestR5_ACommitIsNotSettledByItsAbort(t *testing.T) {
	for _, twinRestarts := range []bool{false, true} {
		w := newWorld(t)
		u := w.begin(east, &Upload{Source: "s"})
		w.do(east, w.commitCommands(u, 1, refsOf(1))...)
		real := w.mount(east, new(rsm.Mem))
		w.carry(u.ID())
		if w.mount(east, real); twinRestarts {
			w.catchUp(west)
		}
		w.quiesce()
		require.Equal(t, atNeither, w.exists(u.ID()))
		require.Equal(t, NeverCommitted, FateOf(w.at(east), u.ID()))
	}
}

func TestR5_AGroupsCommitIsNotSettledByItsAbort(t *testing.T) {
	for _, twinRestarts := range []bool{false, true} {
		w := newWorld(t)
		group, member := w.newID(east), w.newID(east)
		open := &Command{Id: group[:], Op: &Command_OpenGroup{OpenGroup: &OpenGroup{Members: []*GroupMember{{Id: member[:], Source: "s"}}}}}
		w.do(east, open)
		w.do(west, open)
		commit := &Commit{Backup: &Backup{Source: "s", Files: 1, Wraps: []*Wrap{{}, {}}}, Refs: &Parts{Last: refsOf(1).Encode()}}
		w.do(east, &Command{Id: group[:], Op: &Command_CommitGroup{CommitGroup: &CommitGroup{Members: []*GroupCommit{{Commit: commit}}}}})
		require.True(t, GetBackup(w.at(east), member).Unconfirmed)
		real := w.mount(east, new(rsm.Mem))
		w.carry(group)
		if w.mount(east, real); twinRestarts {
			w.catchUp(west)
		}
		w.carry(group)
		require.Equal(t, atNeither, w.exists(member))
		w.quiesce()
	}
}

func TestR5_ACommitIsNotSettledByAnotherOfItsUpload(t *testing.T) {
	w := newWorld(t)
	u := w.begin(east, &Upload{Source: "s"})
	old := w.state[east].Clone()
	w.do(east, w.commitCommands(u, 1, refsOf(1))...)
	real := w.mount(east, old)
	w.pass(time.Second)
	w.do(east, w.commitCommands(u, 1, refsOf(2))...)
	w.carry(u.ID())
	w.mount(east, real)
	w.quiesce()
	require.Equal(t, w.date, GetBackup(w.at(east), u.ID()).Created)
}

func TestR5_UnfinishedRemovalsHideNoLaterIntentFromTheLeader(t *testing.T) {
	w := newWorld(t)
	var ids []vault.BackupID
	for range 4 {
		ids = append(ids, w.backup(east, &Upload{Source: "ward"}, refsOf(1)))
	}
	slices.SortFunc(ids, func(a, b vault.BackupID) int { return bytes.Compare(a[:], b[:]) })
	for i, id := range ids {
		if w.intend(id, w.intent(Action_ERASE)); i < 3 {
			w.carry(id)
		}
	}
	pursued := ToPursue(w.at(east), 2)
	require.Len(t, pursued, 3)
	require.Equal(t, ids[3], pursued[2].ID)
}
