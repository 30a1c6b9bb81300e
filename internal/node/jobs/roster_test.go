package jobs

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestAListingHasEachMachinesLatestWordOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const machines = 52_000
		var nodes [3]service
		for _, release := range []string{"old", "new"} {
			time.Sleep(time.Second)
			for i := range machines {
				at := map[string]int{"old": i % 3, "new": i % 7 % 2}[release]
				nodes[at].roster.answer(call{said: &api.Machine{Source: fmt.Sprintf("laptop-%05d", i), Release: release}})
			}
		}
		listed, request := 0, &api.MachinesRequest{Sources: "*"}
		for more := true; more; {
			pages := make([]*api.Machines, len(nodes)+1) // the last does not answer
			for i := range nodes {
				pages[i] = nodes[i].roster.page(request)
			}
			page := merge(pages)
			require.Less(t, len(page.Machines), machines)
			for _, m := range page.Machines {
				require.Equal(t, fmt.Sprintf("laptop-%05d new", listed), m.Source+" "+m.Release)
				listed, request.After = listed+1, m.Source
			}
			more = page.More
		}
		require.Equal(t, machines, listed)
	})
}

func TestV12_AJobsLastFailureOutlastsItsNextRuns(t *testing.T) {
	var r roster
	for ended, cause := range []string{"", "quota-full", "command-failed", "", ""} {
		r.answer(callOf(&api.JobState{Job: "dump", Ended: int64(ended), Cause: cause}))
	}
	job := r.page(&api.MachinesRequest{Sources: "*"}).Machines[0].Jobs[0]
	require.Equal(t, []any{"", "command-failed", int64(2)}, []any{job.Cause, job.Failure, job.Failed})
}
