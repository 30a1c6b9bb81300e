package catalog

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

const (
	east vault.Site = 0
	west vault.Site = 1

	year = 8766 * time.Hour
)

var dawn = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()

// world is a cell and its twin, with every command that either has logged.
type world struct {
	testing.TB
	state  [vault.Sites]rsm.Mem
	logged [vault.Sites][][]byte
	date   int64
	serial uint64
}

func newWorld(t testing.TB) *world {
	w := &world{TB: t, date: dawn}
	t.Cleanup(w.checkTallies)
	return w
}

func (w *world) at(s vault.Site) rsm.Reader { return &w.state[s] }

func (w *world) apply(s vault.Site, raw []byte) ([]byte, error) {
	w.logged[s] = append(w.logged[s], raw)
	return Apply(&w.state[s], &rsm.Entry{Index: uint64(len(w.logged[s])), Term: 1, Site: s, Emit: func([]byte) {}}, raw)
}

func (w *world) try(s vault.Site, commands ...*Command) (result []byte, err error) {
	for _, c := range commands {
		if result, err = w.apply(s, c.Encode()); err != nil {
			break
		}
	}
	return result, err
}

func (w *world) do(s vault.Site, commands ...*Command) []byte {
	w.Helper()
	result, err := w.try(s, commands...)
	require.NoError(w, err)
	return result
}

func (w *world) doRaw(s vault.Site, raw []byte) {
	w.Helper()
	_, err := w.apply(s, raw)
	require.NoError(w, err)
}

// replay logs every earlier command once more.
func (w *world) replay() {
	for s, logged := range w.logged {
		for _, raw := range logged {
			_, _ = w.apply(vault.Site(s), raw) // a late command may be refused; only its effect matters
		}
	}
}

func (w *world) tick(s vault.Site, elapsed time.Duration) {
	w.Helper()
	w.do(s, &Command{Op: &Command_Tick{Tick: &Tick{Term: 1, After: Now(w.at(s)).Ticks, Elapsed: int64(elapsed), Date: w.date}}})
}

// pass lets time go by at the given sites, or at both, once their countdowns have started.
func (w *world) pass(d time.Duration, sites ...vault.Site) {
	if len(sites) == 0 {
		sites = []vault.Site{east, west}
	}
	w.date += d.Milliseconds()
	for _, s := range sites {
		for range TicksToStart {
			w.tick(s, 0)
		}
		for left := d; left > 0; left -= MaxTick {
			w.tick(s, min(left, MaxTick))
		}
	}
}

func span(d time.Duration) *api.Span { return &api.Span{Nanos: int64(d)} }

func (w *world) newID(home vault.Site) vault.BackupID {
	w.serial++
	return vault.NewBackupID(0, home, int64(w.serial), w.serial)
}

func beginCommand(id vault.BackupID, asked *Upload) *Command {
	return &Command{Id: id[:], Op: &Command_Begin{Begin: &Begin{Upload: asked}}}
}

// begin opens an upload at both sites.
func (w *world) begin(home vault.Site, asked *Upload) *Upload {
	w.Helper()
	id := w.newID(home)
	w.do(home, beginCommand(id, asked))
	u := GetUpload(w.at(home), id)
	w.do(home.Other(), ToJoin(u))
	return u
}

// refsOf returns slots of the given packs.
func refsOf(packs ...uint64) refset.Set {
	refs := refset.Set{}
	for _, pack := range packs {
		refs.Add(vault.Ref{Pack: vault.NewPackID(0, 1, pack), Slot: uint16(pack % vault.MaxSlots)})
	}
	return refs
}

