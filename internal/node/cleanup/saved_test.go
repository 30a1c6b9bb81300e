package cleanup

import (
	"fmt"
	"io"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// savedWorld has saved the marks of two generations, of ten backups each.
type savedWorld struct {
	*world
	cell     *cellRig
	unlocked []*upload
	refs     []vault.Ref
}

func withSavedMarks(t *testing.T, test func(w *savedWorld)) {
	simulate(t, 1, func(m *site.Map) { m.Settings.EagerUpkeep = true }, func(all *world) {
		w := &savedWorld{world: all, cell: all.cells[east][0]}
		for range 10 {
			w.unlocked = append(w.unlocked, w.add(0))
			w.add(site.Year)
		}
		w.run(1)
		synctest.Wait()
		require.Len(w, SavedRuns(w.cell.state()), 2)
		test(w)
	})
}

func (w *savedWorld) add(lock time.Duration) *upload {
	u := w.begin(0, fmt.Sprint("source-", len(w.refs)))
	w.refs = append(w.refs, w.write(0, 1))
	require.NoError(w, u.commitEncoded(lock, refset.Of(w.refs[len(w.refs)-1]).Encode()))
	return u
}

// underNewLeader reclaims, and returns how many pairs were read and which refs have gone.
func (w *savedWorld) underNewLeader() (pairs uint64, gone []int) {
	before := w.cell.service.Marked()
	w.cell.elect()
	synctest.Wait()
	w.run(CyclesToReclaim + 1)
	synctest.Wait()
	for i, ref := range w.refs {
		if p := packdir.Get(w.cell.state(), ref.Pack); p == nil || p.ReclaimedSlots().Has(ref.Slot) {
			gone = append(gone, i)
		}
	}
	return w.cell.service.Marked() - before, gone
}

func (s *shelf) names(t *testing.T) []string {
	names, err := s.fs.List(s.dir)
	require.NoError(t, err)
	return names
}

func TestANewLeaderReadsOnlyWhatWasFiledSinceTheMarksWereSaved(t *testing.T) {
	withSavedMarks(t, func(w *savedWorld) {
		w.add(0)
		pairs, gone := w.underNewLeader()
		require.EqualValues(w, 1, pairs)
		require.Empty(w, gone)
	})
}

func TestANewLeaderFetchesSavedMarksFromAnotherVoter(t *testing.T) {
	withSavedMarks(t, func(w *savedWorld) {
		require.ElementsMatch(w, w.cell.service.shelf.names(w.T), w.cell.follower.shelf.names(w.T))
		w.cell.service.shelf.keepOnly(nil)
		pairs, gone := w.underNewLeader()
		require.Zero(w, pairs)
		require.Empty(w, gone)
	})
}

func TestR9_MarksThatWereSavedBeforeALossDoNotCount(t *testing.T) {
	withSavedMarks(t, func(w *savedWorld) {
		w.unlocked[1].erase()
		pairs, gone := w.underNewLeader()
		require.EqualValues(w, 9, pairs)
		require.Equal(w, []int{2}, gone)
		require.Len(w, w.cell.follower.shelf.names(w.T), 2, "the file that no longer counts has gone")
	})
}

func TestR9_SavedMarksThatAreLostAreTakenAgain(t *testing.T) {
	withSavedMarks(t, func(w *savedWorld) {
		w.cell.service.shelf.keepOnly(nil)
		w.cell.follower.shelf.keepOnly(nil)
		pairs, gone := w.underNewLeader()
		require.EqualValues(w, 20, pairs)
		require.Empty(w, gone)
		require.Len(w, w.cell.follower.shelf.names(w.T), 2)
	})
}

func TestR9_NoDamagedFileOfMarksIsUsed(t *testing.T) {
	withSavedMarks(t, func(w *savedWorld) {
		s, file := w.cell.service.shelf, SavedRuns(w.cell.state())[0]
		opened, err := s.fs.Open(s.path(file))
		require.NoError(w, err)
		sound := make([]byte, file.Bytes)
		_, err = opened.ReadAt(sound, 0)
		require.NoError(w, err)
		for at := range sound {
			flipped := append([]byte(nil), sound...)
			flipped[at] ^= 1
			for _, damaged := range [][]byte{flipped, sound[:at]} {
				_, err := s.create(file, func(to io.Writer) error { _, err := to.Write(damaged); return err })
				require.ErrorIs(w, err, errSpoilt, "byte %d", at)
				_, err = s.fs.Stat(s.path(file))
				require.ErrorIs(w, err, os.ErrNotExist)
			}
		}
	})
}

func TestR9_ARecordOfMarksThatEndAtNoMemberDoesNotCount(t *testing.T) {
	withSavedMarks(t, func(w *savedWorld) {
		young := catalog.Generations(w.cell.state())[0]
		forged := savedUnion(w.cell.state(), young).CloneVT()
		forged.Through += 1000
		require.NoError(w, (&Record{Saved: forged}).propose(w.Context(), w.cell.Log))
		w.add(0)
		pairs, gone := w.underNewLeader()
		require.EqualValues(w, 11, pairs)
		require.Empty(w, gone)
	})
}
