package cases

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestH8_ACellLogsAllTheHoldsThatWereTakenAloneBelowLevel3(t *testing.T) {
	var lone []*catalog.LoneHold
	for i := range catalog.MaxLoneHolds {
		hold := &api.Hold{Name: "case-1", Sources: fmt.Sprint("pc-", i), PlacedBy: "alice", Reason: strings.Repeat("€", catalog.MaxReasonBytes/3)}
		lone = append(lone, &catalog.LoneHold{Hold: hold})
	}
	list := new(HoldList)
	list.takeOver(lone)
	list.fit()
	command := catalog.ToSetSourceHolds(1, list.Holds, true)
	command.GetSourceHolds().TakenOver = list.TakenOver
	require.LessOrEqual(t, len(command.Encode()), rsm.MaxCommandBytes)
	require.Len(t, list.Holds, catalog.MaxLoneHolds)
	require.NoError(t, catalog.CheckReason(list.Holds[0].Reason))
}
