package revocations_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// The agent calls one node of east, once. Each site then loses all its data in turn.
func TestN63_AStoppedAgentIsReportedWithoutTheNodeThatItCalled(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east := s.Client("east")
		require.NoError(t, east.SetJob(t.Context(), &client.Job{Name: "dump", Sources: []string{"db"}, Window: "22:00-06:00", Paths: []string{"/srv"}}))
		time.Sleep(10 * time.Second) // the nodes' first copies are over
		failed := &api.JobState{Job: "dump", Ended: 1, Cause: api.CauseMissingPath, Error: "no /srv"}
		_, err := east.CheckIn(t.Context(), &api.Machine{Source: "db", Jobs: []*api.JobState{failed}})
		require.NoError(t, err)
		called := time.Now()
		reportedAt := func(site string) client.JobState {
			machines, err := s.Client(site).Machines(t.Context())
			require.NoError(t, err)
			require.Len(t, machines, 1)
			require.WithinDuration(t, called, machines[0].LastContact, 3*time.Second)
			require.Equal(t, failed.Cause, machines[0].Jobs[0].Cause)
			return machines[0].Jobs[0]
		}
		time.Sleep(10 * time.Second)
		require.Equal(t, failed.Error, reportedAt("west").Error)
		for lost, other := range []string{"west", "east"} {
			s.Halt(s.Site(lost))
			require.Empty(t, reportedAt(other).Error)
			s.SwapData(s.Site(lost), nil)
			s.BootAndSettle(s.Site(lost))
			s.Healthy()
			time.Sleep(10 * time.Second)
		}
	})
}

func TestF141_AJobThatHasNeverEndedKeepsTheDateOnWhichItWasGiven(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		job := &client.Job{Name: "files", Sources: []string{"db"}, Window: "22:00-06:00", Paths: []string{"/srv"}}
		require.NoError(t, s.Client("east").SetJob(t.Context(), job))
		given := time.Now()
		for _, site := range []string{"east", "west", "east"} {
			_, err := s.Client(site).CheckIn(t.Context(), &api.Machine{Source: "db"})
			require.NoError(t, err)
			machines, err := s.Client(site).Machines(t.Context())
			require.NoError(t, err)
			require.WithinDuration(t, given, machines[0].Jobs[0].Given, time.Second)
			time.Sleep(3 * time.Second)
		}
	})
}
