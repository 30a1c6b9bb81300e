package check

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

func TestEachChunkThatDoesNotOpenIsFoundAndAnOutageHidesNone(t *testing.T) {
	var pointers []vault.Pointer
	for slot := range uint16(100) {
		pointers = append(pointers, vault.Pointer{Ref: vault.Ref{Pack: vault.NewPackID(0, 1, 1), Slot: slot}})
	}
	wrong, down := refset.Of(pointers[3].Ref, pointers[99].Ref), true
	fetch := func(_ context.Context, asked []vault.Pointer) ([][]byte, error) {
		if down {
			return nil, vault.Unavailable
		}
		if slices.ContainsFunc(asked, func(p vault.Pointer) bool { return wrong.Has(p.Ref) }) {
			return nil, vault.Damaged
		}
		return make([][]byte, len(asked)), nil
	}
	mendNone := func(_ context.Context, asked []vault.Pointer) (bad, misnamed refset.Set, err error) {
		bad = refset.Set{}
		for _, p := range asked {
			bad.Add(p.Ref)
		}
		return bad, nil, nil
	}
	c := &contents{service: &service{Config: Config{Chunks: fetch}}, mend: mendNone, taken: refset.Set{}, marks: newMarks(maxMarks), faults: faults{lost: refset.Set{}}}
	require.ErrorIs(t, c.openChunks(t.Context(), pointers), vault.Unavailable)
	require.Empty(t, c.lost)
	down = false
	require.NoError(t, c.openChunks(t.Context(), pointers))
	require.Equal(t, wrong.Encode(), c.lost.Encode())
}

func TestAWrongKeyIsFoundHoweverFewMarksFit(t *testing.T) {
	const packs, slots = 20, 10
	var pointers []vault.Pointer
	wrong := refset.Set{}
	for slot := range uint16(slots) {
		for pack := range uint64(packs) {
			p := vault.Pointer{Ref: vault.Ref{Pack: vault.NewPackID(0, 1, pack), Slot: slot}}
			pointers = append(pointers, p, p)
			if int(slot) == int(pack)%slots {
				wrong.Add(p.Ref)
				for range 3 { // one may have the right key's mark by chance
					p.Key[0]++
					pointers = append(pointers, p)
				}
			}
		}
	}
	for _, limit := range []int{1, slots, 3*slots + 1, packs * slots} {
		m, found := newMarks(limit), refset.Set{}
		for more := true; more; more = m.nextPass() {
			for _, p := range pointers {
				if m.differs(&p) {
					found.Add(p.Ref)
				}
				require.LessOrEqual(t, m.count, max(limit, slots))
			}
		}
		require.Equal(t, wrong.Encode(), found.Encode(), limit)
	}
}
