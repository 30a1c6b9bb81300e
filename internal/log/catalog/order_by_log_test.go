package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// logAt has a home log a source's backup a moment after the last. The twin has yet to hear of it.
func (w *world) logAt(home vault.Site, source string) vault.BackupID {
	w.date += 100
	u := w.begin(home, &Upload{Source: source})
	command := w.commitCommands(u, 1, refsOf(1))[0]
	c := command.GetCommit()
	c.Backup.Tracked, c.Waived = true, uint32(AnyName|NoQuota)
	w.do(home, command)
	return u.ID()
}

// parkInShortCut has east park a backup of "db", in a cut that stops no commit for long, while the orders are ahead of the date.
func (w *world) parkInShortCut() *Backup {
	w.date += 10 * time.Minute.Milliseconds()
	w.carry(w.logAt(east, "early"))
	w.date -= 10 * time.Minute.Milliseconds()
	w.carry(w.logAt(east, "db"))
	w.carry(w.logAt(east, "other"))
	w.date += 100
	command := w.groupOfOne(true)
	c := command.GetCommitGroup().Members[0].Commit
	c.Backup.Source, c.Backup.Created, c.Backup.Tracked, c.Waived = "db", w.date, true, uint32(AnyName|NoQuota)
	w.do(east, command)
	return slices.Collect(Parked(w.at(east)))[0]
}

func (w *world) expectAtWest(b *Backup) {
	w.do(west, ToExpect(b, b.EncodedRefs(w.at(east)), vault.ProofLevel)...)
}

func (w *world) unparkByLog(b *Backup) {
	w.do(east, ToUnpark(b.ID(), &Unpark{Date: w.date, TwinsWrap: new(Wrap), Clocks: &Clocks{ByLog: true}}))
	w.carry(b.ID())
}

func (w *world) requireLast(ids ...vault.BackupID) {
	for _, at := range []vault.Site{east, west} {
		listed := slices.Collect(Listed(w.at(at), "", nil))
		require.Equal(w, ids, listed[len(listed)-len(ids):])
	}
}

func TestEX6_AfterAShortCutAParkedBackupPassesNoneThatTheTwinLogsMeanwhile(t *testing.T) {
	w := newWorld(t)
	parked := w.parkInShortCut()
	w.expectAtWest(parked)
	newer := w.logAt(west, "db")
	w.unparkByLog(parked)
	w.carry(newer)
	w.requireLast(parked.ID(), newer)
}

func TestEX6_AfterAShortCutAParkedBackupIsListedBeforeOtherSourcesNewerOnes(t *testing.T) {
	w := newWorld(t)
	parked := w.parkInShortCut()
	newer := w.logAt(west, "other")
	w.carry(newer)
	w.expectAtWest(parked)
	w.unparkByLog(parked)
	w.requireLast(parked.ID(), newer)
}
