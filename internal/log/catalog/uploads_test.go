package catalog

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

func laptop() *Upload { return &Upload{Source: "laptop"} }

func TestR3_ParentIsTheSourcesNewestUsableBackup(t *testing.T) {
	w := newWorld(t)
	older := w.backup(east, laptop(), refsOf(1))
	newer := w.backup(west, laptop(), refsOf(2))
	w.backup(east, &Upload{Source: "laptop2"}, refsOf(3))
	u := w.begin(east, laptop())
	require.Equal(t, newer[:], u.Parent)

	w.intend(newer, w.intent(Action_ERASE))
	require.Empty(t, w.begin(west, laptop()).Parent, "its erasure is pending")
	w.carry(newer)
	require.Equal(t, older[:], w.begin(east, laptop()).Parent)

	w.doRaw(west, DamageCommand(GetBackup(w.at(west), older), true))
	u = w.begin(east, laptop())
	require.Equal(t, older[:], u.Parent)
	require.Empty(t, GetUpload(w.at(west), u.ID()).Parent, "each site judges its own copy")
}

func TestR3_AnErasedParentStaysPinnedForTheUploadsLife(t *testing.T) {
	w := newWorld(t)
	parent := w.backup(east, laptop(), refsOf(1, 2))
	u := w.begin(east, laptop())
	require.Zero(t, w.erase(parent))
	for s := range vault.Site(vault.Sites) {
		w.doRaw(s, EpochCommand(1))
		require.Equal(t, refsOf(1, 2), w.roots(s))
		pinned, err := Union(Pinned(w.at(s), u.ID()).Parent.Parts)
		require.NoError(t, err)
		require.Equal(t, refsOf(1, 2), pinned)
	}
	w.do(east, w.commitCommands(u, 1, refsOf(2))...)
	require.Equal(t, refsOf(1, 2), w.roots(west), "the twin's pin lasts until it decides")
	w.carry(u.ID())
	for s := range vault.Site(vault.Sites) {
		require.Equal(t, refsOf(2), w.roots(s))
		for epoch := range vault.Cycle(lingerEpochs + 1) {
			w.doRaw(s, EpochCommand(2+epoch))
			require.Equal(t, refsOf(2), w.roots(s))
		}
		require.Empty(t, values(w.at(s), retiredTable.key()))
		require.Empty(t, values(w.at(s), lingerTable.key()))
	}
}

func TestR5_ACommitIsRolledForwardEvenWhenAskedToCancel(t *testing.T) {
	w := newWorld(t)
	u, large := w.begin(east, laptop()), refsOf(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11)
	w.do(east, w.commitCommands(u, 1, large)...)
	commands := ToDecide(w.at(east), u.ID(), FirstSequence, true)
	_, err := w.try(west, commands[len(commands)-1])
	require.ErrorIs(t, err, vault.Busy, "the twin decides only once it holds the whole refset")
	w.do(east, w.askTwin(u.ID(), true))
	for s := range vault.Site(vault.Sites) {
		require.False(t, GetBackup(w.at(s), u.ID()).Unconfirmed)
		require.Equal(t, large, w.roots(s))
		require.Empty(t, values(w.at(s), stageTable.key()))
	}
}

func TestR6_TheHomeListsAnUndecidedCommitOrErasureAsUnconfirmed(t *testing.T) {
	w := newWorld(t)
	u := w.begin(east, laptop())
	w.do(east, w.commitCommands(u, 1, refsOf(1))...)
	require.True(t, GetBackup(w.at(east), u.ID()).Unconfirmed)
	w.carry(u.ID())
	require.False(t, GetBackup(w.at(east), u.ID()).Unconfirmed)

	w.intend(u.ID(), w.intent(Action_ERASE))
	w.askTwin(u.ID(), false)
	require.Nil(t, GetBackup(w.at(west), u.ID()))
	require.True(t, GetBackup(w.at(east), u.ID()).Unconfirmed)
	require.True(t, SecretOpen(w.at(east), east, u.ID(), 10), "it must still restore")
}

func TestR7_OnlyTheHomeTimesAnUploadOutAndThenRefusesItsCommit(t *testing.T) {
	w := newWorld(t)
	silent, busy := w.begin(east, laptop()), w.begin(east, laptop())
	w.pass(4 * time.Second)
	aborts, open := Silent(w.at(east), east, 5*time.Second)
	require.True(t, open)
	require.Empty(t, aborts)
	w.pass(time.Second)
	aborts, _ = Silent(w.at(west), west, 5*time.Second)
	require.Empty(t, aborts)
	aborts, _ = Silent(w.at(east), east, 5*time.Second)
	require.Len(t, aborts, 2)
	_, err := w.try(west, aborts[0])
	require.ErrorIs(t, err, vault.Invalid)

	w.do(east, &Command{Id: busy.Id, Op: &Command_Touch{Touch: &Touch{}}})
	w.do(east, aborts...)
	require.NotNil(t, GetUpload(w.at(east), busy.ID()), "it was heard from before the abort was logged")
	w.carry(silent.ID())
	w.replay()
	_, err = w.try(east, w.commitCommands(silent, 1, refsOf(1))...)
	require.ErrorIs(t, err, vault.NotFound)
	for s := range vault.Site(vault.Sites) {
		require.Nil(t, GetUpload(w.at(s), silent.ID()))
		require.False(t, SecretOpen(w.at(s), s, silent.ID(), 10))
	}
}

