package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/protocol/api"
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

func TestR16_ARedactedCopyThatOutlivesARestartIsConfirmedOnlyAfterAFetch(t *testing.T) {
	w := newWorld(t)
	original := w.backup(east, &Upload{Source: "ward"}, refsOf(1))
	copied, in := w.swap(original, refsOf(1))
	w.catchUp(west)
	in.Sequence = FirstSequence + 1
	ticket := &api.Ticket{Request: []byte("a request's name"), Token: requests.Token(w.at(east)), Issued: Now(w.at(east)).RunTime}
	w.do(east, &Command{Id: original[:], Ticket: ticket, Op: &Command_Intend{Intend: in}})
	asked := ToDecide(w.at(east), original, in.Sequence, false)
	outcome, err := Settle(asked[len(asked)-1], w.do(west, asked...))
	require.NoError(t, err)
	w.do(east, outcome)
	require.NotNil(t, GetBackup(w.at(west), copied))
	require.Nil(t, GetBackup(w.at(east), copied), "the home has confirmed the copy")
}
