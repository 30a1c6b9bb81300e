package tally

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/lockvault/lockvault/internal/log/rsm"
)

var ranges = Ranges{Prefix: []byte("r"), Bits: 4}

func idOf(at uint64, n byte) []byte {
	return append(binary.BigEndian.AppendUint64(nil, at), 0, 0, 0, 0, 0, 0, 0, n)
}

func summed(ids ...[]byte) Copy {
	state := new(rsm.Mem)
	for _, id := range ids {
		AddTo(state, ranges.Key(ranges.Of(id)), Of(id))
	}
	return Copy{Ranges: ranges, State: state, Unsettled: map[Range]bool{}}
}

func unlike(t require.TestingT, own, theirs Copy, rows int) (all []Span) {
	for first := Range(0); ; {
		spans, next, err := own.Unlike(theirs.Page(first, rows))
		require.NoError(t, err)
		if all, first = append(all, spans...), next; next == 0 {
			return all
		}
	}
}

func TestR16_TheSpansHoldAllThatOneCopyLacksOrThatIsUnsettled(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawID := rapid.Custom(func(t *rapid.T) []byte { // near both ends of all IDs too
			return idOf(uint64(rapid.Int64Range(-100, 100).Draw(t, "at")), rapid.ByteMax(1).Draw(t, "n"))
		})
		ids := rapid.SliceOfDistinct(drawID, func(id []byte) string { return string(id) }).Draw(t, "ids")
		var ours, others, toRead [][]byte
		unsettled := [2]map[Range]bool{{}, {}}
		for _, id := range ids {
			switch fate := rapid.IntRange(0, 9).Draw(t, "fate"); fate {
			case 0, 1:
				unsettled[fate][ranges.Of(id)] = true
				ours, others, toRead = append(ours, id), append(others, id), append(toRead, id)
			case 2:
				others, toRead = append(others, id), append(toRead, id)
			case 3:
				ours = append(ours, id)
			default:
				ours, others = append(ours, id), append(others, id)
			}
		}
		own, theirs := summed(ours...), summed(others...)
		require.Empty(t, unlike(t, theirs, theirs, 3))
		own.Unsettled, theirs.Unsettled = unsettled[0], unsettled[1]
		spans := unlike(t, own, theirs, rapid.IntRange(1, 20).Draw(t, "rows"))
		for _, id := range toRead {
			require.True(t, AnyHolds(spans, id), "%x", id)
		}
	})
}

func TestSpansAreJoinedOnlyAcrossFewItems(t *testing.T) {
	for between, count := range map[uint64]int{bridged - 1: 1, bridged: 2} {
		own, theirs := summed(), summed(idOf(0, 0), idOf(32, 0))
		for _, c := range []Copy{own, theirs} {
			AddTo(c.State.(*rsm.Mem), ranges.Key(16), Digest{Count: between})
		}
		spans := unlike(t, own, theirs, 10)
		require.Len(t, spans, count)
		require.Equal(t, count == 1, AnyHolds(spans, idOf(16, 0)))
		require.False(t, AnyHolds(spans, idOf(48, 0)))
	}
}

func TestARowGoesWithItsLastItem(t *testing.T) {
	state := new(rsm.Mem)
	for _, change := range []Digest{Of([]byte("a")), Of([]byte("b")), Of([]byte("a")).Negated()} {
		AddTo(state, []byte("k"), change)
	}
	require.Equal(t, Of([]byte("b")), Parse(state.Get([]byte("k"))))
	AddTo(state, []byte("k"), Of([]byte("b")).Negated())
	require.Nil(t, state.Get([]byte("k")))
}

func TestStepsTakeEachRecordOnceHoweverOftenTheyAreRepeated(t *testing.T) {
	state, progress := new(rsm.Mem), Progress("p")
	var ids, taken [][]byte
	for at := range uint64(2 * stepRecords) {
		ids = append(ids, idOf(at, 0))
		state.Set(slices.Concat([]byte("t"), ids[at]), []byte{1})
	}
	for step := range 5 {
		require.Equal(t, step >= 3, progress.Done(state))
		for i, id := range ids {
			require.Equal(t, i < len(taken), progress.Covers(state, id))
		}
		progress.Step(state, []byte("t"), func(id, _ []byte) { taken = append(taken, id) })
	}
	require.Equal(t, ids, taken)
}

func FuzzUnlike(f *testing.F) {
	own := summed(idOf(1, 1), idOf(99, 1))
	f.Add(own.Page(0, 9))
	f.Fuzz(func(t *testing.T, page []byte) {
		spans, _, err := own.Unlike(page)
		require.Equal(t, len(page)%rowSize != 0, err != nil)
		require.LessOrEqual(t, len(spans), len(page)/rowSize)
	})
}
