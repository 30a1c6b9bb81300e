package gateway

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

type cellOf struct {
	site.Peers
	siteMap *site.Map
}

func (c cellOf) Map() *site.Map        { return c.siteMap }
func (c cellOf) Members() []*site.Node { return c.siteMap.Nodes }
func (c cellOf) Self() *site.Node      { return c.siteMap.Nodes[0] }

func gatewayAmong(cells int) *Gateway {
	m := &site.Map{Cells: make([]*site.Cell, cells), Nodes: []*site.Node{{Id: 1}, {Id: 2}, {Id: 3}, {Id: 4}}}
	return &Gateway{Config: Config{Peers: cellOf{siteMap: m}}, threads: 2}
}

func TestFrontsFollowTheLoadAndBeginsWaitOnlyAtASoleFrontInAWideCluster(t *testing.T) {
	for name, c := range map[string]struct {
		cells, rate, serving, fronts int
		took                         time.Duration
		waits                        bool
	}{
		"one cell":          {cells: 1, rate: 100, fronts: 1},
		"a lone backup":     {cells: 50, fronts: 1},
		"a thin night":      {cells: 50, rate: 200, fronts: 1, waits: true},
		"a crowded front":   {cells: 50, rate: 1000, fronts: 2},
		"a swamped front":   {cells: 1, rate: 200, took: 2 * time.Second, fronts: 3},
		"a starved cluster": {cells: 50, serving: 20, fronts: 1, waits: true},
		"a flood":           {cells: 1, rate: 100_000, fronts: 4},
	} {
		synctest.Test(t, func(t *testing.T) {
			g, began := gatewayAmong(c.cells), time.Now()
			g.traffic.beat = longestBeat
			g.traffic.begins.add(c.rate)
			g.serving.Store(int64(c.serving))
			for range 1000 {
				g.noteBackupTime(time.Now().Add(-c.took))
			}
			for home := range vault.Site(vault.Sites) {
				id := vault.NewBackupID(0, home, 1, 1)
				for range c.rate {
					g.countCommit(append(id[:], "a secret"...))
				}
			}
			require.Equal(t, c.fronts, g.fronts(), name)
			require.Equal(t, c.waits, g.admit(t.Context()) != nil, name)
			require.Equal(t, c.waits, time.Since(began) > 0, name)
			time.Sleep(2 * time.Second)
			g.serving.Store(0)
			require.Equal(t, 1, g.fronts(), name)
		})
	}
}

func TestAConvoyKeepsInStepAndNobodyHoldsItLong(t *testing.T) {
	const ms = time.Millisecond
	const dawdle = 699 * ms // the longest that one upload can hold the others at each halt
	type call struct {
		after time.Duration
		at    halt
	}
	prompt := []call{{0, atQuery}, {0, atPut}, {0, atCommit}, {0, atLog}}
	for name, c := range map[string]struct {
		calls    [2][]call
		bytes    int
		finished [2]time.Duration
	}{
		"in step":       {calls: [2][]call{{{ms, atQuery}, {9 * ms, atPut}}, {{5 * ms, atQuery}, {ms, atPut}}}, finished: [2]time.Duration{14 * ms, 14 * ms}},
		"fewer calls":   {calls: [2][]call{{{ms, atCommit}}, {{5 * ms, atQuery}, {ms, atPut}, {ms, atCommit}}}, finished: [2]time.Duration{7 * ms, 7 * ms}},
		"a dead client": {calls: [2][]call{{}, prompt}, finished: [2]time.Duration{0, longestBeat}},
		"a slow client": {calls: [2][]call{{{time.Hour, atQuery}, {0, atPut}}, prompt}, finished: [2]time.Duration{time.Hour, longestBeat}},
		"a dawdler": {
			calls:    [2][]call{{{dawdle, atQuery}, {dawdle, atPut}, {dawdle, atCommit}, {dawdle, atLog}}, prompt},
			finished: [2]time.Duration{4 * dawdle, 1400 * ms},
		},
		"a call twice":  {calls: [2][]call{{{0, atQuery}, {ms, atQuery}}, prompt}, finished: [2]time.Duration{ms, ms}},
		"one that left": {calls: [2][]call{{{ms, halts}}, prompt}, finished: [2]time.Duration{ms, ms}},
		"large calls":   {calls: [2][]call{{}, prompt}, bytes: 1 << 20},
	} {
		synctest.Test(t, func(t *testing.T) {
			at := traffic{beat: longestBeat}
			var all sync.WaitGroup
			for i, calls := range c.calls {
				all.Go(func() {
					seat := at.board(t.Context())
					left := time.Now()
					for _, one := range calls {
						time.Sleep(one.after)
						seat.keepStep(t.Context(), one.at, c.bytes)
					}
					assert.Equal(t, c.finished[i], time.Since(left), name)
				})
			}
			all.Wait()
		})
	}
}

func TestTheBeatFollowsTheLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var at traffic
		beatAfter := func(took time.Duration) time.Duration {
			for range 20 * calmJudgements {
				time.Sleep(longestBeat / 10)
				at.observe(took)
			}
			if seat := at.board(t.Context()); seat != nil {
				return seat.patience
			}
			return 0
		}
		require.Zero(t, beatAfter(time.Millisecond))
		require.Equal(t, longestBeat, beatAfter(slowLog+time.Millisecond))
		require.Equal(t, longestBeat, beatAfter(longestBeat/4))
		require.Equal(t, overloadBeat, beatAfter(time.Second))
		require.Equal(t, longestBeat, beatAfter(slowLog-time.Millisecond))
		require.Zero(t, beatAfter(time.Millisecond))
	})
}

func TestOnlyALongCalmShortensTheBeatAndALullForgetsTheLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		at := traffic{beat: longestBeat}
		judge := func(times int, took time.Duration) {
			for range times {
				time.Sleep(judgeEvery)
				at.observe(took)
			}
		}
		for range 3 {
			judge(calmJudgements-1, time.Millisecond)
			judge(1, slowLog)
		}
		require.Equal(t, longestBeat, at.beat)

		for took, want := range map[time.Duration]time.Duration{time.Millisecond: firstBeat, time.Second: longestBeat} {
			judge(10*calmJudgements, took)
			time.Sleep(2 * lull)
			require.Equal(t, want, at.board(t.Context()).patience)
		}
	})
}

func TestAConvoyLeavesOnceTheOneAheadHasArrivedOrIsOverdue(t *testing.T) {
	const step = longestBeat / 2
	for trip, wait := range map[time.Duration]time.Duration{time.Millisecond: step, 2*step + 1: 3 * step, time.Hour: mostAhead*longestBeat + step} {
		synctest.Test(t, func(t *testing.T) {
			at := traffic{beat: longestBeat}
			ahead := at.board(t.Context())
			left := time.Now()
			defer time.AfterFunc(trip, ahead.leave).Stop()
			at.board(t.Context())
			require.Equal(t, wait, time.Since(left))
		})
	}
}
