package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/audit"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func lockedFor(d time.Duration) *Upload { return &Upload{Source: "db", Lock: span(d)} }

func TestR13_ALockEndsOnlyWhenDateAndCountdownHaveRunOutAtBothSites(t *testing.T) {
	for name, almost := range map[string]func(*world) *Intent{
		"only the clocks moved": func(w *world) *Intent { w.date += 10 * year.Milliseconds(); return w.intent(Action_ERASE) },
		"the twin was down":     func(w *world) *Intent { w.pass(2*time.Hour, east); return w.intent(Action_ERASE) },
		"the home was down":     func(w *world) *Intent { w.pass(2*time.Hour, west); return w.intent(Action_ERASE) },
		"one site's clocks have not got there": func(w *world) *Intent {
			w.pass(2 * time.Hour)
			in := w.intent(Action_ERASE)
			in.Passed[west] = dawn + time.Hour.Milliseconds()
			return in
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			id := w.backup(east, lockedFor(time.Hour), refsOf(1))
			require.Equal(t, vault.Locked, w.change(id, almost(w)))
			w.pass(2 * time.Hour)
			w.replay()
			require.Equal(t, atBoth, w.exists(id), "a refusal never takes effect later")
			require.Zero(t, w.erase(id))
			require.Equal(t, atNeither, w.exists(id))
		})
	}
}

func TestR13_ACountdownIsNotCreditedWithTimeBeforeItBegan(t *testing.T) {
	w := newWorld(t)
	id := w.backup(east, lockedFor(2*time.Second), refsOf(1))
	w.date += year.Milliseconds()
	// One tick was measured before the commit and arrives late; the next covers the time since then.
	for s := range vault.Site(vault.Sites) {
		w.tick(s, 30*time.Second)
		w.tick(s, 30*time.Second)
		w.tick(s, 1999*time.Millisecond)
	}
	require.Equal(t, vault.Locked, w.erase(id))
	w.tick(east, time.Millisecond)
	w.tick(west, time.Millisecond)
	require.Zero(t, w.erase(id))
}

func TestR13_ATickAppliesOnceInItsOwnTermAndIsCapped(t *testing.T) {
	w := newWorld(t)
	w.tick(east, year)
	w.replay()
	_, err := w.try(east, &Command{Op: &Command_Tick{Tick: &Tick{Term: 2, After: 1, Elapsed: 1}}})
	require.ErrorIs(t, err, vault.Busy)
	w.tick(east, -time.Hour)
	require.Equal(t, int64(MaxTick), Now(w.at(east)).RunTime)
}

func TestR13_ACountdownOlderThanTheKeptTicksEndsLateNotEarly(t *testing.T) {
	w := newWorld(t)
	const length = 2 * keptTicks * MaxTick
	id := w.backup(east, lockedFor(length), refsOf(1))
	w.pass(length - time.Second)
	w.date += year.Milliseconds()
	require.Equal(t, vault.Locked, w.erase(id))
	w.pass(time.Second + TicksToStart*MaxTick)
	require.Zero(t, w.erase(id))
}

func TestR13_NoRequestShortensALock(t *testing.T) {
	w := newWorld(t)
	id := w.backup(east, lockedFor(time.Hour), refsOf(1))
	require.Equal(t, vault.Locked, w.change(id, w.lockFor(59*time.Minute)))
	require.Zero(t, w.change(id, w.lockFor(time.Hour)))

	w.date += 10 * year.Milliseconds()
	require.Equal(t, vault.Locked, w.change(id, w.lockFor(time.Minute)), "a later date does not make it longer")
	w.date -= 20 * year.Milliseconds()
	require.Zero(t, w.change(id, w.lockFor(2*time.Hour)), "a slow clock does not stop an extension")
	w.pass(90*time.Minute, east)
	require.Zero(t, w.change(id, w.lockFor(time.Hour)))
	w.replay()
	for s, left := range []time.Duration{time.Hour, 2 * time.Hour} {
		r := w.at(vault.Site(s))
		lock := GetBackup(r, id).Lock
		require.Equal(t, dawn+time.Hour.Milliseconds(), lock.Until)
		require.Equal(t, left, lock.left(r, Now(r)))
	}
}

func TestR13_WildClocksAddNoYears(t *testing.T) {
	require.Equal(t, dawn+600_000, AgreedDate(dawn, dawn+600_000))
	require.Equal(t, dawn, AgreedDate(dawn+10*year.Milliseconds(), dawn))

	w := newWorld(t)
	w.pass(time.Minute)
	w.date += 10 * year.Milliseconds()
	w.pass(time.Hour)
	require.Equal(t, dawn+(61*time.Minute).Milliseconds(), Steady(Calendar(w.at(east)), w.date))
	w.pass(believeAfter)
	require.Equal(t, w.date, Steady(Calendar(w.at(east)), w.date), "clocks that stay there are believed in the end")
}

func TestLocksCountCalendarYears(t *testing.T) {
	lock := NewPeriod(dawn, &api.Span{Years: 7})
	require.Equal(t, "2037-01-01T00:00:00Z", dateText(lock.Until))
	require.Equal(t, int64((7*365+2)*24*time.Hour), lock.Length)
}

