package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRepeatsPastARationAreCountedInOneEntryWhenTheDayIsOver(t *testing.T) {
	w := newWorld(t)
	var date int64
	restore := func(source string, backup byte, times int) {
		for range times {
			date++
			w.do(east, &Command{Op: &Command_Note{Note: &Note{
				Nonce: uint64(date), Ration: &Ration{Source: source, Entries: 2},
				Event: &Event{Date: date, Action: "restore", By: source, Backup: []byte{backup}},
			}}})
		}
	}
	var read uint64
	newEntries := func() (details []string) {
		for entry := range Trail(w.at(east), east, read) {
			details, read = append(details, decode[Event](entry).Detail), read+1
		}
		return details
	}
	const announced = "repeats of this within a day will be counted in one entry"
	restore("web", 1, 10)
	restore("web", 2, 1)
	restore("db", 1, 1)
	require.Equal(t, []string{"", "", announced, announced, ""}, newEntries())

	w.pass(repeatDay-time.Hour, east)
	require.Empty(t, newEntries())
	w.pass(2*time.Hour, east)
	require.Equal(t, []string{"the last of 7 repeats that have no entries of their own"}, newEntries())
	require.EqualValues(t, 10, decode[Event](TrailEntry(w.at(east), east, read)).Date)
	for range w.at(east).Scan(repeatTable.key(), (repeatTable + 1).key()) {
		require.Fail(t, "a day that is over has left a row")
	}
	restore("web", 1, 2)
	require.Equal(t, []string{"", ""}, newEntries())
}
