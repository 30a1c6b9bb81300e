package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
)

func TestAParkedRunIsShownAsSavedOnlyOnceItsBackupIsCommitted(t *testing.T) {
	ended := time.Date(2031, 5, 4, 2, 0, 0, 0, time.UTC)
	later, parked := ended.Add(time.Hour), "parked: only west has it"
	run := client.JobState{Job: "files", Ended: ended, Cause: "parked", Error: "only west has it"}
	for name, row := range map[string]struct {
		backup client.Listing
		want   string
	}{
		"committed":                      {client.Listing{Job: "files", Unparked: later}, "saved"},
		"committed, and incomplete":      {client.Listing{Job: "files", Unparked: later, Incomplete: true}, "unreadable-files"},
		"not confirmed":                  {client.Listing{Job: "files", Unparked: later, Unconfirmed: true}, parked},
		"another job's":                  {client.Listing{Job: "dump", Unparked: later}, parked},
		"never parked":                   {client.Listing{Job: "files"}, parked},
		"committed before the run ended": {client.Listing{Job: "files", Unparked: ended.Add(-time.Second)}, parked},
	} {
		require.Equal(t, row.want, standing(afterCommit(run, &row.backup)), name)
	}
}
