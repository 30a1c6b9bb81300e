package agent

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func agentIn(t *testing.T, dir string) (_ *agent, stop func()) {
	a := &agent{Config: Config{Source: "a/b", StateDir: dir, Logger: slog.New(slog.DiscardHandler)}, ordered: pace.NewBell(), known: map[string]*task{}}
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
	a.Tasks[0].end(wallClock(), wallClock(), true)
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
		a.Tasks[0].end(ran, ran, saved)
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