func (w *world) commitCommands(u *Upload, files uint64, refs refset.Set) []*Command {
	ahead, parts := Staged(u.ID(), 7, refs.EncodeParts(64))
	return append(ahead, &Command{Id: u.Id, Op: &Command_Commit{Commit: &Commit{
		Backup: &Backup{
			Created: w.date, Files: files, SealedManifest: []byte("manifest"),
			Wraps: []*Wrap{{Secret: 10, Wrapped: []byte("east")}, {Secret: 11, Wrapped: []byte("west")}},
			Keep:  NewPeriod(w.date, u.Keep), Lock: NewPeriod(w.date, u.Lock),
		},
		Refs: parts, Checkpoints: u.Checkpoints,
	}}})
}

// askTwin has the twin decide the outstanding intent, and returns what the home should then log.
func (w *world) askTwin(id vault.BackupID, cancel bool) *Command {
	w.Helper()
	home := w.at(id.Home())
	asked := ToDecide(home, id, GetIntent(home, id).Sequence, cancel)
	outcome, err := Settle(asked[len(asked)-1], w.do(id.Home().Other(), asked...))
	require.NoError(w, err)
	outcome.GetSettle().MayLack = false // this world has no keys or packs to fetch
	return outcome
}

func (w *world) carry(id vault.BackupID) {
	w.Helper()
	w.do(id.Home(), w.askTwin(id, false))
}

func (w *world) backup(home vault.Site, asked *Upload, refs refset.Set) vault.BackupID {
	w.Helper()
	u := w.begin(home, asked)
	w.do(home, w.commitCommands(u, 1, refs)...)
	w.carry(u.ID())
	return u.ID()
}

func (w *world) intent(action Action) *Intent {
	w.serial++
	return &Intent{Action: action, Request: fmt.Append(nil, "request ", w.serial), By: "carol", Date: w.date, Passed: []int64{w.date, w.date}}
}

func (w *world) lockFor(d time.Duration) *Intent {
	in := w.intent(Action_LOCK)
	in.Lock = NewPeriod(w.date, span(d))
	return in
}

func (w *world) hold(action Action, name string) *Intent {
	in := w.intent(action)
	in.Hold = &api.Hold{Name: name, Reason: "a case"}
	return in
}

func intendCommand(id vault.BackupID, in *Intent, sequence uint64) *Command {
	in = in.CloneVT()
	in.Sequence = sequence
	return &Command{Id: id[:], Op: &Command_Intend{Intend: in}}
}

func (w *world) intend(id vault.BackupID, in *Intent) {
	w.Helper()
	w.do(id.Home(), intendCommand(id, in, Advance(w.at(id.Home()), id, in.Request).Sequence))
}

// change drives a request to its end, and returns the kind of its refusal, or 0.
func (w *world) change(id vault.BackupID, in *Intent) vault.Kind {
	w.Helper()
	for {
		switch progress := Advance(w.at(id.Home()), id, in.Request); progress.Step {
		case StepIntend:
			w.intend(id, in)
		case StepDecide, StepWait:
			w.carry(id)
		case StepFinish:
			w.do(id.Home(), &Command{Id: id[:], Op: &Command_Finish{Finish: &Finish{}}})
		default:
			return vault.Kind(progress.Refusal.GetKind())
		}
	}
}

func (w *world) erase(id vault.BackupID) vault.Kind { return w.change(id, w.intent(Action_ERASE)) }

func (w *world) exists(id vault.BackupID) [vault.Sites]bool {
	return [...]bool{GetBackup(w.at(east), id) != nil, GetBackup(w.at(west), id) != nil}
}

var (
	atBoth    = [vault.Sites]bool{true, true}
	atNeither = [vault.Sites]bool{}
)

// roots returns all that cleanup would mark at a site.
func (w *world) roots(s vault.Site) refset.Set {
	w.Helper()
	all := refset.Set{}
	for _, g := range Generations(w.at(s)) {
		for _, refs := range Roots(w.at(s), g.ID, 0) {
			require.NoError(w, all.MergeEncoded(refs))
		}
	}
	for refs := range UploadRoots(w.at(s)) {
		require.NoError(w, all.MergeEncoded(refs))
	}
	return all
}
