package agent

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func agentIn(t *testing.T, dir string) (_ *agent, stop func()) {
	a := &agent{Config: Config{Source: "a/b", StateDir: dir, Logger: slog.New(slog.DiscardHandler)}, ordered: pace.NewBell(), news: pace.NewBell(), known: map[string]*task{}}
	stop, err := a.open()
	require.NoError(t, err)
	return a, stop
}

func orders(request string) *api.Orders {
	return &api.Orders{Run: []byte(request), Jobs: []*api.Job{{Name: "j", Sources: []string{"*"}, Window: "22:00-06:00", Paths: []string{"/a"}}}}
}

func TestOlderOrdersNeitherLoseNorRepeatARequest(t *testing.T) {
	a, stop := agentIn(t, t.TempDir())
	defer stop()
	for _, next := range []*api.Orders{orders("1"), orders("2"), {}, orders("2")} {
		a.obey(next)
	}
	require.True(t, a.Tasks[0].Asked)
	a.Tasks[0].runAt(wallClock(), true)
	a.obey(orders("1"))
	a.obey(orders("2"))
	require.False(t, a.Tasks[0].Asked)
}

func TestARestartedAgentKnowsItsJobsWithoutTheCluster(t *testing.T) {
	dir := t.TempDir()
	a, stop := agentIn(t, dir)
	a.obey(orders("1"))
	_, err := (&agent{Config: a.Config}).open()
	require.ErrorContains(t, err, "already running")
	stop()
	a, stop = agentIn(t, dir)
	defer stop()
	require.Equal(t, []string{"/a"}, a.nextDue().Job.Paths)
}

func TestF403_AChangeTriesAJobAtOnceOnlyIfItHasFailed(t *testing.T) {
	for _, saved := range []bool{false, true} {
		a, stop := agentIn(t, t.TempDir())
		t.Cleanup(stop)
		a.obey(orders(""))
		ran := wallClock().Add(time.Hour) // ahead, so that no window comes due during the test
		a.Tasks[0].Served = ran
		a.Tasks[0].runAt(ran, saved)
		mended := orders("")
		mended.Jobs[0].Paths = []string{"/b"}
		a.obey(mended)
		require.Equal(t, !saved, a.nextDue() != nil)
	}
}

func TestF357_AJobThatIsMendedWhileItFailsIsTriedAtOnce(t *testing.T) {
	for _, mend := range []bool{false, true} {
		a, stop := agentIn(t, t.TempDir())
		t.Cleanup(stop)
		a.obey(orders(""))
		a.Connect = func() (*client.Client, error) {
			if mended := orders(""); mend {
				mended.Jobs[0].Paths = []string{"/b"}
				a.obey(mended)
			}
			return nil, client.Unavailable
		}
		a.run(t.Context(), a.Tasks[0])
		require.Equal(t, mend, a.nextDue() != nil)
	}
}

// duringRun has the next run call something, and then fail.
func (a *agent) duringRun(call func()) {
	a.Connect = func() (*client.Client, error) {
		call()
		return nil, client.Unavailable
	}
}

func TestM4_EachKilledRunIsAFailureWithALongerGap(t *testing.T) {
	dir := t.TempDir()
	a, stop := agentIn(t, dir)
	a.obey(orders("1"))
	for _, gap := range []time.Duration{5 * time.Minute, 10 * time.Minute, 20 * time.Minute} {
		var atKill []byte
		a.duringRun(func() { atKill, _ = os.ReadFile(a.stateFile()) })
		a.run(t.Context(), a.Tasks[0])
		require.NoError(t, os.WriteFile(a.stateFile(), atKill, 0o600))
		for range 2 { // a further restart changes nothing
			stop()
			a, stop = agentIn(t, dir)
			require.Nil(t, a.nextDue())
			require.Equal(t, api.CauseKilled, a.report().Jobs[0].Cause)
			require.WithinDuration(t, time.UnixMilli(a.Tasks[0].Last.Ended).Add(gap), a.Tasks[0].notBefore, time.Millisecond)
		}
	}
	stop()
}

func TestZ14_ARunThatIsStoppedIsNoFailureAndLosesItsTurn(t *testing.T) {
	dir, two := t.TempDir(), orders("1")
	two.Jobs = append(two.Jobs, two.Jobs[0].CloneVT())
	two.Jobs[1].Name = "k"
	for _, want := range []string{"j", "k", "j", "k"} {
		a, stop := agentIn(t, dir)
		a.obey(two)
		next := a.nextDue()
		require.Equal(t, []any{want, ""}, []any{next.Job.Name, next.Last.Cause})
		ctx, shutDown := context.WithCancel(t.Context())
		a.duringRun(shutDown)
		a.run(ctx, next)
		stop()
	}
}

func TestARequestDuringARunGetsAnotherRun(t *testing.T) {
	a, stop := agentIn(t, t.TempDir())
	defer stop()
	a.obey(orders("1"))
	a.Tasks[0].begin(wallClock())
	a.obey(orders("2"))
	a.Tasks[0].end(wallClock(), "", "")
	require.NotNil(t, a.nextDue())
	a.Tasks[0].runAt(wallClock(), true)
	require.False(t, a.Tasks[0].Asked)
}

func TestZ8_ASpentRequestIsNotTakenFromANodeThatHasYetToHearOfThat(t *testing.T) {
	a, stop := agentIn(t, t.TempDir())
	defer stop()
	first := orders("")
	first.Spent = []byte("1")
	a.obey(first)
	a.obey(orders("1"))
	require.False(t, a.Tasks[0].Asked)
}

func TestZ8_AnAgentTakesARequestOnlyOnceItHasNamedItsState(t *testing.T) {
	dir, run := t.TempDir(), orders("1")
	run.FormatLevel = uint32(vault.LineLevel)
	idIn := func(dir string, asked bool) uint64 {
		a, stop := agentIn(t, dir)
		defer stop()
		require.Zero(t, a.report().StateId, "a node of 0.7.0 would refuse it")
		a.obey(run)
		require.Equal(t, asked, a.Tasks[0].Asked)
		a.obey(run)
		require.True(t, a.Tasks[0].Asked)
		return a.report().StateId
	}
	first := idIn(dir, false)
	require.Equal(t, first, idIn(dir, true))
	require.NotContains(t, []uint64{0, first}, idIn(t.TempDir(), false))
}

func TestAnAgentGoesOnFromTheStateOfRelease07(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "a%2Fb.json"), []byte(`{"version": 1, "requests": ["MQ=="], "jobs": [{
		"job": {"name": "j", "sources": ["*"], "paths": ["/a"], "window": "22:00-06:00"}, "served": "2020-01-01T00:00:00Z",
		"asked": false, "failures": 0, "last": {"job": "j", "running": true, "ended": 1577836800000}, "saved": null}]}`), 0o600))
	a, stop := agentIn(t, dir)
	defer stop()
	a.obey(orders("1"))
	a.nextDue()
	j := a.Tasks[0]
	require.Equal(t, []any{false, "", false}, []any{j.Asked, j.Last.Cause, j.notBefore.IsZero()})
}
