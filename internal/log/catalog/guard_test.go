package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestR13_ASiteThatKnowsOfALaterLockHoldsARemovalBack(t *testing.T) {
	for keeper := range vault.Site(vault.Sites) {
		w := newWorld(t)
		id := w.backup(east, &Upload{Source: "s"}, refsOf(1))
		old := [...]*rsm.Mem{w.state[east].Clone(), w.state[west].Clone()}
		require.Zero(t, w.change(id, w.lockFor(time.Hour)))
		locked := w.state[keeper].Clone()
		w.state[east], w.state[west] = *old[east], *old[west]
		require.Zero(t, w.erase(id))
		w.do(west, &Command{Id: id[:], Op: &Command_Shredded{Shredded: &Shredded{}}})

		w.mount(keeper, locked)
		require.Equal(t, atNeither, w.exists(id))
		require.Equal(t, []vault.BackupID{id}, slices.Collect(HeldBack(w.at(keeper))))
		require.True(t, SecretOpen(w.at(keeper), keeper, id, 10+uint64(keeper)))
		require.Equal(t, refsOf(1), w.roots(keeper))
		w.mount(keeper.Other(), new(rsm.Mem))
		require.Empty(t, slices.Collect(HeldBack(w.at(keeper.Other()))))
		w.quiesce()

		_, removed := Totals(w.at(keeper))
		w.do(keeper, ToReinstate(id, "carol", "images", w.date), ToReinstate(id, "carol", "a repeat", w.date))
		w.catchUp(keeper) // the other site's tombstone no longer counts
		w.quiesce()
		require.Equal(t, atBoth, w.exists(id))
		require.Empty(t, slices.Collect(HeldBack(w.at(keeper))))
		require.Equal(t, vault.Locked, w.erase(id))
		w.mount(keeper, new(rsm.Mem))
		_, since := Totals(w.at(keeper))
		require.Equal(t, removed, since, "the high-water marks have counted it")

		w.pass(2 * time.Hour)
		require.Zero(t, w.erase(id))
		w.mount(keeper, locked)
		w.quiesce()
		require.Equal(t, atNeither, w.exists(id))
		require.Empty(t, slices.Collect(HeldBack(w.at(keeper))))
	}
}

// The old disks have all of the lock's countdown left, and a calendar from before its end.
func TestR13_ALawfulRemovalGoesThroughOnOldDisks(t *testing.T) {
	for s := range vault.Site(vault.Sites) {
		for _, named := range []bool{true, false} {
			w := newWorld(t)
			id := w.backup(east, &Upload{Source: "s", Keep: span(time.Minute), Lock: span(time.Hour)}, refsOf(1))
			w.pass(time.Second)
			old := w.state[s].Clone()
			w.pass(2 * time.Hour)
			w.intend(id, w.intent(Action_EXPIRE))
			w.do(east, w.decideAs(named, id, false))
			if named { // the clocks go back, so only the lock that it was judged against tells
				w.date = dawn
				w.pass(time.Second)
			}
			w.mount(s, old)
			require.Equal(t, atNeither, w.exists(id))
			require.False(t, SecretOpen(w.at(s), s, id, 10+uint64(s)))
			require.Empty(t, w.roots(s))
		}
	}
}

func TestR13_ASiteThatKnowsOfAHoldHoldsARemovalBack(t *testing.T) {
	for keeper := range vault.Site(vault.Sites) {
		w := newWorld(t)
		id := w.backup(east, &Upload{Source: "s"}, refsOf(1))
		old := [...]*rsm.Mem{w.state[east].Clone(), w.state[west].Clone()}
		require.Zero(t, w.change(id, w.hold(Action_HOLD, "court")))
		held := w.state[keeper].Clone()

		// The other history releases a hold of the same name, which is not the same hold.
		w.state[east], w.state[west] = *old[east], *old[west]
		other := w.hold(Action_HOLD, "court")
		other.Hold.Placed = w.date
		require.Zero(t, w.change(id, other))
		require.Zero(t, w.change(id, w.hold(Action_RELEASE, "court")))
		require.Zero(t, w.erase(id))
		w.do(west, &Command{Id: id[:], Op: &Command_Shredded{Shredded: &Shredded{}}})

		w.mount(keeper, held)
		require.Equal(t, atNeither, w.exists(id))
		require.True(t, SecretOpen(w.at(keeper), keeper, id, 10+uint64(keeper)))
		require.Equal(t, refsOf(1), w.roots(keeper))
		w.do(keeper, ToReinstate(id, "carol", "images", w.date))
		w.quiesce()
		w.requireHolds(id, "court")
	}
}

func TestR13_ARemovalAfterAReleaseGoesThroughOnDisksThatHaveTheHold(t *testing.T) {
	for s := range vault.Site(vault.Sites) {
		for _, rebuilt := range []bool{false, true} {
			w := newWorld(t)
			id := w.backup(east, &Upload{Source: "s"}, refsOf(1))
			require.Zero(t, w.change(id, w.hold(Action_HOLD, "court")))
			held := w.state[s].Clone()
			require.Zero(t, w.change(id, w.hold(Action_RELEASE, "court")))
			if rebuilt { // only copies of the record are left, and then only copies of the tombstone
				w.mount(s.Other(), new(rsm.Mem))
			}
			require.Zero(t, w.erase(id))
			w.do(west, &Command{Id: id[:], Op: &Command_Shredded{Shredded: &Shredded{}}})
			if rebuilt {
				w.mount(s.Other(), new(rsm.Mem))
			}
			w.mount(s, held)
			require.False(t, SecretOpen(w.at(s), s, id, 10+uint64(s)))
			require.Empty(t, w.roots(s))
		}
	}
}

func TestR13_AHoldOnASourceHoldsBackOnlyTheRemovalsThatCameAfterIt(t *testing.T) {
	court := []*api.Hold{{Name: "court", Sources: "s*"}}
	caughtUp := ToCutOff(1)
	for name, c := range map[string]struct {
		logged []*Command // on the old disks, before they copy the tombstone
		kept   bool
	}{
		"it stood on the old disks":   {[]*Command{ToSetSourceHolds(1, court, false)}, true},
		"it stands after a merge":     {[]*Command{ToSetSourceHolds(1, court, false), ToSetSourceHolds(2, court, true)}, true},
		"it came at an earlier start": {[]*Command{ToSetSourceHolds(1, court, true), caughtUp}, true},
		"it was released":             {[]*Command{ToSetSourceHolds(1, court, false), ToSetSourceHolds(2, nil, true)}, false},
		"it came after the removal":   {[]*Command{ToSetSourceHolds(1, court, true), ToSetSourceHolds(2, court, true)}, false},
	} {
		w := newWorld(t)
		id := w.backup(east, &Upload{Source: "s"}, refsOf(1))
		old := w.state[west].Clone()
		require.Zero(t, w.erase(id))
		w.state[west] = *old
		w.do(west, c.logged...)
		w.catchUp(west)
		require.Equal(t, c.kept, SecretOpen(w.at(west), west, id, 11), name)
	}
}
