package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestE1_OnlyAWholePredecessorWithdrawsAnAlarm(t *testing.T) {
	w := newWorld(t)
	last := GetBackup(w.at(east), w.backup(east, laptop(), refsOf(1)))
	b := GetBackup(w.at(east), w.backup(east, laptop(), refsOf(2)))
	b.Churn = &api.Churn{Unusual: true}
	stands := func() bool { return Comparison{Last: last}.ToMark(w.at(east), b).Marks.Churn.GetUnusual() }
	require.False(t, stands())
	last.Incomplete = true
	require.True(t, stands())
	last.Incomplete, last.ShrunkFrom = false, &Baseline{Id: make([]byte, idSize)}
	require.True(t, stands())
}
