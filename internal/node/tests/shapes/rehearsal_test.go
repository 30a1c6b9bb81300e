//go:build unix

package shapes_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestOnlyARehearsalUndoesAFailedOne(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		record := func(failed uint32) {
			h, done := nodetest.Office{T: t, Cluster: s.Cluster}.ByHand(vault.Identity{Name: "operator", Roles: vault.RoleRestore})
			defer done()
			_, err := api.RecordRehearsal.Call(t.Context(), h.Route.At(0), &api.Rehearsal{Site: "east", Sources: 1, Failed: failed})
			require.NoError(t, err)
			time.Sleep(time.Minute)
		}
		shows := func(met bool) {
			s.Await("status has the last rehearsal", func() bool {
				time.Sleep(time.Second)
				status, err := s.Client("west").Status(t.Context())
				return err == nil && status.Healthy && status.Rehearsal != nil && status.Rehearsal.Met == met
			})
		}
		east, west := slices.Clone(s.Site(0)), slices.Clone(s.Site(1))
		record(0)
		rollBack := s.Snapshot(east)
		record(1)
		rollBack()
		s.BootAndSettle(east)
		shows(false)

		s.Halt(slices.Concat(east, west))
		s.BootAndSettle(west)
		s.BootAndSettle(s.Reshape(s.WithNodes(&client.Reshaping{Lost: true}, 0, 0, config.MinCellNodes)))
		shows(false)
		record(0)
		shows(true)
	})
}

func TestM5_OnlyItsOwnPlanUndoesAFailedRehearsal(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		h, done := nodetest.Office{T: t, Cluster: s.Cluster}.ByHand(vault.Identity{Name: "operator", Roles: vault.RoleRestore})
		defer done()
		record := func(plan string, sources, failed uint32) {
			_, err := api.RecordRehearsal.Call(t.Context(), h.Route.At(0), &api.Rehearsal{Plan: plan, Site: "east", Sources: sources, Failed: failed})
			assert.NoError(t, err)
		}
		standing := func() (plans []string) {
			time.Sleep(time.Minute)
			status, err := s.Client("west").Status(t.Context())
			require.NoError(t, err)
			for _, r := range status.FailedRehearsals {
				plans = append(plans, r.Plan)
			}
			return plans
		}
		record("outage", 201, 1)
		record("laptop", 1, 0)
		record("laptops", 500, 0)
		record("outage", 1, 0)
		require.Equal(t, []string{"outage"}, standing())

		var together sync.WaitGroup
		for _, plan := range []string{"a", "b", "c"} {
			together.Go(func() { record(plan, 2, 1) })
		}
		together.Wait()
		require.ElementsMatch(t, []string{"outage", "a", "b", "c"}, standing())

		for i := range 20 {
			record(fmt.Sprint("typo-", i), 1, 1)
		}
		require.Len(t, standing(), 17)
		require.Contains(t, standing(), "outage")
		record("outage", 200, 0)
		require.NotContains(t, standing(), "outage")
	})
}
