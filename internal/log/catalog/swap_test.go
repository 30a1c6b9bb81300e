package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// swap prepares a copy at both sites, and returns the intent that puts it in the original's place.
func (w *world) swap(original vault.BackupID, refs refset.Set) (vault.BackupID, *Intent) {
	u := w.begin(original.Home(), &Upload{Source: "db", Replaces: &Replaces{Original: original[:]}})
	for s := range vault.Site(vault.Sites) {
		w.do(s, CheckpointCommands(u.ID(), 1, 1, refs.EncodeParts(64))...)
	}
	in := w.redaction(u.ID())
	in.Copy, in.EventAtTwin = w.commitCommands(u, 1, nil)[0].GetCommit().Backup, true
	return u.ID(), in
}

func (w *world) listed(s vault.Site) []vault.BackupID {
	return slices.Collect(Listed(w.at(s), "db", nil))
}

func (w *world) trail(s vault.Site) (all []string) {
	for entry := range Trail(w.at(s), s, 0) {
		if event := decode[Event](entry); event.Refused == "" {
			all = append(all, event.Action+" by "+event.By)
		}
	}
	return all
}

func TestARedactionShowsEachSiteTheOriginalOrTheCopy(t *testing.T) {
	w := newWorld(t)
	original := w.backup(east, &Upload{Source: "db", Keep: span(time.Hour)}, refsOf(1, 2))
	w.pass(40*time.Minute, east)
	newer := w.backup(west, &Upload{Source: "db"}, refsOf(3))
	redacted, in := w.swap(original, refsOf(1))
	before, after := []vault.BackupID{original, newer}, []vault.BackupID{redacted, newer}

	w.intend(original, in)
	require.Equal(t, [][]vault.BackupID{before, before}, [][]vault.BackupID{w.listed(east), w.listed(west)})
	outcome := w.askTwin(original, false)
	require.Equal(t, [][]vault.BackupID{before, after}, [][]vault.BackupID{w.listed(east), w.listed(west)})
	require.Equal(t, StepWait, Advance(w.at(east), redacted, []byte("an erasure")).Step, "the home cannot deny what the twin lists")
	w.do(east, &Command{Id: redacted[:], Op: &Command_Abort{Abort: &Abort{}}}, ToAbandon(redacted), outcome)
	require.Zero(t, w.change(original, in))

	w.replay()
	for s, left := range []time.Duration{20 * time.Minute, time.Hour} {
		r := w.at(vault.Site(s))
		require.Equal(t, after, w.listed(vault.Site(s)))
		require.Equal(t, dawn, Successor(r, original).Created)
		require.Equal(t, left, GetBackup(r, redacted).Keep.left(r, Now(r)))
		require.Equal(t, refsOf(1, 3), w.roots(vault.Site(s)))
	}
	require.Equal(t, []string{"redact by carol"}, w.trail(east))
}

func TestARedactionThatFailsLeavesNoCopy(t *testing.T) {
	for name, interfere := range map[string]func(w *world, original, redacted vault.BackupID, in *Intent){
		"an erasure": func(w *world, original, _ vault.BackupID, in *Intent) {
			require.Zero(w, w.erase(original))
			require.Equal(w, vault.NotFound, w.change(original, in))
		},
		"a rival": func(w *world, original, _ vault.BackupID, in *Intent) {
			winner, rival := w.swap(original, refsOf(2))
			require.Zero(w, w.change(original, rival))
			require.Equal(w, vault.NotFound, w.change(original, in))
			require.Equal(w, []vault.BackupID{winner}, w.listed(west))
		},
		"a hold": func(w *world, original, _ vault.BackupID, in *Intent) {
			require.Zero(w, w.change(original, w.hold(Action_HOLD, "inquest")))
			require.Equal(w, vault.Locked, w.change(original, in))
			require.Equal(w, atBoth, w.exists(original))
		},
		"an interruption": func(w *world, original, redacted vault.BackupID, in *Intent) {
			w.intend(original, in)
			w.do(east, w.askTwin(original, true))
			require.Equal(w, NeverCommitted, FateOf(w.at(east), redacted))
			_, err := w.try(east, intendCommand(original, in, 3))
			require.ErrorIs(w, err, vault.Unavailable)
			require.Equal(w, atBoth, w.exists(original))
		},
		"a twin that has lost the copy": func(w *world, original, redacted vault.BackupID, in *Intent) {
			w.state[west].Delete(uploadTable.key().id(redacted))
			w.intend(original, in)
			w.carry(original)
			require.Equal(w, atBoth, w.exists(original))
		},
		"an ordinary commit": func(w *world, _, redacted vault.BackupID, _ *Intent) {
			_, err := w.try(east, w.commitCommands(GetUpload(w.at(east), redacted), 1, refsOf(1))...)
			require.ErrorIs(w, err, vault.Invalid)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			original := w.backup(east, &Upload{Source: "db"}, refsOf(1, 2))
			redacted, in := w.swap(original, refsOf(1))
			interfere(w, original, redacted, in)
			w.replay()
			require.Equal(t, atNeither, w.exists(redacted))
		})
	}
}

// loseLog takes the home back to an earlier length of its log, and has it catch up with its twin.
func (w *world) loseLog(length int, ids ...vault.BackupID) {
	kept := w.logged[east][:length:length]
	w.state[east], w.logged[east] = newWorld(w).state[east], nil
	for _, raw := range kept {
		_, _ = w.apply(east, raw) // as before
	}
	for range 2 {
		recovery, _ := ToRecoverTrail(w.at(west), east, east, 0)
		w.do(east, recovery)
		for _, id := range ids {
			w.do(east, ToAdopt(w.at(west), id)...)
		}
	}
}

func TestTheTrailHasEachAcknowledgedChangeOnceWhateverItsHomeLoses(t *testing.T) {
	want := []string{"lock by scheduler", "hold by carol", "release by carol", "redact by carol"}
	for mirrored := range len(want) + 1 {
		for length, last := 0, 0; length <= last; length++ {
			w := newWorld(t)
			u := w.begin(east, &Upload{Source: "db", Lock: span(time.Second)})
			commit := w.commitCommands(u, 1, refsOf(1))[0]
			commit.GetCommit().Backup.LockedBy = "scheduler"
			w.do(east, commit)
			w.carry(u.ID())
			for _, action := range []Action{Action_HOLD, Action_RELEASE} {
				w.pass(time.Second)
				in := w.hold(action, "inquest")
				in.EventAtTwin = true
				require.Zero(t, w.change(u.ID(), in))
			}
			w.pass(time.Second)
			redacted, in := w.swap(u.ID(), refsOf(1))
			require.Zero(t, w.change(u.ID(), in))
			mirror := ToMirror(w.at(east), east, 0)
			mirror.GetMirror().Entries = mirror.GetMirror().Entries[:mirrored]
			w.do(west, mirror)

			last = len(w.logged[east])
			ids := []vault.BackupID{u.ID(), redacted}
			if length%2 == mirrored%2 {
				slices.Reverse(ids)
			}
			w.loseLog(length, ids...)
			require.Equal(t, want, w.trail(east), "%d entries were copied and %d commands kept", mirrored, length)
			require.Equal(t, []vault.BackupID{redacted}, w.listed(east))
			require.Equal(t, refsOf(1), w.roots(east))
		}
	}
}
