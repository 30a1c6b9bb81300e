package catalog

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/log/rsm"
)

func TestR16_ALongHistoryIsAdoptedInCommandsThatFitTheLog(t *testing.T) {
	w := newWorld(t)
	id := w.backup(east, &Upload{Source: "s"}, refsOf(1))
	var requests []*Intent
	for i := range 1200 {
		in := w.hold([]Action{Action_HOLD, Action_RELEASE}[i%2], fmt.Sprint("matter ", i/2))
		w.date++
		in.Hold.Reason, in.EventAtTwin = strings.Repeat("r", MaxReasonBytes), true
		require.Zero(t, w.change(id, in))
		requests = append(requests, in)
	}
	trail := w.state[east].Clone()
	w.state[east] = rsm.Mem{}
	for _, command := range ToAdopt(w.at(west), id) {
		require.Less(t, len(command.Encode()), rsm.MaxCommandBytes/2)
		require.Nil(t, GetBackup(w.at(east), id), "a cell that has the record asks for no more")
		w.do(east, command)
	}
	require.Equal(t, atBoth, w.exists(id))
	for _, in := range requests {
		require.Equal(t, StepAnswer, Advance(w.at(east), id, in.Request).Step)
	}
	requireTrailKept(t, w.at(east), trail, east)
}
