package rebuild

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

func applyNote(t *testing.T, store rsm.Writer, note *Backing) error {
	raw, err := note.MarshalVT()
	require.NoError(t, err)
	_, err = Apply(store, nil, append([]byte{backingCommand}, raw...))
	return err
}

func TestR16_ALateNoteOnTheTrailsChangesNothing(t *testing.T) {
	store, begun := new(rsm.Mem), &Backing{Serial: 1, Trails: []*Backed{{UpTo: 3}, {UpTo: 4}}}
	require.NoError(t, applyNote(t, store, begun))
	require.ErrorIs(t, applyNote(t, store, &Backing{Serial: 1}), vault.Unavailable)
	require.ErrorIs(t, applyNote(t, store, &Backing{Serial: 2, Trails: []*Backed{{}}}), vault.Invalid)
	require.EqualValues(t, 4, backingOf(store).Trails[1].UpTo)

	require.NoError(t, applyNote(t, store, &Backing{Serial: 2}))
	require.ErrorIs(t, applyNote(t, store, begun), vault.Unavailable)
	require.Empty(t, backingOf(store).Trails)
}

func TestR16_ACopyThatAnEarlierBuildLeftUnfinishedProvesNoMore(t *testing.T) {
	store := new(rsm.Mem)
	upTo := func(command []byte) (numbers []uint64) {
		if command != nil {
			_, err := Apply(store, nil, command)
			require.NoError(t, err)
		}
		for _, backed := range backingOf(store).Trails {
			numbers = append(numbers, backed.UpTo)
		}
		return numbers
	}
	require.Equal(t, []uint64{0, 0}, upTo(nil), "a half-made copy proves nothing")
	require.Empty(t, upTo([]byte{establishCommand}))

	earlier, err := binary.Append(bytes.Clone(unbackedPrefix), binary.BigEndian, []uint64{7, 0})
	require.NoError(t, err)
	require.Equal(t, []uint64{6, math.MaxUint64}, upTo(earlier))
	require.NoError(t, applyNote(t, store, &Backing{Serial: 1}))
	require.Empty(t, upTo(nil))
}