func TestNR1_ARowThatHasOutlivedItsBackupIsNeverDue(t *testing.T) {
	w := newWorld(t)
	id := w.backup(east, &Upload{Source: "db", Keep: span(time.Hour)}, refsOf(1))
	row := GetBackup(w.at(east), id).dueKey()
	require.Zero(t, w.erase(id))
	w.state[east].Set(row, number(0))
	w.pass(2 * time.Hour)
	due, _ := Due(w.at(east), w.date)
	require.Empty(t, due)
	_, some := NextDue(w.at(east))
	require.False(t, some)
}

func TestR13_ExpiryWaitsForRetentionLockAndEveryHold(t *testing.T) {
	w := newWorld(t)
	id := w.backup(east, &Upload{Source: "db", Keep: span(time.Hour), Lock: span(2 * time.Hour)}, refsOf(1))
	forever := w.backup(east, laptop(), refsOf(1))
	due := func(s vault.Site) []vault.BackupID { ids, _ := Due(w.at(s), w.date); return ids }
	w.pass(90 * time.Minute)
	require.Empty(t, due(east))
	require.Equal(t, vault.Locked, w.change(id, w.intent(Action_EXPIRE)))

	require.Zero(t, w.change(id, w.hold(Action_HOLD, "a")))
	require.Zero(t, w.change(id, w.hold(Action_HOLD, "b")))
	require.Equal(t, vault.Failed, w.change(id, w.hold(Action_HOLD, "b")))
	w.pass(time.Hour)
	require.Zero(t, w.change(id, w.hold(Action_RELEASE, "a")))
	require.Equal(t, vault.NotFound, w.change(id, w.hold(Action_RELEASE, "a")))
	w.replay()
	require.Empty(t, due(east))
	require.Equal(t, vault.Locked, w.erase(id))

	require.Zero(t, w.change(id, w.hold(Action_RELEASE, "b")))
	require.Equal(t, []vault.BackupID{id}, due(east))
	require.Empty(t, due(west), "only the home proposes")
	require.Zero(t, w.change(id, w.intent(Action_EXPIRE)))
	require.Equal(t, vault.Locked, w.change(forever, w.intent(Action_EXPIRE)))
	require.Empty(t, due(east))
}

func TestR5_ALateMessageDoesNotReviveACancelledErasure(t *testing.T) {
	w := newWorld(t)
	id := w.backup(east, laptop(), refsOf(1))
	w.intend(id, w.intent(Action_ERASE))
	late := ToDecide(w.at(east), id, 2, false)
	w.do(east, w.askTwin(id, true))
	w.do(west, late...)
	require.Zero(t, w.change(id, w.lockFor(time.Second)))
	w.pass(time.Minute)
	w.do(west, late...)
	w.replay()
	require.Equal(t, atBoth, w.exists(id))
}

func TestR5_ACopyOfARefusedRequestStaysRefused(t *testing.T) {
	w := newWorld(t)
	id := w.backup(east, laptop(), refsOf(1))
	in := w.intent(Action_ERASE)
	frozen := intendCommand(id, in, 2)
	w.do(east, &Command{Id: id[:], Op: &Command_Refuse{Refuse: &Refuse{Intent: in, Refusal: Refused(vault.Unavailable, "cut")}}})
	w.do(east, frozen)
	require.Equal(t, vault.Unavailable, w.change(id, in))
	require.Equal(t, atBoth, w.exists(id))
}

func TestR15_NoAnswerComesBeforeAnErasureIsFinished(t *testing.T) {
	w := newWorld(t)
	id := w.backup(east, laptop(), refsOf(1))
	first, second := w.intent(Action_ERASE), w.intent(Action_ERASE)
	w.intend(id, first)
	w.carry(id)
	require.Equal(t, StepFinish, Advance(w.at(east), id, first.Request).Step)
	require.Equal(t, StepFinish, Advance(w.at(east), id, second.Request).Step)
	require.Equal(t, vault.NotFound, w.change(id, second))
	require.Zero(t, w.change(id, first), "a repeat of the request that did it succeeds")
	w.replay()
	require.Equal(t, atNeither, w.exists(id))
	require.Empty(t, w.roots(east))
}

func TestAuditTrailIsChainedAndCopiedToTheTwin(t *testing.T) {
	w := newWorld(t)
	id := w.backup(east, lockedFor(time.Second), refsOf(1))
	require.Equal(t, vault.Locked, w.erase(id))
	w.doRaw(east, NoteCommand(&Note{Nonce: 1, Event: &Event{Action: "restore"}}))
	w.pass(time.Minute)
	require.Zero(t, w.erase(id))
	require.Zero(t, Mirrored(w.do(west, ToMirror(w.at(east), east, 2))), "a gap is not taken")
	require.EqualValues(t, 4, Mirrored(w.do(west, ToMirror(w.at(east), east, 0))))
	w.replay()

	for s := range vault.Site(vault.Sites) {
		var chain audit.Chain
		var story []string
		for entry := range Trail(w.at(s), east, 0) {
			event, err := chain.Follow(entry)
			require.NoError(t, err)
			if story = append(story, event.Action); event.Refused != "" {
				story = append(story, "refused")
			}
		}
		require.Equal(t, []string{"lock", "erase", "refused", "restore", "erase"}, story)
	}
	entries := values(w.at(west), append(auditTable.key(), byte(east)))[1:]
	entries[0][len(entries[0])-1]++
	var chain audit.Chain
	_, err := chain.Follow(entries[0])
	require.NoError(t, err)
	_, err = chain.Follow(entries[1])
	require.ErrorIs(t, err, vault.Damaged, "an edit breaks the next link")
}
