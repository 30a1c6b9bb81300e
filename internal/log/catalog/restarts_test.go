package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The twin may have lost key shards of an upload that it still has open.
func TestR16_AnUploadThatOutlivesARestartIsConfirmedOnlyAfterAFetch(t *testing.T) {
	w := newWorld(t)
	older := w.begin(east, &Upload{Source: "older"})
	w.catchUp(west)
	for u, suspect := range map[*Upload]bool{older: true, w.begin(east, &Upload{Source: "newer"}): false} {
		w.do(east, w.commitCommands(u, 1, refsOf(1))...)
		asked := ToDecide(w.at(east), u.ID(), FirstSequence, false)
		outcome, err := Settle(asked[len(asked)-1], w.do(west, asked...))
		require.NoError(t, err)
		w.do(east, outcome)
		require.Equal(t, suspect, GetBackup(w.at(east), u.ID()).Unconfirmed, u.Source)
	}
}
