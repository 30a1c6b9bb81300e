package cleanup

import (
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
)

// spilled returns the marks of enough sets for two levels of merging, in a spool whose memory was used up.
func spilled(t *testing.T, fs vfs.FS) (*Spool, *Marks, refset.Set) {
	spool, all, random := &Spool{FS: fs, Prefix: "/marks-", inMemory: spoolMemory}, refset.Set{}, rand.New(rand.NewPCG(1, 1))
	u := &union{spool: spool}
	for range mergedRuns*mergedRuns + mergedRuns + 3 {
		set := refset.Set{}
		for range 700 {
			set.Add(vault.Ref{Pack: vault.NewPackID(vault.CellID(random.IntN(2)), random.Int64N(100_000), 0), Slot: uint16(random.IntN(64))})
		}
		all.Merge(set)
		require.NoError(t, u.add(set))
	}
	require.Len(t, u.runs, 5)
	return spool, &Marks{live: u.runs}, all
}

func readAll(marks *Marks, request *MarksRequest) (packdir.Marks, error) {
	for got := request.NewMarks(); ; {
		reply, err := marks.Read(request)
		if err == nil {
			err = request.Merge(&got, reply)
		}
		if request.Next = reply.GetNext(); err != nil || request.Next == 0 {
			return got, err
		}
	}
}

func TestR9_MarksBeyondMemoryComeBackWholeOrNotAtAll(t *testing.T) {
	var full atomic.Int32
	fs := vfs.NewMem()
	spool, marks, want := spilled(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && full.Add(1)%10 == 0 {
			return syscall.ENOSPC
		}
		return nil
	})))
	got, middle := refset.Set{}, vault.NewPackID(1, 40_000, 0)
	for _, request := range []*MarksRequest{{Cell: 0}, {Cell: 1, To: middle[:]}, {Cell: 1, From: middle[:]}} {
		part, err := readAll(marks, request)
		require.NoError(t, err)
		require.Equal(t, part.Live.Len(), part.Live.Without(got).Len(), "the ranges do not overlap")
		got.Merge(part.Live)
	}
	require.Equal(t, want.Encode(), got.Encode())

	_, err := marks.live[0].file.WriteAt([]byte("rot"), 100)
	require.NoError(t, err)
	_, err = readAll(marks, &MarksRequest{})
	require.ErrorIs(t, err, errSpoilt)

	spool.drop(func(*run) bool { return true })
	names, err := fs.List("/")
	require.NoError(t, err)
	require.Empty(t, names)
	require.Equal(t, spoolMemory, spool.inMemory)
}

func TestACycleEndsOnlyWithItsLastRange(t *testing.T) {
	simulate(t, 1, nil, func(w *world) {
		refs, service := []vault.Ref{w.write(0, 1), w.write(0, 1), w.write(0, 1)}, w.cells[east][0].service
		w.begin(0, "a").commit(refs[2])
		to := packdir.After(w.cells[east][0].state(), nil, 1)
		require.NoError(w, service.sweepRange(w.Context(), &MarksRequest{Cycle: 1, To: to}, &SweepRequest{Cells: 1}))
		require.EqualValues(w, [2]uint64{0, 1}, [2]uint64{uint64(w.cycle()), packdir.Sum(w.cells[east][0].state()).CondemnedChunks})
		require.NoError(w, service.sweepRange(w.Context(), &MarksRequest{Cycle: 1, From: to}, &SweepRequest{Cells: 1}))
		require.EqualValues(w, [2]uint64{1, 2}, [2]uint64{uint64(w.cycle()), packdir.Sum(w.cells[east][0].state()).CondemnedChunks})
	})
}
