package catalog

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// commitNamed returns the commit of a stream, as a gateway would make it now.
func (w *world) commitNamed(u *Upload, hash NameHash, once bool) *Command {
	home, command := w.at(u.ID().Home()), w.commitCommands(u, 1, refsOf(1))[0]
	commit := command.GetCommit()
	commit.Backup.Indexed, commit.Backup.NameHash = true, hash.Shortest(home, u.Source)
	if once {
		commit.Once = OnceIn(home, u.Source, hash, u.Round)
	}
	return command
}

func (w *world) saveNamed(hash NameHash) vault.BackupID {
	u := w.begin(east, &Upload{Source: "wal"})
	w.do(east, w.commitNamed(u, hash, false))
	w.carry(u.ID())
	return u.ID()
}

func TestANameCostsTheSameAmongAnyNumberOfOthers(t *testing.T) {
	w := newWorld(t)
	// So many in one bucket stand for 32 million backups.
	hashOf := func(n int) NameHash {
		digest := sha256.Sum256(fmt.Append(nil, n))
		return NameHash{0, 0, digest[0], digest[1]}
	}
	var ids []vault.BackupID
	for n := range 500 {
		ids = append(ids, w.saveNamed(hashOf(n)))
	}
	require.Len(t, GetBackup(w.at(west), ids[0]).NameHash, 2, "a record tells more of its name than it must")
	for n, id := range ids {
		found := MaybeNamed(w.at(west), "wal", hashOf(n))
		require.Contains(t, found, id)
		require.LessOrEqual(t, len(found), 4)
	}
	require.Empty(t, MaybeNamed(w.at(west), "wal", NameHash{1}))
	require.Empty(t, MaybeNamed(w.at(west), "other", hashOf(0)))
}

func TestABackupWithoutAnIndexRowIsNeverRuledOut(t *testing.T) {
	w := newWorld(t)
	u := w.begin(east, &Upload{Source: "wal"})
	old := w.commitCommands(u, 1, refsOf(1))[0].Encode()
	old[0] = namesVersion - 1
	w.doRaw(east, old)
	require.Nil(t, w.at(east).Get(unindexedTable.key()), "an old entry wrote a new row")
	w.saveNamed(NameHash{1})
	require.Equal(t, []vault.BackupID{u.ID()}, MaybeNamed(w.at(east), "wal", NameHash{2}))

	w.date += 1000
	late := w.backup(west, &Upload{Source: "wal"}, refsOf(1)) // as one that was copied from disks of 0.5.0
	require.Contains(t, MaybeNamed(w.at(east), "wal", NameHash{2}), late)
}

func TestR22_OfTwoCommitsOfANameTheSecondMustLookAgain(t *testing.T) {
	hash := NameHash{1, 2, 3, 4}
	requireBusy := func(w *world, at vault.Site, c *Command) {
		t.Helper()
		_, err := w.try(at, c)
		require.ErrorIs(t, err, vault.Busy)
	}
	rivals := func(first, second vault.Site) (w *world, a, b *Upload, commitA, commitB *Command) {
		w = newWorld(t)
		a, b = w.begin(first, &Upload{Source: "wal"}), w.begin(second, &Upload{Source: "wal"})
		return w, a, b, w.commitNamed(a, hash, true), w.commitNamed(b, hash, true)
	}

	w, _, _, first, second := rivals(west, west)
	w.do(west, first)
	requireBusy(w, west, second)

	w, a, _, first, second := rivals(east, west)
	require.Empty(t, w.do(west, ToReserveName(a.ID(), "wal", hash)))
	requireBusy(w, west, second)
	w.do(east, first)
	w.carry(a.ID())
	requireBusy(w, west, second)

	w, a, b, first, second := rivals(east, west)
	w.do(west, second)
	undecided := w.do(west, ToReserveName(a.ID(), "wal", hash))
	require.False(t, AllEnded(w.at(east), undecided))
	w.carry(b.ID())
	require.True(t, AllEnded(w.at(east), undecided))
	requireBusy(w, east, first)

	w, a, _, _, second = rivals(east, west)
	w.do(west, ToReserveName(a.ID(), "wal", hash))
	w.do(east, ToAbandon(a.ID()))
	w.carry(a.ID())
	w.do(west, second)
}
