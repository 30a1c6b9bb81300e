package jobs

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// callOf is that of a machine which has the job "dump".
func callOf(said ...*api.JobState) call {
	return call{said: &api.Machine{Source: "db", Release: vault.Release, Jobs: said}, jobs: []*api.Job{{Name: "dump"}}, level: vault.LineLevel}
}

func (r *roster) dump() *api.JobState {
	return r.page(&api.MachinesRequest{Sources: "db"}).Machines[0].Jobs[0]
}

func TestM4_AFailureOutlastsTheAgentsState(t *testing.T) {
	var r roster
	for ended := range int64(2) {
		r.answer(callOf(&api.JobState{Job: "dump", Ended: 1 + ended, Cause: api.CauseCommand}))
	}
	forgotten := r.answer(callOf()).Forgotten
	require.Len(t, forgotten, 1)
	require.Equal(t, []any{api.CauseCommand, int64(2), uint32(2)}, []any{forgotten[0].Cause, forgotten[0].Ended, forgotten[0].Failures})
	r.answer(callOf(&api.JobState{Job: "dump"})) // as an agent of 0.7.0 goes on
	require.Equal(t, api.CauseCommand, r.dump().Cause)
	r.answer(callOf(&api.JobState{Job: "dump", Ended: 3}))
	require.Equal(t, []any{"", uint32(0)}, []any{r.dump().Cause, r.dump().Failures})
}

func TestM4_ARunThatVanishesWithTheAgentsStateWasKilled(t *testing.T) {
	var r roster
	r.answer(callOf(&api.JobState{Job: "dump", Ended: 1, Running: true}))
	r.answer(callOf())
	require.Equal(t, []any{api.CauseKilled, uint32(1)}, []any{r.dump().Cause, r.dump().Failures})
}

func TestSpellsKeepTheCauseOfEachNight(t *testing.T) {
	var r roster
	for i, cause := range []string{"stalled", "", "refused", "refused", "refused", "", "refused", "quota-full", "quota-full", "parked", ""} {
		for range 2 {
			r.answer(callOf(&api.JobState{Job: "dump", Ended: int64(1 + i), Cause: cause}))
		}
	}
	var spells []string
	for _, spell := range r.dump().Spells {
		spells = append(spells, fmt.Sprint(spell.Cause, " ", spell.First, spell.Last))
	}
	require.Equal(t, []string{"refused 3 5", "refused 7 7", "quota-full 8 9", "parked 10 10"}, spells)
}

func TestNothingOfLevel4IsKeptBelowIt(t *testing.T) {
	var r roster
	c := callOf(&api.JobState{Job: "dump", Ended: 1, Cause: api.CauseCommand, Failures: 3})
	c.level, c.said.UtcOffset = vault.GuardLevel, new(int32)
	require.Zero(t, r.answer(c).FormatLevel)
	m := r.page(&api.MachinesRequest{Sources: "*"}).Machines[0]
	require.True(t, m.Delivery == nil && m.UtcOffset == nil && m.Jobs[0].Spells == nil && m.Jobs[0].Failures == 0, m)
}