func TestR12_ACheckpointLogsItsRefsAndTakesTheEpochInOneStep(t *testing.T) {
	w := newWorld(t)
	u, refs := w.begin(east, laptop()), refsOf(1, 2, 3, 4, 5, 6, 7)
	w.doRaw(east, EpochCommand(3))
	w.doRaw(west, EpochCommand(8))
	oldest, open := oldestEpoch(w.at(east))
	require.True(t, open)
	require.Zero(t, oldest)

	w.do(east, CheckpointCommands(u.ID(), 1, 41, refs.EncodeParts(32))...)
	_, err := w.try(east, CheckpointCommands(u.ID(), 1, 42, nil)...)
	require.ErrorIs(t, err, vault.Busy, "a rival's refs were not logged")
	w.do(west, ToCheckpoint(w.at(east), u.ID(), 1)...)
	w.doRaw(east, EpochCommand(4))
	w.doRaw(west, EpochCommand(9))
	w.replay()
	for s, epoch := range []vault.Cycle{3, 8} {
		oldest, _ = oldestEpoch(w.at(vault.Site(s)))
		require.Equal(t, epoch, oldest, "a repeat takes no newer epoch")
		require.Equal(t, refs, w.roots(vault.Site(s)))
	}
	_, err = w.try(east, w.commitCommands(u, 1, refs)...)
	require.ErrorIs(t, err, vault.Busy, "its grants were checked against the old epoch")
}

func TestR14_ASecretThatHasClosedNeverOpensAgain(t *testing.T) {
	w := newWorld(t)
	id := w.backup(east, laptop(), refsOf(1))
	open := func() (secrets []uint64) {
		return slices.DeleteFunc([]uint64{0, 10, 11, 20, 21}, func(s uint64) bool { return !SecretOpen(w.at(east), east, id, s) })
	}
	require.Equal(t, []uint64{10}, open())
	w.doRaw(east, ToOpenSecret(GetBackup(w.at(east), id), 20).Encode())
	w.doRaw(east, ToOpenSecret(GetBackup(w.at(east), id), 21).Encode())
	_, err := w.apply(east, ToSwitchSecret(id, &Wrap{Secret: 20}).Encode())
	require.ErrorIs(t, err, vault.Busy)
	w.replay()
	require.Equal(t, []uint64{10, 21}, open())
	w.doRaw(east, ToSwitchSecret(id, &Wrap{Secret: 21}).Encode())
	w.replay()
	require.Equal(t, []uint64{21}, open())
	require.Zero(t, w.erase(id))
	w.replay()
	require.Empty(t, open())
}

func TestR17_ASourceThatTurnedEmptyIsRefusedUnlessAllowed(t *testing.T) {
	w := newWorld(t)
	w.do(east, w.commitCommands(w.begin(east, &Upload{Source: "always empty"}), 0, refsOf(1))...)
	w.backup(east, laptop(), refsOf(1))
	id := w.newID(east)
	w.do(east, &Command{Id: id[:], Op: &Command_Begin{Begin: &Begin{Upload: laptop(), NoParent: true}}})
	commit := w.commitCommands(GetUpload(w.at(east), id), 0, refsOf(2))[0]
	_, err := w.try(east, commit)
	require.ErrorIs(t, err, vault.Failed)
	require.Nil(t, GetBackup(w.at(east), id))
	commit.GetCommit().AllowEmpty = true
	w.do(east, commit)
	require.NotNil(t, GetBackup(w.at(east), id))
}

func TestListingsKeepCommitOrderWhenClocksGoBack(t *testing.T) {
	w := newWorld(t)
	var made []vault.BackupID
	for i := range 6 {
		w.date -= 1000
		made = append(made, w.backup(vault.Site(i%2), laptop(), refsOf(1)))
	}
	other := w.backup(east, &Upload{Source: "lap"}, refsOf(1))
	for s := range vault.Site(vault.Sites) {
		r := w.at(s)
		require.Equal(t, made, slices.Collect(Listed(r, "laptop", nil)))
		require.Equal(t, append(made[3:6:6], other), slices.Collect(Listed(r, "", GetBackup(r, made[2]).Position())))
		require.Equal(t, made[5], Newest(r, "laptop").ID())
	}
}

