package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/audit"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/log/tally"
)

// catchUp has a site adopt all in which its twin is ahead.
func (w *world) catchUp(s vault.Site) {
	for _, command := range ToAskAgain(w.at(s.Other())) {
		w.do(s.Other(), command)
	}
	twin := w.at(s.Other())
	for origin := range vault.Site(vault.Sites) {
		command, _ := ToRecoverTrail(twin, origin, s, 0)
		w.do(s, command)
	}
	for u := range Uploads(w.state[s.Other()].Clone()) {
		if GetUpload(w.at(s), u.ID()) == nil && !Ended(w.at(s), u.ID()) {
			w.do(u.ID().Home(), ToAbandon(u.ID()))
		}
	}
	for summary := range slices.Chunk(Summaries(twin, tally.Span{}, 1000), SummarySize) {
		if Behind(w.at(s), s, summary) {
			w.do(s, ToAdopt(twin, vault.BackupID(summary))...)
			require.False(w, Behind(w.at(s), s, summary))
		}
	}
}

func (w *world) mirrorTrails() {
	for s := range vault.Site(vault.Sites) {
		w.do(s.Other(), ToMirror(w.at(s), s, 0))
	}
}

// stir makes one random change, and may leave it undecided or unsettled.
func (w *world) stir(t *rapid.T, ids *[]vault.BackupID) {
	if len(*ids) == 0 || rapid.IntRange(0, 3).Draw(t, "new") == 0 {
		asked := &Upload{Source: "s", Lock: span(time.Duration(rapid.IntRange(0, 1).Draw(t, "locked")) * 3 * time.Minute)}
		u := w.begin(vault.Site(rapid.IntRange(0, 1).Draw(t, "home")), asked)
		*ids = append(*ids, u.ID())
		return
	}
	id := rapid.SampledFrom(*ids).Draw(t, "backup")
	home := w.at(id.Home())
	switch u, in := GetUpload(home, id), GetIntent(home, id); {
	case u != nil:
		w.do(id.Home(), w.commitCommands(u, 1, refsOf(w.serial, w.serial+1, w.serial+2, w.serial+3))...)
	case in.GetDecided():
		w.do(id.Home(), &Command{Id: id[:], Op: &Command_Finish{Finish: &Finish{}}})
	case in != nil && rapid.IntRange(0, 3).Draw(t, "answered") == 0:
		w.askTwin(id, false)
	case in != nil:
		w.carry(id)
	case GetBackup(home, id) != nil:
		changes := []*Intent{w.lockFor(4 * time.Minute), w.hold(Action_HOLD, "h"), w.hold(Action_RELEASE, "h"), w.intent(Action_ERASE)}
		w.intend(id, changes[rapid.IntRange(0, len(changes)-1).Draw(t, "change")])
		w.pass(time.Minute)
	}
}

func TestR16_ASiteThatCatchesUpAgreesWithItsTwinAndShortensNoLock(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		w, behind := newWorld(t), vault.Site(rapid.IntRange(0, 1).Draw(r, "site"))
		var ids []vault.BackupID
		confirmed := map[vault.BackupID]*Period{} // the site's locks, but for any that their home has yet to settle
		stir := func() {
			w.stir(r, &ids)
			for _, id := range ids {
				if in := GetIntent(w.at(id.Home()), id); id.Home() == behind || in.GetAction() != Action_LOCK || in.GetDecided() {
					confirmed[id] = GetBackup(w.at(behind), id).GetLock()
				}
			}
		}
		for range rapid.IntRange(0, 30).Draw(r, "before") {
			stir()
		}
		image := w.state[behind].Clone()
		for range rapid.IntRange(1, 40).Draw(r, "after") {
			stir()
		}
		w.mirrorTrails()
		truth := w.state[behind].Clone()
		w.state[behind] = *image
		if rapid.Bool().Draw(r, "served alone") {
			w.doRaw(behind, NoteCommand(&Note{Nonce: 1, Event: &Event{Action: "restore"}}))
			for u := range Uploads(image.Clone()) {
				if u.ID().Home() == behind {
					w.do(behind, &Command{Id: u.Id, Op: &Command_Abort{Abort: &Abort{}}})
				}
			}
		}
		logged := len(w.logged[behind])
		w.catchUp(behind)
		for _, late := range w.logged[behind][logged:] {
			_, _ = w.apply(behind, late) // only its effect matters
		}
		for _, id := range ids {
			if in := GetIntent(w.at(id.Home()), id); in != nil && !in.Decided {
				w.do(id.Home(), w.askTwin(id, true))
			}
			w.requireLevel(id, behind, truth, confirmed[id])
		}
		require.Equal(t, w.backupRoots(east), w.backupRoots(west))
		requireTrailKept(t, w.at(behind), truth, behind)
	})
}

func (w *world) requireLevel(id vault.BackupID, s vault.Site, truth rsm.Reader, confirmed *Period) {
	mine, theirs, was := GetBackup(w.at(s), id), GetBackup(w.at(s.Other()), id), GetBackup(truth, id)
	require.Equal(w, theirs == nil, mine == nil)
	if was != nil && !was.Unconfirmed && GetIntent(truth, id) == nil && GetTombstone(w.at(s.Other()), id) == nil {
		require.NotNil(w, mine)
	}
	if mine == nil {
		return
	}
	require.Equal(w, theirs.Listing().String(), mine.Listing().String())
	if was != nil {
		if was.Lock.GetUntil() > theirs.Lock.GetUntil() { // a lock that was never confirmed may be withdrawn
			was.Lock = confirmed
		}
		require.GreaterOrEqual(w, mine.Lock.left(w.at(s), Now(w.at(s))), min(was.Lock.left(truth, Now(truth)), theirs.Lock.left(w.at(s.Other()), Now(w.at(s.Other())))))
	}
}

func (w *world) backupRoots(s vault.Site) (all []string) {
	for b := range Backups(w.state[s].Clone()) {
		refs, err := Union(b.EncodedRefs(w.at(s)))
		require.NoError(w, err)
		all = append(all, string(refs.Encode()))
	}
	backups, _ := Totals(w.at(s))
	require.Len(w, all, int(backups))
	return all
}

func requireTrailKept(t *testing.T, now, truth rsm.Reader, s vault.Site) {
	var chain audit.Chain
	for entry := range Trail(now, s, 0) {
		_, err := chain.Follow(entry)
		require.NoError(t, err)
	}
	length, _ := TrailEnd(truth, s)
	if length > 0 {
		require.Equal(t, TrailEntry(truth, s, length), TrailEntry(now, s, length))
	}
}

func TestR16_ADecisionThatTheTwinHasForgottenIsAskedForAgain(t *testing.T) {
	w := newWorld(t)
	u := w.begin(east, &Upload{Source: "s"})
	id := u.ID()
	w.do(east, w.commitCommands(u, 1, refsOf(1))...)
	w.carry(id)
	w.intend(id, w.lockFor(time.Hour))
	image := w.state[west].Clone()
	late := w.askTwin(id, false) // a node of the home is frozen while it holds this
	w.state[west] = *image
	w.catchUp(west)
	w.do(east, late)
	if GetIntent(w.at(east), id) != nil {
		w.carry(id)
	}
	require.NotNil(t, GetBackup(w.at(east), id).Lock)
	require.NotNil(t, GetBackup(w.at(west), id).Lock)
}
