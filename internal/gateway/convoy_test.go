package gateway

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/site"
	"github.com/lockvault/lockvault/internal/vault"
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
		cells, rate, fronts int
		waits               bool
	}{
		"one cell":        {cells: 1, rate: 100, fronts: 1},
		"a lone backup":   {cells: 50, fronts: 1},
		"a thin night":    {cells: 50, rate: 200, fronts: 1, waits: true},
		"a crowded front": {cells: 50, rate: 1000, fronts: 2},
		"a flood":         {cells: 1, rate: 100_000, fronts: 4},
	} {
		synctest.Test(t, func(t *testing.T) {
			g, began := gatewayAmong(c.cells), time.Now()
			g.traffic.beat = longestBeat
			g.traffic.begins.add(c.rate)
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
			require.Equal(t, 1, g.fronts(), name)
		})
	}
}

func TestAConvoyKeepsInStepAndNobodyHoldsItLong(t *testing.T) {
	const ms = time.Millisecond
	// Each upload thinks for a time before each of its calls, of which the last commits.
	for name, c := range map[string]struct {
		thinks   [][]time.Duration
		bytes    int
		finished []time.Duration
	}{
		"in step":       {thinks: [][]time.Duration{{ms, 9 * ms, ms}, {5 * ms, ms, 2 * ms}}, finished: []time.Duration{16 * ms, 16 * ms}},
		"fewer calls":   {thinks: [][]time.Duration{{ms}, {5 * ms, ms, ms}}, finished: []time.Duration{5 * ms, 7 * ms}},
		"a dead client": {thinks: [][]time.Duration{{}, {0, 0, 0, 0, 0}}, finished: []time.Duration{0, convoySteps * longestBeat / 4}},
		"large calls":   {thinks: [][]time.Duration{{}, {0, 0, 0}}, bytes: 1 << 20, finished: []time.Duration{0, 0}},
	} {
		synctest.Test(t, func(t *testing.T) {
			at := traffic{beat: longestBeat}
			var all sync.WaitGroup
			for i, thinks := range c.thinks {
				all.Go(func() {
					seat := at.board(t.Context())
					left := time.Now()
					for call, think := range thinks {
						time.Sleep(think)
						seat.keepStep(t.Context(), c.bytes, call == len(thinks)-1)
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
			for range 50 {
				time.Sleep(longestBeat / 10)
				at.observe(took)
			}
			at.board(t.Context())
			began := time.Now()
			at.board(t.Context())
			return time.Since(began)
		}
		require.Zero(t, beatAfter(time.Millisecond))
		require.Equal(t, 2*shortestBeat, beatAfter(slowLog+time.Millisecond))
		require.Equal(t, longestBeat, beatAfter(time.Second))
		require.Zero(t, beatAfter(time.Millisecond))
	})
}