func TestGenerationsTellGainsFromLosses(t *testing.T) {
	w := newWorld(t)
	young := w.backup(east, laptop(), refsOf(1))
	w.backup(east, &Upload{Source: "db", Lock: span(7 * year)}, refsOf(2))
	before, seen := Generations(w.at(east)), uint64(len(w.logged[east]))
	require.Len(t, before, 2)

	w.backup(east, laptop(), refsOf(3))
	require.Equal(t, before, Generations(w.at(east)))
	require.Zero(t, w.change(young, w.lockFor(7*year)))
	after := Generations(w.at(east))
	require.NotEqual(t, before[0], after[0], "the young generation lost a member")
	require.Equal(t, before[1], after[1])
	var gained [][]byte
	for _, refs := range Roots(w.at(east), after[1].ID, seen) {
		gained = append(gained, refs)
	}
	require.Equal(t, [][]byte{refsOf(1).Encode()}, gained)
}

func TestNamesAreBoundedTextWithoutControlCharacters(t *testing.T) {
	for _, name := range []string{"a", "<b>ward 7</b>/é 病院", strings.Repeat("x", MaxNameBytes)} {
		require.NoError(t, CheckName("source", name))
	}
	for _, name := range []string{"", "a\x00b", "a\nb", "\x1b[2J", "\u0085", "\xff", strings.Repeat("x", MaxNameBytes+1)} {
		require.ErrorIs(t, CheckName("source", name), vault.Invalid)
	}
}

// FuzzApply checks that no command panics, or harms a locked backup.
func FuzzApply(f *testing.F) {
	w := newWorld(f)
	locked := w.backup(east, &Upload{Source: "db", Lock: span(year)}, refsOf(1, 2, 3, 4, 5))
	require.Zero(f, w.change(locked, w.hold(Action_HOLD, "case")))
	require.Zero(f, w.change(locked, w.hold(Action_RELEASE, "case")))
	require.Equal(f, vault.Locked, w.erase(locked))
	require.Zero(f, w.erase(w.backup(west, laptop(), refsOf(6))))
	w.begin(east, laptop())
	w.pass(time.Second)
	for _, raw := range slices.Concat(w.logged[:]...) {
		f.Add(raw)
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		for s := range vault.Site(vault.Sites) {
			state := w.state[s].Clone()
			_, _ = Apply(state, &rsm.Entry{Index: 99, Term: 1, Site: s, Emit: func([]byte) {}}, raw) // most are malformed
			require.GreaterOrEqual(t, GetBackup(state, locked).GetLock().GetUntil(), dawn+year.Milliseconds())
		}
	})
}

// counting counts a store's reads and writes.
type counting struct {
	rsm.Writer
	reads, writes int
}

func (c *counting) Get(key []byte) []byte { c.reads++; return c.Writer.Get(key) }
func (c *counting) Set(key, value []byte) { c.writes++; c.Writer.Set(key, value) }
func (c *counting) Delete(key []byte)     { c.writes++; c.Writer.Delete(key) }

// BenchmarkBackup applies one backup's five commands, each on one replica.
func BenchmarkBackup(b *testing.B) {
	w := newWorld(b)
	for i := range b.N {
		w.backup(east, &Upload{Source: "source " + string(rune('A'+i%50))}, refsOf(1, 2))
	}
	var reads, writes int
	b.ReportAllocs()
	b.ResetTimer()
	for s, logged := range w.logged {
		store, at := &counting{Writer: new(rsm.Mem)}, &rsm.Entry{Site: vault.Site(s), Emit: func([]byte) {}}
		for _, raw := range logged {
			at.Index++
			if _, err := Apply(store, at, raw); err != nil {
				b.Fatal(err)
			}
		}
		reads, writes = reads+store.reads, writes+store.writes
	}
	b.ReportMetric(float64(reads)/float64(b.N), "reads/op")
	b.ReportMetric(float64(writes)/float64(b.N), "writes/op")
}

func TestR5_AnErasedBackupIsToldFromOneThatWasNeverCommitted(t *testing.T) {
	w := newWorld(t)
	id, aborted := w.backup(0, &Upload{Source: "a"}, refsOf(1)), w.begin(0, &Upload{Source: "b"}).ID()
	require.Equal(t, Live, FateOf(w.at(0), id))
	require.Equal(t, StillOpen, FateOf(w.at(0), aborted))
	require.Zero(t, w.erase(id))
	w.do(0, &Command{Id: aborted[:], Op: &Command_Abort{Abort: &Abort{}}})
	require.Equal(t, Removed, FateOf(w.at(0), id))
	require.Equal(t, NeverCommitted, FateOf(w.at(0), aborted))
	require.Equal(t, NeverCommitted, FateOf(w.at(0), w.newID(0)))
}

// oldestEpoch returns the oldest epoch that an open upload holds, and whether one is open.
// With none it returns the current epoch.
func oldestEpoch(r rsm.Reader) (oldest vault.Cycle, open bool) {
	oldest = Epoch(r)
	for u := range Uploads(r) {
		oldest, open = min(oldest, vault.Cycle(u.Epoch)), true
	}
	return oldest, open
}
