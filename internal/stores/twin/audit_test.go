package twin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

func TestANodeChecksItsTrailFromAnyEntry(t *testing.T) {
	const length = 5
	var state rsm.Mem
	for nonce := range uint64(length) {
		note := catalog.NoteCommand(&catalog.Note{Nonce: nonce + 1, Event: &catalog.Event{Action: "restore"}})
		_, err := catalog.Apply(&state, &rsm.Entry{Emit: func([]byte) {}}, note)
		require.NoError(t, err)
	}
	for upTo := uint64(1); upTo <= length+1; upTo++ {
		whole, err := checkTrail(t.Context(), &state, 0, 0, upTo)
		require.NoError(t, err)
		require.Equal(t, min(upTo, length), whole.Length)
		for from := range uint64(length + 2) {
			part, err := checkTrail(t.Context(), &state, 0, from, upTo)
			require.NoError(t, err)
			require.Equal(t, whole, part)
		}
	}
}
