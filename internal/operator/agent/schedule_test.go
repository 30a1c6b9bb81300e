package agent

import (
	"fmt"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

// machine plays one task against a clock in London.
type machine struct {
	*task
	place float64
	now   time.Time
}

func newMachine(t *testing.T, window string, place float64, at string) *machine {
	london, err := time.LoadLocation("Europe/London")
	require.NoError(t, err)
	now, err := time.ParseInLocation("2006-01-02 15:04", at, london)
	require.NoError(t, err)
	return &machine{newTask(&api.Job{Window: window}, now), place, now}
}

func (t *task) runAt(now time.Time, saves bool) {
	t.begin(now)
	t.end(now, map[bool]string{false: api.CauseOther}[saves], "")
}

// awake returns when runs start. The first so many fail.
func (m *machine) awake(length time.Duration, failures int) (starts []string) {
	for end := m.now.Add(length); m.now.Before(end); m.now = m.now.Add(longestSleep) {
		if m.plan(m.place, m.now); m.isDue(m.now) {
			starts = append(starts, m.now.Format("02 15:04"))
			m.runAt(m.now, len(starts) > failures)
		}
	}
	return starts
}

const day = 24 * time.Hour

func TestAJobRunsOnceInEachWindow(t *testing.T) {
	m := newMachine(t, "22:00-06:00", 0.5, "2027-01-04 12:00")
	require.Equal(t, []string{"05 01:00", "06 01:00"}, m.awake(2*day, 0))
}

func TestAChangeOfSummerTimeNeitherSkipsNorRepeatsANight(t *testing.T) {
	for _, eve := range []string{"2027-03-26 12:00", "2027-10-29 12:00"} {
		for _, window := range []string{"01:10-01:50", "00:30-01:30", "01:30-02:10", "22:00-06:00"} {
			for _, place := range []float64{0, 0.5, 0.99} {
				require.Len(t, newMachine(t, window, place, eve).awake(4*day, 0), 4, "%s from %s at %v", window, eve, place)
			}
		}
	}
}

func TestF148_AWindowThatSummerTimeCutsIntoDoesNotOpenEarly(t *testing.T) {
	newYork, err := time.LoadLocation("America/New_York")
	require.NoError(t, err)
	for window, start := range map[string]string{"02:20-05:00": "14 03:45", "01:20-02:10": "14 01:35"} {
		m := newMachine(t, window, 0.5, "2027-03-13 18:00")
		m.now = m.now.In(newYork)
		require.Equal(t, []string{start}, m.awake(day, 0))
	}
}

func TestAMachineThatSleptCatchesUpOnce(t *testing.T) {
	m := newMachine(t, "22:00-06:00", 0.8, "2027-01-04 12:00")
	m.now = m.now.Add(3 * day)
	require.Equal(t, []string{"07 12:09", "08 02:48"}, m.awake(day, 0))
}

func TestAMachineThatIsNeverAwakeAtItsStartIsStillSaved(t *testing.T) {
	m := newMachine(t, "18:00-06:00", 0.8, "2027-01-04 19:00")
	require.Empty(t, m.awake(time.Hour, 0))
	for range 3 {
		m.now = m.now.Add(23 * time.Hour)
		require.Len(t, m.awake(time.Hour, 0), 1)
	}
}

func TestAnEarlyRunDoesNotMoveTheNextNightsStart(t *testing.T) {
	m := newMachine(t, "22:00-06:00", 0.5, "2027-01-04 22:30")
	m.Asked = true
	require.Equal(t, []string{"04 22:30", "06 01:00", "07 01:00"}, m.awake(3*day, 0))
}

func TestAFailedRunIsTriedAgainUntilItSaves(t *testing.T) {
	m := newMachine(t, "22:00-22:10", 0, "2027-01-04 12:00")
	require.Equal(t, []string{"04 22:00", "04 22:05", "04 22:15", "04 22:35"}, m.awake(day, 3))
}

func TestAClockThatIsSetBackPutsOffNoNight(t *testing.T) {
	m := newMachine(t, "22:00-06:00", 0, "2028-01-04 12:00")
	require.Len(t, m.awake(day, 0), 1)
	m.now = m.now.AddDate(-1, 0, 0)
	require.Equal(t, []string{"05 22:00"}, m.awake(day, 0))
}

func TestAJobRunsEveryFewHoursOrOnItsDays(t *testing.T) {
	m := newMachine(t, "08:00-18:00", 0.5, "2027-01-08 07:00") // a Friday
	m.Job.Every, m.Job.Days = "4h", []string{"mon", "fri"}
	require.Equal(t, []string{"08 09:30", "08 13:30", "08 16:45", "11 09:30", "11 13:30", "11 16:45"}, m.awake(7*day, 0))
	m.now = m.now.Add(day) // it sleeps through all three of Friday's
	require.Equal(t, []string{"16 07:05"}, m.awake(2*day, 0))
}

func TestZ14_MovingAWindowStartsNoRunOutsideIt(t *testing.T) {
	m := newMachine(t, "22:00-06:00", 0.5, "2027-01-04 10:00")
	require.Equal(t, []string{"05 01:00"}, m.awake(day, 0))
	m.change(&api.Job{Window: "03:00-05:00"}, m.now)
	require.Equal(t, []string{"06 03:45"}, m.awake(day, 0))

	m = newMachine(t, "09:00-12:00", 0.2, "2027-01-04 10:00") // set by mistake, and mended while the machine waits to catch up
	require.Empty(t, m.awake(time.Minute, 0))
	m.change(&api.Job{Window: "03:00-05:00"}, m.now)
	require.Equal(t, []string{"05 03:18"}, m.awake(day, 0))

	m = newMachine(t, "22:00-06:00", 0, "2027-01-04 22:00") // moved during a long run
	m.begin(m.now)
	m.now = m.now.Add(12 * time.Hour)
	m.change(&api.Job{Window: "03:00-05:00"}, m.now)
	m.end(m.now, "", "")
	require.Equal(t, []string{"06 03:00"}, m.awake(day, 0))
}

func TestMovingAWindowForgivesNoMissedNight(t *testing.T) {
	m := newMachine(t, "22:00-06:00", 0.8, "2027-01-04 10:00")
	m.now = m.now.Add(day)
	m.change(&api.Job{Window: "03:00-05:00"}, m.now)
	require.Equal(t, []string{"05 10:09", "06 04:12"}, m.awake(day, 0))
}

func TestZ14_AnInterruptedJobLetsTheOthersCatchUpFirst(t *testing.T) {
	archive, documents := newMachine(t, "22:00-06:00", 0.5, "2027-01-04 09:00"), newMachine(t, "22:00-06:00", 0.5, "2027-01-04 09:00")
	archive.ask() // so it is due at once, while the other waits for its place
	archive.begin(archive.now)
	tasks, now := []*task{archive.task, documents.task}, archive.now.Add(day)
	for _, want := range []*task{documents.task, archive.task} {
		var next *task
		for ; next == nil; now = now.Add(longestSleep) {
			archive.plan(0.5, now)
			documents.plan(0.5, now)
			next = nextOf(tasks, now)
		}
		require.Same(t, want, next)
		next.runAt(now, true)
	}
}

func TestMA6_NoJobStarvesAnother(t *testing.T) {
	for _, killed := range []bool{false, true} {
		for _, place := range []float64{0, 0.5, 0.99} {
			for frequent := 1; frequent <= 3; frequent++ {
				m := newMachine(t, "22:00-06:00", place, "2027-01-04 09:00")
				m.Asked, m.Interrupted, m.Began = true, true, m.now // as a restart finds it
				if killed {
					m.end(m.now, api.CauseKilled, "")
				}
				tasks := []*task{m.task}
				for range frequent {
					tasks = append(tasks, newTask(&api.Job{Window: "08:00-20:00", Every: "15min"}, m.now.Add(-day)))
				}
				turns := map[*task]int{}
				for end := m.now.Add(6 * time.Hour); m.now.Before(end); m.now = m.now.Add(longestSleep) {
					for _, each := range tasks {
						each.plan(place, m.now)
					}
					if next := nextOf(tasks, m.now); next != nil {
						turns[next]++
						next.begin(m.now)
						m.now = m.now.Add(40 * time.Minute) // so it is owed again as it ends
						next.end(m.now, "", "")
					}
				}
				require.Equal(t, 1, turns[m.task], "killed %v, at %v, beside %d", killed, place, frequent)
				for _, each := range tasks[1:] {
					require.GreaterOrEqual(t, turns[each], 2)
				}
			}
		}
	}
}

func TestZ8_WhatTheNodesRecallStartsNoRunOutsideTheWindow(t *testing.T) {
	for at, want := range map[string]map[string]string{
		"2027-01-05 12:00": {"": "06 01:00", api.CauseCommand: "06 01:00"},
		"2027-01-05 02:00": {"": "06 01:00", api.CauseCommand: "05 02:10"},
	} {
		for cause, start := range want {
			m := newMachine(t, "22:00-06:00", 0.5, at)
			last := &api.JobState{Cause: cause, Ended: time.Date(2027, 1, 5, 1, 50, 0, 0, time.UTC).UnixMilli()}
			if cause != "" {
				last.Failures = 3
			}
			m.recall(last)
			require.Equal(t, start, m.awake(day, 0)[0], "%s after %q", at, cause)
		}
	}
}

func TestStartsAreSpreadEvenly(t *testing.T) {
	var tenths [10]int
	for i := range 52_000 {
		tenths[int(10*placeOf(fmt.Sprint("laptop-", i)))]++
	}
	for _, count := range tenths {
		require.InDelta(t, 5200, count, 300)
	}
}

func TestTheClusterCannotNameAProgramOutsideTheFolderOfCommands(t *testing.T) {
	a := &agent{Config: Config{CommandDir: "/tmp"}}
	for _, command := range []string{"../bin/true", "/bin/true", "true; true"} {
		job := &api.Job{Name: "j", Sources: []string{"*"}, Window: "22:00-06:00", Command: command, File: "out"}
		_, err := a.backUp(t.Context(), job, nil)
		require.ErrorContains(t, err, "no folder or arguments")
	}
	_, _, err := new(agent).inputOf(t.Context(), &api.Job{Command: "true"})
	require.ErrorIs(t, err, errCommand)
}
